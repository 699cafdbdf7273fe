// The results of direct calls, as seen through the same mount and through another.
#include <sys/mman.h>

#include <thread>

#include "direct_fixture.h"

namespace poolfs::test {
namespace {

class DirectCallTest : public DirectTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(client_.emplace(mount_).is_connected());
  }

  std::optional<TestClient> client_;
};

TEST_P(DirectCallTest, ChangesAreVisibleOnEveryMount) {
  EXPECT_EQ(client_->make_directory(from_root("cache"), 0750), 0);
  EXPECT_EQ(client_->make_directory(from_root("cache"), 0750), -EEXIST);
  EXPECT_EQ(client_->fetch_object("cache/object"), std::nullopt);
  for (const char* content : {"first", "the second"}) {
    client_->publish_object("cache/object", content);
    EXPECT_EQ(read_file(other_mount_ / "cache/object"), content);
    EXPECT_EQ(get_status(mount_ / "cache/object").st_size, strlen(content));
  }
  publish_file(other_mount_ / "cache/object", "third");
  EXPECT_EQ(client_->fetch_object("cache/object"), "third");
  client_->publish_object("cache/other", "");
  EXPECT_EQ(
      client_->rename_file(from_root("cache/other"), from_root("cache/object"), RENAME_NOREPLACE),
      -EEXIST);
  EXPECT_EQ(client_->unlink_file(from_root("cache/object")), 0);
  EXPECT_EQ(client_->unlink_file(from_root("cache/object")), -ENOENT);
  EXPECT_EQ(try_stat(mount_ / "cache/object"), ENOENT);
  const std::string large_content(direct::kSmallFileSize + 1, 'x');
  write_file(other_mount_ / "large", large_content);
  EXPECT_EQ(client_->fetch_object("large"), large_content);

  direct::CallCounts counts = get_call_counts(mount_);
  EXPECT_EQ(counts.get_total(CallRoute::kDeclined), 0);
  EXPECT_GE(counts.get_count(CallRoute::kChannel, Operation::kRead), 1);
  EXPECT_EQ(counts.get_count(CallRoute::kChannel, Operation::kRename), 4);
}

TEST_P(DirectCallTest, OpenOfASmallImmutableFileSavesItsRead) {
  run_poolfs_checked({"cache", "create", "--independent", mount_ / "cache"});
  client_->publish_object("cache/first", "first content");
  client_->publish_object("cache/second", "second");
  Handle handle = client_->open_handle("cache/first", O_RDONLY);
  std::string buffer(4, '-');
  EXPECT_EQ(client_->read_file(handle, 10, std::as_writable_bytes(std::span(buffer))), 3);
  EXPECT_EQ(client_->read_file(handle, 13, std::as_writable_bytes(std::span(buffer))), 0);
  EXPECT_EQ(buffer, "ent-");
  EXPECT_EQ(client_->fetch_object("cache/second"), "second");
  EXPECT_EQ(get_call_counts(mount_).get_count(CallRoute::kChannel, Operation::kRead), 0);
  EXPECT_EQ(client_->read_text(handle), "first content");
  client_->close_file(handle);
}

TEST_P(DirectCallTest, ReadCountsAsAnAccess) {
  const std::string content(direct::kSmallFileSize + 1, 'x');
  client_->publish_object("file", content);
  const std::array<timespec, 2> times{{{1000, 0}, {2000, 0}}};
  EXPECT_EQ(client_->set_times(from_root("file"), true, times.data()), 0);
  Handle handle = client_->open_handle("file", O_RDONLY);
  EXPECT_EQ(client_->read_text(handle), content);
  struct stat status {};
  EXPECT_EQ(client_->get_status(handle, status), 0);
  EXPECT_GT(status.st_atime, 2000);
  client_->close_file(handle);
  EXPECT_TRUE(
      wait_until([&] { return get_status(other_mount_ / "file").st_atime == status.st_atime; }));
}

TEST_P(DirectCallTest, StatusEqualsThatOfTheMount) {
  Handle handle = client_->open_handle("file", O_RDWR | O_CREAT);
  std::string content(2 * kMebibyte + 5, '\0');
  for (size_t index = 0; index < content.size(); ++index) content[index] = index % 251;
  client_->write_text(handle, content);
  EXPECT_TRUE(client_->read_text(handle, 4 * kMebibyte) == content);
  const std::array<timespec, 2> times{{{-5, 7}, {1000, 9}}};
  EXPECT_EQ(client_->set_times(handle, times.data()), 0);
  EXPECT_EQ(client_->set_mode(handle, 0604), 0);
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

TEST_P(DirectCallTest, ResolvesOnlyPathsThatStayBelowTheirStart) {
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
    EXPECT_EQ(client_->try_stat(from_root(path)), kDeclined) << path;
  }
  EXPECT_EQ(client_->try_stat({get_node_id(mount_ / "a"), "b"}), 0);
  EXPECT_EQ(client_->try_stat({get_node_id(mount_ / "a"), "b/link"}), kDeclined);
  EXPECT_EQ(client_->try_open(from_root("dangling"), O_WRONLY | O_CREAT | O_EXCL), -EEXIST);
  EXPECT_EQ(client_->try_open(from_root("a/b/link"), O_RDONLY | O_NOFOLLOW), kDeclined);
  EXPECT_EQ(client_->try_open(from_root("a"), O_RDONLY), kDeclined);
  EXPECT_EQ(client_->rename_file(from_root("a"), from_root("c"), 0), kDeclined);
  EXPECT_EQ(client_->check_access(from_root("lib/file"), R_OK), 0);
  EXPECT_EQ(client_->check_access(from_root("lib/file"), X_OK), kDeclined);
  std::string target(2, '\0');
  EXPECT_EQ(client_->read_link(from_root("inner"), target), 2);
  EXPECT_EQ(target, "a/");
  EXPECT_EQ(client_->read_link(from_root("lib"), target), -EINVAL);
}

