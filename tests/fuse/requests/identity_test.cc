// A file has one kernel inode for all its names, and a file handle never opens another file.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class FileHandle {
 public:
  explicit FileHandle(const Path& path) {
    int mount_id = 0;
    get_handle()->handle_bytes = MAX_HANDLE_SZ;
    check_call(name_to_handle_at(AT_FDCWD, path.c_str(), get_handle(), &mount_id, 0), path);
  }

  // The result is invalid after a failure, with errno set.
  FileDescriptor open_in(const FileDescriptor& mount) {
    return FileDescriptor(open_by_handle_at(mount.get(), get_handle(), O_RDONLY | O_CLOEXEC));
  }

  // Returns the file's content, or the name of the errno.
  std::string read_in(const Path& mount) {
    const FileDescriptor root = open_file(mount, O_RDONLY);
    const FileDescriptor file = open_in(root);
    return file.is_valid() ? read_range(file, 0, 100) : strerrorname_np(errno);
  }

 private:
  file_handle* get_handle() { return reinterpret_cast<file_handle*>(bytes_.data()); }

  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + MAX_HANDLE_SZ> bytes_{};
};

// A remount evicts unused dentries and inodes as drop_caches does, but of one file system only.
void evict_kernel_inodes(const Path& mount_point) {
  check_call(mount(nullptr, mount_point.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV, ""),
             "remount");
}

class FileHandleTest : public TwoMountTest {
 protected:
  static constexpr int kFileCount = 50;

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "open_by_handle_at needs root";
    TwoMountTest::SetUp();
  }

  // Creates files whose content is their name. Returns their handles by name.
  static std::map<std::string, FileHandle> create_files(const Path& directory,
                                                        const std::string& prefix) {
    std::map<std::string, FileHandle> handles;
    for (int index = 0; index < kFileCount; ++index) {
      const std::string name = prefix + std::to_string(index);
      write_file(directory / name, name);
      handles.emplace(name, directory / name);
    }
    return handles;
  }
};

TEST_P(FileHandleTest, HandleOfARemovedFileIsStale) {
  for (const auto& [remover, prefix] : {std::pair{first_, "local"}, {second_, "remote"}}) {
    auto handles = create_files(first_, prefix);
    for (const auto& [name, handle] : handles) remove(remover / name);
    cluster_->wait_for_open_file_count(0);
    evict_kernel_inodes(first_);
    reclaim_orphans(remover);
    create_files(first_, std::string("after-") + prefix);
    for (auto& [name, handle] : handles) EXPECT_EQ(handle.read_in(first_), "ESTALE") << name;
  }
}

TEST_P(FileHandleTest, HandleOfALiveFileSurvivesEvictionAndRenames) {
  create_directory(first_ / "directory");
  auto handles = create_files(first_ / "directory", "old");
  evict_kernel_inodes(first_);
  rename(second_ / "directory/old0", second_ / "moved");
  rename(second_ / "directory", second_ / "renamed");
  create_files(first_, "new");
  for (auto& [name, handle] : handles) EXPECT_EQ(handle.read_in(first_), name);
}

TEST_P(FileHandleTest, HandleOfADirectorySurvivesEvictionAndAMove) {
  create_directories(first_ / "old/directory");
  create_directory(first_ / "new");
  write_file(first_ / "old/directory/file", "content");
  FileHandle handle(first_ / "old/directory");
  evict_kernel_inodes(first_);
  rename(second_ / "old/directory", second_ / "new/moved");
  const FileDescriptor root = open_file(first_, O_RDONLY);
  const FileDescriptor directory = handle.open_in(root);
  ASSERT_EQ(get_call_errno(directory.get()), 0);
  const Path path = fmt::format("/proc/self/fd/{}", directory.get());
  EXPECT_EQ(std::filesystem::read_symlink(path), first_ / "new/moved");
  EXPECT_EQ(read_file(path / "file"), "content");
}

TEST_P(FileHandleTest, HandleOpensNoOtherFileOnAnotherHostOrAfterARestart) {
  auto handles = create_files(first_, "old");
  create_files(second_, "remote");
  cluster_->kill_host(0);
  cluster_->restart_host(0);
  create_files(first_, "new");
  for (const Path& mount : {first_, second_}) {
    for (auto& [name, handle] : handles) {
      EXPECT_THAT(handle.read_in(mount), testing::AnyOf(name, "ESTALE"));
    }
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(FileHandleTest);

// Calls bind() or connect(). Returns 0 or the errno.
int try_with_address(int (*call)(int, const sockaddr*, socklen_t), const FileDescriptor& socket,
                     const Path& path) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  path.native().copy(address.sun_path, sizeof(address.sun_path) - 1);
  return get_call_errno(call(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)));
}

