// Who may send the control requests, and through which mounts.
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <future>

#include "prune/prune_fixture.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Errors = std::array<int, 4>;

constexpr uid_t kUser = 1000;

class ControlTest : public PruneFixture {
 protected:
  void SetUp() override {
    PruneFixture::SetUp();
    if (geteuid() != 0) GTEST_SKIP() << "switching users and bind mounts need root";
  }

  static FileDescriptor open_directory(const fs::path& path) {
    return FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }

  // Returns the errno values of the unlink of "file", the pin and the two reclamations.
  static Errors send_all_requests(const FileDescriptor& directory) {
    const fuse::EntryState file = REQUIRE(fuse::get_entry_state(directory.get(), "file"));
    fuse::DirectoryControl control(directory.get());
    return {get_errno(control.unlink_if_unchanged(
                "file", {file.inode, file.access_time, file.modify_time, file.change_time})),
            get_errno(control.pin_directory()), get_errno(control.reclaim_space()),
            get_errno(control.reclaim_space(ReclaimScope::kOrphans))};
  }

  // The raw system call changes the identity of one thread.
  static Errors send_all_requests_as_user(const FileDescriptor& directory) {
    return std::async(std::launch::async,
                      [&] {
                        EXPECT_EQ(syscall(SYS_setresgid, kUser, kUser, kUser), 0);
                        EXPECT_EQ(syscall(SYS_setresuid, kUser, kUser, kUser), 0);
                        return send_all_requests(directory);
                      })
        .get();
  }

  // The bind mount is detached, and lives as long as the descriptor.
  static FileDescriptor open_read_only_bind_mount(const fs::path& path) {
    const FileDescriptor tree(
        open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
    mount_attr attributes{};
    attributes.attr_set = MOUNT_ATTR_RDONLY;
    EXPECT_EQ(mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)), 0);
    return FileDescriptor(openat(tree.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST(ControlTest);

TEST_P(ControlTest, OnlyRootReleasesRemovedRecordsOfAnEmptyPool) {
  start_cache({.extra_arguments = {"--mount-option=--allow-other"}});
  fs::permissions(get_cache(), fs::perms::all);
  const auto count_retired_records = [&] {
    return REQUIRE(check_pool(pool_context_->pool)).records.retired;
  };
  fs::create_symlink("target", get_cache() / "file");
  EXPECT_EQ(send_all_requests_as_user(open_directory(get_cache())), (Errors{0, EPERM, 0, 0}));
  EXPECT_GT(count_retired_records(), 0);
  EXPECT_OK(fuse::reclaim_space(open_directory(get_cache()).get()));
  EXPECT_EQ(count_retired_records(), 0);
}

TEST_P(ControlTest, ReadOnlyBindMountRefusesEveryChange) {
  start_cache();
  fs::create_symlink("target", get_cache() / "file");
  const FileDescriptor read_only = open_read_only_bind_mount(get_cache());
  EXPECT_EQ(send_all_requests(read_only), (Errors{EROFS, EROFS, EROFS, EROFS}));
  for (const unsigned request : {fuse::kPinIoctl, fuse::kConditionalUnlinkIoctl,
                                 fuse::kReclaimIoctl, fuse::kReclaimOrphansIoctl}) {
    const fuse::ControlArguments arguments;
    EXPECT_EQ(ioctl(read_only.get(), request, &arguments) == 0 ? 0 : errno, ENOKEY);
  }
  // The pin and the reclamations as format 1's tools sent them.
  for (const unsigned number : {1, 4, 5}) {
    EXPECT_EQ(ioctl(read_only.get(), _IO(fuse::kIoctlType, number)) == 0 ? 0 : errno, ENOTTY);
  }
  EXPECT_EQ(send_all_requests(open_directory(get_cache())), Errors{});
}

TEST_P(ControlTest, WriteTokenHoldsForOneDirectory) {
  start_cache();
  fs::create_directory(get_cache() / "writable");
  const fuse::ControlArguments arguments{.write_token = 7};
  const FileDescriptor writable = open_directory(get_cache() / "writable");
  ASSERT_EQ(fsetxattr(writable.get(), fuse::kWriteTokenAttribute, &arguments.write_token,
                      sizeof(arguments.write_token), 0),
            0);
  EXPECT_EQ(ioctl(writable.get(), fuse::kReclaimIoctl, &arguments), 0);
  const FileDescriptor read_only = open_read_only_bind_mount(get_cache());
  EXPECT_EQ(ioctl(read_only.get(), fuse::kReclaimIoctl, &arguments) == 0 ? 0 : errno, ENOKEY);
}

TEST_P(ControlTest, UserNeedsWritePermissionAndCannotPin) {
  start_cache({.extra_arguments = {"--mount-option=--allow-other"}});
  fs::create_symlink("target", get_cache() / "file");
  fs::permissions(get_cache(), fs::perms{0755});
  const FileDescriptor directory = open_directory(get_cache());
  EXPECT_EQ(send_all_requests_as_user(directory), (Errors{EACCES, EPERM, EACCES, EACCES}));
  ASSERT_EQ(fchown(directory.get(), kUser, kUser), 0);
  run_poolfs_checked({"pin", cluster_->get_mount(0)});
  EXPECT_EQ(send_all_requests_as_user(directory), (Errors{0, EPERM, 0, 0}));
  EXPECT_TRUE(fs::remove(get_cache()));
}

TEST_P(ControlTest, OtherAttributesAreUnsupportedAndDoNotDisableControl) {
  start_cache();
  const FileDescriptor directory = open_directory(get_cache());
  for (const char* name : {"other.name", "system.name"}) {
    EXPECT_EQ(fsetxattr(directory.get(), name, "x", 1, 0) == 0 ? 0 : errno, EOPNOTSUPP) << name;
  }
  EXPECT_EQ(fsetxattr(directory.get(), fuse::kWriteTokenAttribute, "x", 1, 0) == 0 ? 0 : errno,
            EINVAL);
  EXPECT_ERRNO(fuse::get_entry_state(directory.get(), ".."), EINVAL);
  EXPECT_OK(fuse::reclaim_space(directory.get()));
}

TEST_P(ControlTest, UserPrunesBelowDirectoryThatOnlyRootMayWrite) {
  start_cache({.size = "32M", .extra_arguments = {"--mount-option=--allow-other"}});
  create_objects(70, 256 << 10);
  cluster_->wait_for_open_file_count(0);
  run_shell_checked(R"(
      cd "$1"
      chmod 755 .
      chmod 777 d*
      exec 3< "$2"
      setpriv --reuid 1000 --regid 1000 --clear-groups /proc/self/fd/3 prune . --min-free 60%)",
                    {get_cache(), get_poolfs_binary()});
  expect_free_percent(&SpaceUsage::data_blocks, 60, 75);
}

TEST_P(ControlTest, PruneKeepsFileWithSomethingMountedOnIt) {
  start_cache();
  create_file("../outside", 1, 1h);
  create_file("mount point", 1, 1h);
  create_file("file", 1, 1h);
  cluster_->wait_for_open_file_count(0);
  run_shell_checked(R"(
      unshare --mount bash -ec 'mount --bind "$1/../outside" "$1/mount point"
                                "$2" prune "$1" --max-age 0' bash "$1" "$2")",
                    {get_cache(), get_poolfs_binary()});
  EXPECT_EQ(list_files(), Names{"mount point"});
}

}  // namespace
}  // namespace poolfs::test