TEST_P(DirectCallTest, DeclinesChangesOfAFileThatTheKernelHasOpen) {
  Handle handle = client_->open_handle("file", O_RDWR | O_CREAT);
  client_->write_text(handle, "old");
  FileDescriptor file = open_file(mount_ / "file", O_RDONLY);
  EXPECT_EQ(Mapping(file, 3, PROT_READ, MAP_PRIVATE).get_content(), "old");
  const auto data = std::as_bytes(std::span("new", 3));
  EXPECT_EQ(client_->write_file(handle, 0, data), kDeclined);
  EXPECT_EQ(client_->try_open(from_root("file"), O_WRONLY | O_TRUNC), kDeclined);
  EXPECT_EQ(client_->unlink_file(from_root("file")), kDeclined);
  EXPECT_EQ(client_->fetch_object("file"), "old");
  set_lock(file, LockKind::kRecord, F_RDLCK);
  EXPECT_EQ(client_->try_open(from_root("file"), O_RDONLY), kDeclined);

  file.reset();
  ASSERT_TRUE(wait_until([&] { return client_->write_file(handle, 0, data) == 3; }));
  file = open_file(mount_ / "file", O_RDONLY);
  EXPECT_EQ(Mapping(file, 3, PROT_READ, MAP_PRIVATE).get_content(), "new");
  client_->close_file(handle);
}

// The daemon takes any fault through an O_RDWR descriptor for a store.
TEST_P(DirectCallTest, DeclinesReadsOfAFileWithAWritableMapping) {
  client_->publish_object("file", "old");
  client_->publish_object("unrelated", "text");
  Handle handle = client_->open_handle("file", O_RDONLY);
  const FileDescriptor file = open_file(mount_ / "file", O_RDWR);
  const Mapping mapping(file, 3, PROT_READ, MAP_PRIVATE);
  EXPECT_EQ(mapping.get_content(), "old");
  std::array<std::byte, 3> buffer{};
  EXPECT_EQ(client_->read_file(handle, 0, buffer), kDeclined);
  EXPECT_EQ(client_->try_stat(from_root("file")), kDeclined);
  EXPECT_EQ(client_->set_times(from_root("file"), true, nullptr), kDeclined);
  EXPECT_EQ(client_->fetch_object("unrelated"), "text");
  client_->close_file(handle);
}

TEST_P(DirectCallTest, HandleOutlivesTheNameAndBecomesADescriptor) {
  Handle handle = client_->open_handle("file", O_RDWR | O_CREAT);
  client_->write_text(handle, "text");
  std::filesystem::remove(other_mount_ / "file");
  reclaim_orphans(other_mount_);
  EXPECT_EQ(client_->read_text(handle), "text");
  const FileDescriptor file = client_->reopen_handle(handle, O_RDWR);
  client_.reset();
  reclaim_orphans(other_mount_);
  write_range(file, 4, " and more");
  EXPECT_EQ(read_range(file, 0, 100), "text and more");
  EXPECT_EQ(get_status(file).st_nlink, 0);
}

TEST_P(DirectCallTest, WritableHandleOfAnImmutableFileBecomesADescriptor) {
  run_poolfs_checked({"cache", "create", "--independent", mount_ / "cache"});
  Handle handle = client_->open_handle("cache/temporary", O_RDWR | O_CREAT);
  client_->write_text(handle, "text");
  EXPECT_EQ(client_->rename_file(from_root("cache/temporary"), from_root("cache/object"), 0), 0);
  EXPECT_EQ(read_file(mount_ / "cache/object"), "text");
  EXPECT_EQ(client_->write_file(handle, 0, std::as_bytes(std::span("x"))), -EPERM);
  const FileDescriptor file = client_->reopen_handle(handle, O_RDWR);
  EXPECT_EQ(read_range(file, 0, 100), "text");
  EXPECT_EQ(get_call_errno(pwrite(file.get(), "x", 1, 0)), EPERM);
}

TEST_P(DirectCallTest, ServesMoreThreadsThanSlotsAlsoAfterAnIdlePeriod) {
  for (int round = 0; round < 2; ++round) {
    if (round > 0) std::this_thread::sleep_for(std::chrono::milliseconds(200));
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < direct::kSlotCount + 8; ++index) {
      threads.emplace_back([this, name = std::to_string(index)] {
        for (int version = 0; version < 5; ++version) {
          const std::string content = fmt::format("{} {}", name, version);
          client_->publish_object(name, content);
          EXPECT_EQ(client_->fetch_object(name), content);
        }
      });
    }
  }
}

INSTANTIATE_DIRECT_TEST(DirectCallTest);

}  // namespace
}  // namespace poolfs::test
