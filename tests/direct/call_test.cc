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
  EXPECT_EQ(client_->fetch_object("object"), std::nullopt);
  for (const Path& mount : {mount_, other_mount_}) {
    for (const char* content : {"first", "the second"}) {
      publish_file(mount / "object", content);
      EXPECT_EQ(client_->fetch_object("object"), content);
    }
    std::filesystem::remove(mount / "object");
    EXPECT_EQ(client_->fetch_object("object"), std::nullopt);
  }
  run::CallCounts counts = get_call_counts(mount_);
  EXPECT_THAT(counts.counts[static_cast<size_t>(CallRoute::kFallback)], testing::Each(0));
  EXPECT_EQ(counts.get_count(CallRoute::kChannel, Operation::kRead), 4);
}

TEST_P(ChannelCallTest, ReadCountsAsAnAccess) {
  const std::string content = "text";
  client_->publish_object("file", content);
  const std::array<timespec, 2> times{{{1000, 0}, {2000, 0}}};
  check_call(utimensat(AT_FDCWD, (mount_ / "file").c_str(), times.data(), 0), "utimensat");
  Handle handle = client_->open_handle("file");
  EXPECT_EQ(client_->read_text(handle), content);
  struct stat status {};
  EXPECT_EQ(client_->get_status(handle, status), 0);
  EXPECT_GT(status.st_atime, 2000);
  EXPECT_EQ(get_status(mount_ / "file").st_atime, status.st_atime);
  client_->close_file(handle);
  EXPECT_TRUE(
      wait_until([&] { return get_status(other_mount_ / "file").st_atime == status.st_atime; }));
}

TEST_P(ChannelCallTest, StatusEqualsThatOfTheMount) {
  std::string content(2 * kMebibyte + 5, '\0');
  for (size_t index = 0; index < content.size(); ++index) content[index] = index % 251;
  write_file(mount_ / "file", content);
  Handle handle = client_->open_handle("file");
  EXPECT_TRUE(client_->read_text(handle, 4 * kMebibyte) == content);
  const std::array<timespec, 2> times{{{-5, 7}, {1000, 9}}};
  check_call(utimensat(AT_FDCWD, (mount_ / "file").c_str(), times.data(), 0), "utimensat");
  check_call(chmod((mount_ / "file").c_str(), 0604), "chmod");
  struct stat status {};
  EXPECT_EQ(client_->get_status(handle, status), 0);
  EXPECT_EQ(status.st_mode, S_IFREG | 0604);
  EXPECT_EQ(status.st_atim.tv_sec, -5);
  client_->close_file(handle);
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
                       ln -s missing dangling; ln -s .. outside)",
                    {other_mount_});
  for (const char* path : {"a//./b/../../lib/file", "inner/link"}) {
    EXPECT_EQ(client_->fetch_object(path), "text\n") << path;
  }
  EXPECT_EQ(client_->try_stat(from_root("inner/")), 0);
  EXPECT_EQ(client_->try_stat(from_root("inner/../b")), 0);
  for (const char* path : {"missing/file", "dangling", "a/missing/", "inner/../lib"}) {
    EXPECT_EQ(client_->try_stat(from_root(path)), -ENOENT) << path;
  }
  for (const char* path :
       {"..", "a/../..", "absolute", "loop", "outside", "lib/file/", "lib/file/x"}) {
    EXPECT_EQ(client_->try_stat(from_root(path)), kFallback) << path;
  }
  EXPECT_EQ(client_->try_stat({get_node_id(mount_ / "a"), "b"}), 0);
  EXPECT_EQ(client_->try_stat({get_node_id(mount_ / "a"), "b/link"}), kFallback);
  Handle handle;
  EXPECT_EQ(client_->open_file(from_root("a/b/link"), false, handle), kFallback);
  EXPECT_EQ(client_->try_open(from_root("a")), kFallback);
  EXPECT_EQ(client_->check_access(from_root("lib/file"), R_OK), 0);
  EXPECT_EQ(client_->check_access(from_root("lib/file"), X_OK), kFallback);
  std::string target(2, '\0');
  EXPECT_EQ(client_->read_link(from_root("inner"), target), 2);
  EXPECT_EQ(target, "a/");
  EXPECT_EQ(client_->read_link(from_root("lib"), target), -EINVAL);
}

TEST_P(ChannelCallTest, OpenOfAFileWithARecordLockFallsBack) {
  write_file(mount_ / "file", "text");
  const FileDescriptor file = open_file(mount_ / "file", O_RDONLY);
  EXPECT_EQ(client_->fetch_object("file"), "text");
  set_lock(file, LockKind::kRecord, F_RDLCK);
  EXPECT_EQ(client_->try_open(from_root("file")), kFallback);
}

// The daemon takes any fault through an O_RDWR descriptor for a store.
TEST_P(ChannelCallTest, ReadsOfAFileWithAWritableMappingFallBack) {
  client_->publish_object("file", "old");
  client_->publish_object("unrelated", "text");
  Handle handle = client_->open_handle("file");
  const FileDescriptor file = open_file(mount_ / "file", O_RDWR);
  const Mapping mapping(file, 3, PROT_READ, MAP_PRIVATE);
  EXPECT_EQ(mapping.get_content(), "old");
  std::array<std::byte, 3> buffer{};
  EXPECT_EQ(client_->read_file(handle, 0, buffer), kFallback);
  EXPECT_EQ(client_->try_stat(from_root("file")), kFallback);
  EXPECT_EQ(client_->fetch_object("unrelated"), "text");
  client_->close_file(handle);
}

TEST_P(ChannelCallTest, HandleOutlivesTheNameAndBecomesADescriptor) {
  write_file(other_mount_ / "file", "text");
  Handle handle = client_->open_handle("file");
  std::filesystem::remove(other_mount_ / "file");
  reclaim_orphans(other_mount_);
  EXPECT_EQ(client_->read_text(handle), "text");
  ASSERT_TRUE(client_->request_reopen(handle, mount_));
  const FileDescriptor file = open_file(mount_ / "file (deleted)", O_RDONLY);
  EXPECT_EQ(try_stat(mount_ / "file (deleted)"), ENOENT);
  client_.reset();
  reclaim_orphans(other_mount_);
  EXPECT_EQ(read_range(file, 0, 100), "text");
  EXPECT_EQ(get_status(file).st_nlink, 0);
}

INSTANTIATE_CHANNEL_TEST(ChannelCallTest);

}  // namespace
}  // namespace poolfs::test
