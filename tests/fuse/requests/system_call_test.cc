// System calls whose translation between the kernel and the library can go wrong.
#include <dirent.h>
#include <gmock/gmock.h>
#include <linux/fs.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include <set>

#include "frontend/mount_api/ioctl.h"
#include "fuse/fixtures.h"
#include "support/result_assertions.h"
#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using SystemCallTest = TwoMountTest;

TEST_P(SystemCallTest, SharedMappingIsSavedAtMsyncCloseAndMunmap) {
  if (!check_shared_mapping_support(first_)) return;
  FileDescriptor file = open_file(first_ / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(posix_fallocate(file.get(), 0, 3), 0);
  {
    const Mapping mapping(file, 3, PROT_READ | PROT_WRITE, MAP_SHARED);
    mapping.get_data()[0] = 'a';
    ASSERT_EQ(msync(mapping.get_data(), 3, MS_SYNC), 0);
    EXPECT_EQ(read_file(second_ / "file"), std::string("a\0\0", 3));
    mapping.get_data()[1] = 'b';
    file.reset();
    EXPECT_EQ(read_file(second_ / "file"), std::string("ab\0", 3));
    mapping.get_data()[2] = 'c';
  }
  // Before Linux 6.16, munmap() only starts the write-back. A stat of the path waits for it.
  if (!is_kernel_at_least(6, 16)) get_status(first_ / "file");
  EXPECT_EQ(read_file(second_ / "file"), "abc");
}

TEST_P(SystemCallTest, WritebackThroughAnAppendingDescriptorKeepsItsOffset) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", "abc");
  const FileDescriptor file = open_file(first_ / "file", O_RDWR | O_APPEND);
  Mapping(file, 3, PROT_READ | PROT_WRITE, MAP_SHARED).get_data()[0] = 'X';
  if (!is_kernel_at_least(6, 16)) get_status(first_ / "file");
  EXPECT_EQ(read_file(second_ / "file"), "Xbc");
}

TEST_P(SystemCallTest, TruncatingOpenSetsTheModificationTimeOfAnEmptyFile) {
  write_file(first_ / "stamp", "");
  const std::array<timespec, 2> times{{{1, 0}, {1, 0}}};
  ASSERT_EQ(utimensat(AT_FDCWD, (first_ / "stamp").c_str(), times.data(), 0), 0);
  open_file(first_ / "stamp", O_WRONLY | O_TRUNC);
  EXPECT_GT(get_status(second_ / "stamp").st_mtime, 1);
}

TEST_P(SystemCallTest, HolesArePunchedAndFound) {
  const FileDescriptor writer = open_file(first_ / "file", O_WRONLY | O_CREAT);
  write_all(writer, generate_content(0, 3 * kMebibyte));
  ASSERT_EQ(
      fallocate(writer.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kMebibyte, kMebibyte), 0);
  const FileDescriptor reader = open_file(second_ / "file", O_RDONLY);
  EXPECT_EQ(lseek(reader.get(), 0, SEEK_HOLE), kMebibyte);
  EXPECT_EQ(lseek(reader.get(), kMebibyte, SEEK_DATA), 2 * kMebibyte);
  EXPECT_EQ(get_call_errno(lseek(reader.get(), 3 * kMebibyte, SEEK_DATA)), ENXIO);
  EXPECT_EQ(read_range(reader, kMebibyte, 10), std::string(10, '\0'));
  EXPECT_EQ(get_status(second_ / "file").st_blocks, 2 * kMebibyte / 512);
}

TEST_P(SystemCallTest, CopyFileRangeCopiesCurrentContent) {
  const size_t size = 2 * kMebibyte + 77;
  write_file(second_ / "source", generate_content(0, size));
  const FileDescriptor source = open_file(first_ / "source", O_RDONLY);
  const FileDescriptor target = open_file(first_ / "target", O_WRONLY | O_CREAT);
  for (const int seed : {1, 2}) {
    write_file(second_ / "source", generate_content(seed, size));
    off_t source_offset = 5;
    off_t target_offset = 0;
    EXPECT_EQ(
        copy_file_range(source.get(), &source_offset, target.get(), &target_offset, 2 * size, 0),
        size - 5);
    EXPECT_TRUE(read_file(second_ / "target") == generate_content(seed, size).substr(5));
  }
}

TEST_P(SystemCallTest, CopyWithinOneFileExtendsIt) {
  const FileDescriptor file = open_file(first_ / "file", O_RDWR | O_CREAT);
  write_all(file, "abc");
  off_t source_offset = 0;
  ASSERT_EQ(copy_file_range(file.get(), &source_offset, file.get(), nullptr, 2, 0), 2);
  write_range(open_file(second_ / "file", O_WRONLY), 2, "C");
  ASSERT_EQ(copy_file_range(file.get(), &source_offset, file.get(), nullptr, 2, 0), 2);
  ASSERT_EQ(sendfile(file.get(), file.get(), &source_offset, 2), 2);
  EXPECT_EQ(read_file(second_ / "file"), "abCabCabC");
}

