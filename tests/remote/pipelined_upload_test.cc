// Each test runs the earlier part inside the wait of the later one, so the order is fixed.
#include "fs/cache_store/cache_store.h"
#include "remote/file_system_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kPartSize = kMaxWholeFileSize;

class PipelinedUploadTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{256} << 20, .max_hosts = 4});
    host_ = join_host(server_->get_url());
    REQUIRE(host_.make_directory("cache", 0777));
    REQUIRE(host_.create_cache_tree("cache"));
  }
  void TearDown() override { expect_consistent_pool(); }

  Upload open_upload(const std::string& name = "object") {
    Upload upload =
        CacheStore(*host_).begin_upload({}, REQUIRE(ObjectPath::create({"cache", name})));
    REQUIRE(upload.open_file());
    return upload;
  }
  std::span<const std::byte> get_part(size_t index) const {
    const auto rest = std::as_bytes(std::span(content_)).subspan(index * kPartSize);
    return rest.first(std::min(rest.size(), kPartSize));
  }
  bool write_pipelined_part(Upload& upload, size_t index, const std::function<bool()>& wait) const {
    return REQUIRE(upload.try_write_pipelined_part(index * kPartSize, get_part(index), wait));
  }
  void expect_object(const std::string& content) {
    EXPECT_TRUE(REQUIRE(join_mapped_host().read_file("cache/object")) == content);
  }

  const std::string content_ = generate_content(1, 2 * kPartSize + 5000);
  TestHost host_;
};

TEST_F(PipelinedUploadTest, SendsPartsBeforeTheirPredecessorsCommit) {
  Upload upload = open_upload();
  const auto get_received_size = [&] { return uint64_t{server_->get_statistics().received_bytes}; };
  const uint64_t initial_size = get_received_size();
  const std::function<bool(size_t)> write_parts_up_to = [&](size_t index) {
    return write_pipelined_part(upload, index, [&] {
      if (index > 0) return write_parts_up_to(index - 1);
      EXPECT_GT(get_received_size() - initial_size, 2 * kPartSize);
      return true;
    });
  };
  EXPECT_TRUE(write_parts_up_to(2));
  EXPECT_LT(get_received_size() - initial_size, content_.size() + kPartSize / 4);
  REQUIRE(upload.commit_object({}));
  expect_object(content_);
}

TEST_F(PipelinedUploadTest, AppendsNothingAfterATimeout) {
  Upload upload = open_upload();
  EXPECT_FALSE(write_pipelined_part(upload, 1, [] { return false; }));
  REQUIRE(upload.commit_object(get_part(0)));
  expect_object(content_.substr(0, kPartSize));
}

TEST_F(PipelinedUploadTest, KeepsThePartOfARacingUpload) {
  Upload upload = open_upload();
  Upload racer = open_upload();
  EXPECT_FALSE(
      write_pipelined_part(upload, 0, [&] { return racer.write_part(get_part(1)).has_value(); }));
  REQUIRE(upload.commit_object(get_part(0)));
  expect_object(content_.substr(0, kPartSize));
  REQUIRE(racer.commit_object({}));
  expect_object(content_.substr(kPartSize, kPartSize));
}

}  // namespace
}  // namespace poolfs::test