class IdentityTest : public TwoMountTest {
 protected:
  // Gives the file "original" other names, and calls `check` with each path on the first host.
  void for_each_new_name(const std::function<void(const Path&)>& check) {
    const auto check_name = [&](const char* name) {
      SCOPED_TRACE(name);
      check(first_ / name);
    };
    create_hard_link(first_ / "original", first_ / "local-link");
    check_name("local-link");
    remove(first_ / "original");
    check_name("local-link");
    create_hard_link(second_ / "local-link", second_ / "remote-link");
    check_name("remote-link");
    create_directory(second_ / "directory");
    remove(second_ / "local-link");
    rename(second_ / "remote-link", second_ / "directory/moved");
    check_name("directory/moved");
    rename(second_ / "directory", second_ / "renamed");
    check_name("renamed/moved");
  }
};

TEST_P(IdentityTest, SocketAcceptsConnectionsThroughEveryName) {
  const FileDescriptor server(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(try_with_address(bind, server, first_ / "original"), 0);
  for_each_new_name([](const Path& path) {
    const FileDescriptor client(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(try_with_address(connect, client, path), 0);
  });
}

TEST_P(IdentityTest, FifoReachesItsReaderThroughEveryName) {
  ASSERT_EQ(mkfifo((first_ / "original").c_str(), 0644), 0);
  const FileDescriptor reader = open_file(first_ / "original", O_RDONLY | O_NONBLOCK);
  for_each_new_name([&](const Path& path) {
    ASSERT_EQ(try_open(path, O_WRONLY | O_NONBLOCK), 0);
    write_all(open_file(path, O_WRONLY | O_NONBLOCK), "x");
    char byte = 0;
    EXPECT_EQ(read(reader.get(), &byte, 1), 1);
  });
}

// A process that runs a copy of sleep(1) until it is destroyed.
class RunningProgram {
 public:
  explicit RunningProgram(const Path& path)
      : process_([&] { return execl(path.c_str(), "sleep", "inf", nullptr); }) {
    EXPECT_TRUE(wait_until([&] {
      return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process_.get_pid())) == path;
    }));
  }

 private:
  ForkedProcess process_;
};

TEST_P(IdentityTest, RunningProgramIsWritableFromNoOtherHostUntilItsLastExit) {
  const Path path = second_ / "program";
  std::filesystem::copy_file("/bin/sleep", path);
  std::optional<RunningProgram> earlier(std::in_place, first_ / "program");
  std::optional<RunningProgram> later(std::in_place, first_ / "program");
  earlier.reset();
  EXPECT_EQ(try_open(path, O_WRONLY | O_TRUNC), ETXTBSY);
  EXPECT_EQ(get_call_errno(truncate(path.c_str(), 0)), ETXTBSY);
  EXPECT_EQ(read_file(path), read_file("/bin/sleep"));
  later.reset();
  EXPECT_EQ(try_open(path, O_WRONLY | O_TRUNC), 0);
}

TEST_P(IdentityTest, EarlierWriterCanMapAProgramThatAnotherHostRuns) {
  write_file(first_ / "program", read_file("/bin/sleep"));
  const FileDescriptor file = open_file(first_ / "program", O_RDWR);
  check_call(chmod((second_ / "program").c_str(), 0755), "chmod");
  const RunningProgram program(second_ / "program");
  const auto load_first_byte = [&]() -> int {
    const FileDescriptor reader = open_file(first_ / "program", O_RDONLY);
    return Mapping(reader, 1, PROT_READ, MAP_PRIVATE).get_content() == "\x7f" ? 0 : 1;
  };
  EXPECT_EQ(run_in_process(load_first_byte), 0);
}

TEST_P(IdentityTest, RunningProgramIsWritableThroughNoName) {
  std::filesystem::copy_file("/bin/sleep", first_ / "original");
  const RunningProgram program(first_ / "original");
  for_each_new_name([](const Path& path) {
    EXPECT_EQ(try_open(path, O_WRONLY), ETXTBSY);
    EXPECT_EQ(get_call_errno(truncate(path.c_str(), file_size(path))), ETXTBSY);
  });
}

TEST_P(IdentityTest, MappingShowsWritesThroughEveryName) {
  write_file(first_ / "original", "a");
  const Mapping mapping(open_file(first_ / "original", O_RDONLY), 1, PROT_READ, MAP_PRIVATE);
  std::string content(mapping.get_content());
  for_each_new_name([&](const Path& path) {
    ++content[0];
    write_all(open_file(path, O_WRONLY), content);
    EXPECT_EQ(mapping.get_content(), content);
  });
}

TEST_P(IdentityTest, RenameBetweenTwoLinksOfAFileKeepsBoth) {
  write_file(first_ / "a", "content");
  create_hard_link(second_ / "a", second_ / "b");
  rename(first_ / "a", first_ / "b");
  for (const Path& path : {first_ / "a", first_ / "b", second_ / "a"}) {
    EXPECT_EQ(read_file(path), "content");
    EXPECT_EQ(get_status(path).st_nlink, 2);
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(IdentityTest);

}  // namespace
}  // namespace poolfs::test
