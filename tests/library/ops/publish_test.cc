#include "library/concurrency.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;

class PublishTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool();
    cache_ = REQUIRE(first_.make_directory("cache", 01777)).inode;
    REQUIRE(first_.create_cache_tree("cache"));
  }

  static Result<InodeNumber> publish_string(const TestHost& host, InodeNumber parent,
                                            std::string_view name, std::string_view content) {
    return host->publish_file(host.get_caller(), parent, name, 0644,
                              std::as_bytes(std::span(content)));
  }

  InodeNumber cache_{};
};
INSTANTIATE_FOR_BACKENDS(PublishTest);

TEST_P(PublishTest, ReplacesFileInOneCommit) {
  for (const size_t size : {size_t{0}, size_t{5000}, kMaxWholeFileSize}) {
    const std::string content = generate_content(size, size);
    const InodeNumber inode = REQUIRE(publish_string(first_, cache_, "object", content));
    const Attributes attributes = REQUIRE(second_.get_attributes("cache/object"));
    EXPECT_EQ(attributes.inode, inode);
    EXPECT_TRUE(attributes.is_immutable);
    EXPECT_TRUE(REQUIRE(second_.read_file("cache/object")) == content);
  }
  REQUIRE(publish_string(first_, kRootInode, "outside", "content"));
  EXPECT_OK(second_.write_file("outside", "rewritten"));
  EXPECT_EQ(reclaim_and_check().orphan_count, 0);
}

TEST_P(PublishTest, ChecksTargetAsRenameDoes) {
  const TestHost user = first_.switch_user(1000, 1000);
  REQUIRE(first_.write_file("cache/foreign", "content"));
  EXPECT_ERRNO(publish_string(user, cache_, "foreign", "x"), EPERM);
  EXPECT_ERRNO(publish_string(user, kRootInode, "object", "x"), EACCES);
  EXPECT_ERRNO(user->create_unnamed_file(user.get_caller(), kRootInode, 0644), EACCES);
  EXPECT_ERRNO(publish_string(first_, kRootInode, "cache", "x"), EISDIR);
  EXPECT_ERRNO(publish_string(first_, cache_, "large", std::string(kMaxWholeFileSize + 1, 'x')),
               EFBIG);
}

TEST_P(PublishTest, UnnamedFileSurvivesReclamationAndIsPublishedOnce) {
  REQUIRE(first_.write_file("cache/object", "old"));
  {
    File file = REQUIRE(first_->create_unnamed_file({}, cache_, 0644));
    REQUIRE(append_string(file, "new"));
    EXPECT_EQ(reclaim_and_check().orphan_count, 1);
    REQUIRE(file.set_attributes({}, {.mode = 0600}));
    EXPECT_THAT(REQUIRE(second_.list_names("cache")), ElementsAre("object"));
    EXPECT_EQ(REQUIRE(second_.read_file("cache/object")), "old");
    ASSERT_OK(file.publish({}, cache_, "object"));
    EXPECT_ERRNO(append_string(file, "x"), EPERM);
    EXPECT_ERRNO(file.publish({}, cache_, "again"), EINVAL);
  }
  EXPECT_EQ(reclaim_and_check().orphan_count, 0);
  EXPECT_EQ(REQUIRE(second_.read_file("cache/object")), "new");
}

TEST_P(PublishTest, UnnamedFileIsFreedAfterCloseAndAfterKill) {
  const uint64_t inode_count = reclaim_and_check().inode_count;
  REQUIRE(first_->create_unnamed_file({}, cache_, 0644));
  HostProcess process(*pool_, [&](const TestHost& host, HostProcess::Progress& progress) {
    File file = REQUIRE(host->create_unnamed_file({}, cache_, 0644));
    REQUIRE(append_string(file, generate_content(1, 100'000)));
    wait_for_kill(progress);
  });
  process.wait_for_progress(1);
  process.kill_process();
  REQUIRE(fence_host(pool_->open(), process.get_host_index()));
  EXPECT_EQ(reclaim_and_check().inode_count, inode_count);
}

}  // namespace
}  // namespace poolfs::test
