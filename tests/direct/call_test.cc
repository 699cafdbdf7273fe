// The results of emulated calls, as seen through the same mount and through another.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "channel_fixture.h"

namespace poolfs::test {
namespace {

class ChannelCallTest : public ChannelTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(client_.emplace(mount_).is_connected());
  }

  std::optional<TestClient> client_;
};

TEST_P(ChannelCallTest, SeesTheChangesOfEveryMount) {
  EXPECT_EQ(client_->get_size("object"), std::nullopt);
  for (const Path& mount : {mount_, other_mount_}) {
    for (const char* content : {"first", "the second"}) {
      publish_file(mount / "object", content);
      EXPECT_EQ(client_->get_size("object"), strlen(content));
    }
    std::filesystem::remove(mount / "object");
    EXPECT_EQ(client_->get_size("object"), std::nullopt);
  }
  EXPECT_EQ(get_call_counts(mount_).get_count(CallRoute::kChannel, Operation::kGetStatus), 7);
}

TEST_P(ChannelCallTest, StatusEqualsThatOfTheMount) {
  write_file(mount_ / "file", std::string(2 * kMebibyte + 5, 'x'));
  EXPECT_EQ(client_->get_size("file"), 2 * kMebibyte + 5);
  const std::array<timespec, 2> times{{{-5, 7}, {1000, 9}}};
  check_call(utimensat(AT_FDCWD, (mount_ / "file").c_str(), times.data(), 0), "utimensat");
  check_call(chmod((mount_ / "file").c_str(), 0604), "chmod");
  struct stat status {};
  EXPECT_EQ(client_->get_status(from_root("file"), true, status), 0);
  EXPECT_EQ(status.st_mode, S_IFREG | 0604);
  EXPECT_EQ(status.st_atim.tv_sec, -5);
  std::filesystem::create_symlink("file", mount_ / "link");

  for (const char* name : {"file", "link", "."}) {
    struct stat expected {};
    check_call(lstat((mount_ / name).c_str(), &expected), name);
    ASSERT_EQ(client_->get_status(from_root(name), false, status), 0);
    status.st_dev = expected.st_dev;
    EXPECT_EQ(std::memcmp(&status, &expected, sizeof(status)), 0) << name;
  }
}

TEST_P(ChannelCallTest, ResolvesOnlyPathsThatStayBelowTheirStart) {
  run_shell_checked(R"(cd "$1"; mkdir -p a/b lib; echo text >lib/file; ln -s a/b inner
                       ln -s ../../lib/file a/b/link; ln -s /lib absolute; ln -s loop loop
                       ln -s missing dangling; ln -s .. outside; ln -s file lib/link)",
                    {other_mount_});
  EXPECT_EQ(client_->get_size("a//./b/../../lib/file"), 5);
  EXPECT_EQ(client_->get_size("lib/link"), 5);
  EXPECT_EQ(client_->try_stat(from_root("inner/")), 0);
  EXPECT_EQ(client_->try_stat(from_root("inner/../b")), 0);
  for (const char* path : {"missing/file", "dangling", "a/missing/", "inner/../lib"}) {
    EXPECT_EQ(client_->try_stat(from_root(path)), -ENOENT) << path;
  }
  for (const char* path :
       {"..", "a/../..", "absolute", "loop", "outside", "lib/file/", "lib/file/x", "inner/link"}) {
    EXPECT_EQ(client_->try_stat(from_root(path)), kFallback) << path;
  }
  EXPECT_EQ(client_->try_stat({get_node_id(mount_ / "a"), "b"}), 0);
  EXPECT_EQ(client_->try_stat({get_node_id(mount_ / "a"), "b/link"}), kFallback);
  EXPECT_EQ(client_->check_absence(from_root("dangling"), true), -ENOENT);
  EXPECT_EQ(client_->check_absence(from_root("dangling"), false), kFallback);
  EXPECT_EQ(client_->check_absence(from_root("lib/file"), true), kFallback);
  EXPECT_EQ(client_->check_access(from_root("lib/file"), R_OK), 0);
  EXPECT_EQ(client_->check_access(from_root("lib/file"), X_OK), kFallback);
  std::string target(2, '\0');
  EXPECT_EQ(client_->read_link(from_root("inner"), target), 2);
  EXPECT_EQ(target, "a/");
  EXPECT_EQ(client_->read_link(from_root("lib"), target), -EINVAL);
}

TEST_P(ChannelCallTest, StatusOfAMappedFileFallsBack) {
  client_->publish_object("unrelated", "text");
  for (const int flags : {O_RDONLY, O_RDWR}) {
    client_->publish_object("file", "old");
    EXPECT_EQ(client_->get_size("file"), 3);
    const Mapping mapping(open_file(mount_ / "file", flags), 3, PROT_READ, MAP_PRIVATE);
    EXPECT_EQ(mapping.get_content(), "old");
    EXPECT_EQ(client_->try_stat(from_root("file")), kFallback);
    EXPECT_EQ(client_->get_size("unrelated"), 4);
  }
}

INSTANTIATE_CHANNEL_TEST(ChannelCallTest);

}  // namespace
}  // namespace poolfs::test