TEST_P(SystemCallTest, FifosAndSocketsConnectProcessesOfOneHost) {
  ASSERT_EQ(mkfifo((second_ / "fifo").c_str(), 0644), 0);
  const FileDescriptor reader = open_file(first_ / "fifo", O_RDONLY | O_NONBLOCK);
  write_all(open_file(first_ / "fifo", O_WRONLY), "x");
  char byte = 0;
  EXPECT_EQ(read(reader.get(), &byte, 1), 1);

  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  (first_ / "socket").native().copy(address.sun_path, sizeof(address.sun_path) - 1);
  const FileDescriptor server(socket(AF_UNIX, SOCK_DGRAM, 0));
  const FileDescriptor client(socket(AF_UNIX, SOCK_DGRAM, 0));
  ASSERT_EQ(bind(server.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_EQ(connect(client.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_TRUE(is_socket(second_ / "socket"));
}

TEST_P(SystemCallTest, UnsupportedCallsGiveTheErrnoThatToolsFallBackFrom) {
  const FileDescriptor file = open_file(first_ / "file", O_RDWR | O_CREAT);
  const FileDescriptor other = open_file(first_ / "other", O_RDWR | O_CREAT);
  int flags = 0;
  // Twice, because the kernel answers by itself after the first ENOSYS.
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(get_call_errno(ioctl(file.get(), FICLONE, other.get())), EOPNOTSUPP);
    EXPECT_THAT(get_call_errno(ioctl(file.get(), FS_IOC_GETFLAGS, &flags)),
                testing::AnyOf(ENOTTY, EOPNOTSUPP));
    EXPECT_EQ(get_call_errno(fsetxattr(file.get(), "system.key", "", 0, 0)), EOPNOTSUPP);
    EXPECT_EQ(get_call_errno(fgetxattr(file.get(), "security.capability", nullptr, 0)), EOPNOTSUPP);
    EXPECT_EQ(get_call_errno(fallocate(file.get(), FALLOC_FL_ZERO_RANGE, 0, 1)), EOPNOTSUPP);
    EXPECT_EQ(fsync(file.get()), 0);
    EXPECT_EQ(fsync(open_file(first_, O_RDONLY).get()), 0);
  }
}

TEST_P(SystemCallTest, RenameFlagsReachTheLibrary) {
  write_file(first_ / "a", "a");
  write_file(first_ / "b", "b");
  const FileDescriptor root = open_file(first_, O_RDONLY);
  EXPECT_EQ(renameat2(root.get(), "a", root.get(), "b", RENAME_EXCHANGE), 0);
  EXPECT_EQ(renameat2(root.get(), "a", root.get(), "c", RENAME_NOREPLACE), 0);
  EXPECT_EQ(get_call_errno(renameat2(root.get(), "c", root.get(), "d", RENAME_WHITEOUT)), EINVAL);
  EXPECT_EQ(read_file(first_ / "b") + read_file(second_ / "c"), "ab");
}

TEST_P(SystemCallTest, HardLinksShareTheirInodeNumber) {
  write_file(first_ / "a", "");
  create_hard_link(first_ / "a", first_ / "b");
  EXPECT_EQ(get_status(first_ / "a").st_ino, get_status(first_ / "b").st_ino);
  EXPECT_EQ(get_status(first_ / "a").st_ino, get_status(second_ / "b").st_ino);
  EXPECT_EQ(get_status(first_ / "a").st_nlink, 2);
}

TEST_P(SystemCallTest, TimesKeepNanosecondsAndAreClampedToTheirRange) {
  write_file(first_ / "file", "");
  const std::array<timespec, 2> times{{{-5, 123456789}, {int64_t{1} << 40, 0}}};
  ASSERT_EQ(utimensat(AT_FDCWD, (first_ / "file").c_str(), times.data(), 0), 0);
  const struct stat status = get_status(second_ / "file");
  EXPECT_EQ(status.st_atim.tv_sec, -5);
  EXPECT_EQ(status.st_atim.tv_nsec, 123456789);
  EXPECT_EQ(status.st_mtim.tv_sec, 9'223'372'035);
}

TEST_P(SystemCallTest, DirectoryStreamIsASnapshotUntilItIsRewound) {
  std::set<std::string> expected = {".", ".."};
  for (int index = 0; index < 500; ++index) {
    const std::string name = fmt::format("\xff\n{:0253}", index);
    write_file(second_ / name, "");
    expected.insert(name);
  }
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(first_.c_str()), closedir);
  std::multiset<std::string> names = {readdir(stream.get())->d_name};
  for (const auto& entry : std::filesystem::directory_iterator(second_)) remove(entry);
  while (const dirent* entry = readdir(stream.get())) names.insert(entry->d_name);
  EXPECT_TRUE(std::ranges::equal(names, expected));

  rewinddir(stream.get());
  names.clear();
  while (const dirent* entry = readdir(stream.get())) names.insert(entry->d_name);
  EXPECT_THAT(names, testing::ElementsAre(".", ".."));
}

TEST_P(SystemCallTest, ConditionalUnlinkSparesATouchedFile) {
  const auto read_condition = [&] {
    const auto file = REQUIRE(fuse::get_entry_state(open_file(first_, O_RDONLY).get(), "file"));
    return UnlinkCondition{file.inode, file.access_time, file.modify_time, file.change_time};
  };
  // A file that was opened counts as open until its RELEASE arrives.
  ASSERT_EQ(mknod((first_ / "file").c_str(), 0644, 0), 0);
  const FileDescriptor root = open_file(first_, O_RDONLY);
  const UnlinkCondition before_touch = read_condition();
  last_write_time(second_ / "file", std::filesystem::file_time_type());
  EXPECT_ERRNO(fuse::unlink_if_unchanged(root.get(), "file", before_touch), ECANCELED);
  // Another file can get the same st_ino, so that identifies none.
  UnlinkCondition without_inode = read_condition();
  without_inode.inode = kNoInode;
  without_inode.reserved = get_status(first_ / "file").st_ino;
  EXPECT_ERRNO(fuse::unlink_if_unchanged(root.get(), "file", without_inode), ECANCELED);
  EXPECT_OK(fuse::unlink_if_unchanged(root.get(), "file", read_condition()));
  EXPECT_EQ(try_stat(first_ / "file"), ENOENT);
}

POOLFS_INSTANTIATE_MOUNT_TEST(SystemCallTest);

TEST_P(MultiUserTest, SupplementaryGroupGrantsAccessToASetgidDirectory) {
  create_directory(first_ / "shared");
  ASSERT_EQ(chown((first_ / "shared").c_str(), 0, kSharedGroup), 0);
  ASSERT_EQ(chmod((first_ / "shared").c_str(), 02770), 0);
  const auto create = [&] { return try_open(second_ / "shared/file", O_WRONLY | O_CREAT); };
  EXPECT_EQ(run_as_user({200, 20000}, create), EACCES);
  EXPECT_EQ(run_as_user({200, kSharedGroup, 20000}, create), 0);
  EXPECT_EQ(get_status(first_ / "shared/file").st_uid, kUser);
  EXPECT_EQ(get_status(first_ / "shared/file").st_gid, kSharedGroup);
}

TEST_P(MultiUserTest, StickyDirectoryProtectsOtherUsersFiles) {
  ASSERT_EQ(chmod(first_.c_str(), 01777), 0);
  write_file(first_ / "file", "");
  EXPECT_EQ(run_as_user({}, [&] { return get_call_errno(unlink((second_ / "file").c_str())); }),
            EPERM);
}

TEST_P(MultiUserTest, ExecutionNeedsExecutePermissionAndNoReadPermission) {
  const Path program = first_ / "program";
  std::filesystem::copy_file("/bin/true", program);
  const auto execute = [&] { return get_call_errno(execl(program.c_str(), "true", nullptr)); };
  ASSERT_EQ(chmod(program.c_str(), 0744), 0);
  EXPECT_EQ(run_as_user({}, execute), EACCES);
  ASSERT_EQ(chmod(program.c_str(), 0711), 0);
  EXPECT_EQ(run_as_user({}, execute), 0);
}

TEST_P(MultiUserTest, WriteByAnotherUserClearsSetuidBits) {
  write_file(first_ / "file", "");
  ASSERT_EQ(chmod((first_ / "file").c_str(), 06777), 0);
  EXPECT_EQ(run_as_user({},
                        [&] {
                          return get_call_errno(
                              write(open_file(first_ / "file", O_WRONLY).get(), "x", 1));
                        }),
            0);
  EXPECT_EQ(get_status(second_ / "file").st_mode & ALLPERMS, 0777);
}

TEST_P(MultiUserTest, DeviceNodeKeepsItsNumberAndCannotBeOpened) {
  const dev_t number = makedev(4000, 1'000'000);
  ASSERT_EQ(mknod((first_ / "device").c_str(), S_IFCHR | 0666, number), 0);
  EXPECT_EQ(get_status(second_ / "device").st_rdev, number);
  EXPECT_EQ(try_open(second_ / "device", O_RDONLY), EACCES);
}

TEST_P(MultiUserTest, ModeOfAFifoIsEnforced) {
  ASSERT_EQ(mkfifo((first_ / "fifo").c_str(), 0), 0);
  const auto is_refused = [&](int flags) {
    return run_as_user({kSharedGroup},
                       [&] { return try_open(second_ / "fifo", flags | O_NONBLOCK); }) == EACCES;
  };
  const std::vector<std::tuple<uid_t, gid_t, int>> classes = {
      {kUser, 0, 6}, {0, kSharedGroup, 3}, {0, 0, 0}};
  for (const auto& [uid, gid, shift] : classes) {
    ASSERT_EQ(chown((first_ / "fifo").c_str(), uid, gid), 0);
    for (const int denied : {0, R_OK, W_OK, R_OK | W_OK}) {
      const mode_t mode = 0666 & ~(denied << shift);
      SCOPED_TRACE(fmt::format("mode {:o}", mode));
      ASSERT_EQ(chmod((first_ / "fifo").c_str(), mode), 0);
      EXPECT_EQ(is_refused(O_RDONLY), (denied & R_OK) != 0);
      EXPECT_EQ(is_refused(O_WRONLY), (denied & W_OK) != 0);
      EXPECT_EQ(is_refused(O_RDWR), denied != 0);
      EXPECT_EQ(is_refused(O_RDONLY | O_TRUNC), denied != 0);
      EXPECT_FALSE(is_refused(O_PATH));
    }
  }
}

TEST_P(MultiUserTest, InaccessibleFifoCanBeInspectedRenamedAndRemoved) {
  const Path fifo = first_ / "fifo";
  const Path moved = first_ / "moved";
  ASSERT_EQ(chmod(first_.c_str(), 0777), 0);
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  EXPECT_EQ(run_as_user({}, [&] { return try_stat(fifo); }), 0);
  EXPECT_EQ(run_as_user({}, [&] { return try_open(fifo, O_CREAT | O_EXCL); }), EEXIST);
  EXPECT_EQ(run_as_user({}, [&] { return try_open(fifo, O_DIRECTORY); }), ENOTDIR);
  EXPECT_EQ(
      run_as_user({}, [&] { return get_call_errno(std::rename(fifo.c_str(), moved.c_str())); }), 0);
  EXPECT_EQ(run_as_user({}, [&] { return get_call_errno(unlink(moved.c_str())); }), 0);
}

TEST_P(MultiUserTest, ConnectingToASocketNeedsWritePermission) {
  const Path path = first_ / "socket";
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  path.native().copy(address.sun_path, sizeof(address.sun_path) - 1);
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const FileDescriptor server(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(server.get(), generic_address, sizeof(address)), 0);
  const auto connect_client = [&] {
    return get_call_errno(
        connect(socket(AF_UNIX, SOCK_DGRAM, 0), generic_address, sizeof(address)));
  };
  ASSERT_EQ(chmod(path.c_str(), 0755), 0);
  EXPECT_EQ(run_as_user({}, connect_client), EACCES);
  ASSERT_EQ(chmod(path.c_str(), 0702), 0);
  EXPECT_EQ(run_as_user({}, connect_client), 0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(MultiUserTest);

class DefaultPermissionsTest : public MultiUserTest {
 protected:
  TestClusterOptions get_cluster_options() override {
    TestClusterOptions options = MultiUserTest::get_cluster_options();
    options.extra_arguments.emplace_back("--mount-option=--default-permissions");
    return options;
  }
};

TEST_P(DefaultPermissionsTest, ModeOfAFifoIsEnforced) {
  const auto open_fifo = [&] { return try_open(second_ / "fifo", O_RDONLY | O_NONBLOCK); };
  ASSERT_EQ(mkfifo((first_ / "fifo").c_str(), 0600), 0);
  EXPECT_EQ(run_as_user({}, open_fifo), EACCES);
  ASSERT_EQ(chmod((first_ / "fifo").c_str(), 0604), 0);
  EXPECT_EQ(run_as_user({}, open_fifo), 0);
  EXPECT_EQ(run_as_user({}, [&] { return try_open(second_ / "fifo", O_PATH); }), 0);
  const auto reopen_for_writing = [&] {
    const FileDescriptor fifo = open_file(second_ / "fifo", O_RDONLY | O_NONBLOCK);
    return try_open(fmt::format("/proc/self/fd/{}", fifo.get()), O_WRONLY);
  };
  EXPECT_EQ(run_as_user({}, reopen_for_writing), EACCES);
}

POOLFS_INSTANTIATE_MOUNT_TEST(DefaultPermissionsTest);

}  // namespace
}  // namespace poolfs::test
