#include "fs/images/image_holders.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/image_source.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

class PartitionedImageTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    REQUIRE(writer_.pin_directory(""));
    root_ = REQUIRE(
        add_image(*writer_, {}, kRootInode, "image", make_image_source({{"file", content_}})));
    REQUIRE(add_image_holder(*reader_, {}, get_image_index(root_), {}));
  }

  MemberServers servers_{uint64_t{64} << 20};
  TestHost writer_ = join_host(servers_.get_url());
  TestHost reader_ = join_host(servers_.get_url());
  const std::string content_ = generate_content(1, size_t{6} << 20);
  InodeNumber root_{};
};

TEST_F(PartitionedImageTest, ReadsSpreadOverAllMembers) {
  EXPECT_TRUE(REQUIRE(reader_.read_file("image/file")) == content_);
  for (uint32_t member = 0; member < MemberServers::kMemberCount; ++member) {
    EXPECT_GT(servers_.get_server(member).get_statistics().sent_bytes.load(),
              content_.size() / (MemberServers::kMemberCount + 1));
  }
}

TEST_F(PartitionedImageTest, HolderAnswersFromItsCacheWithoutARequest) {
  const auto read_first_bytes = [&] {
    File file = REQUIRE(reader_->open_at({}, root_, "file", O_RDONLY));
    EXPECT_EQ(REQUIRE(read_string(file, 0, 100)), content_.substr(0, 100));
    REQUIRE(reader_->list_directory({}, root_));
  };
  read_first_bytes();
  const auto& batch_count = servers_.get_server(0).get_statistics().batch_count;
  const uint64_t initial_count = batch_count;
  read_first_bytes();
  EXPECT_EQ(batch_count, initial_count);
}

}  // namespace
}  // namespace poolfs::test
