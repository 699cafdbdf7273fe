// `mount --allow-idmap`. On a kernel that lacks the means, each case checks the refusal instead.
#include <gmock/gmock.h>
#include <sys/mount.h>

#include "frontend/mount_api/ioctl.h"
#include "fuse/fixtures.h"
#include "fuse/user_namespace.h"

namespace poolfs::test {
namespace {

constexpr uid_t kOwner = 7;

class IdMappedMountTest : public MultiUserTest {
 protected:
  enum class PlainMount { kDetached, kKept };

  TestClusterOptions get_cluster_options() override {
    TestClusterOptions options = MultiUserTest::get_cluster_options();
    if (is_kernel_at_least(6, 15)) {
      options.extra_arguments.emplace_back("--mount-option=--allow-idmap");
    }
    return options;
  }

  bool check_support() const {
    if (is_kernel_at_least(6, 15)) return true;
    EXPECT_THAT(run_poolfs({"mount", cluster_->get_pool_location(), target_.get_path(),
                            "--allow-other", "--allow-idmap"})
                    .standard_error,
                testing::HasSubstr("Linux 6.15"));
    return false;
  }

  // Runs `body` as root of a container whose working directory is an id-mapped copy of `first_`.
  int run_in_container(uid_t first_id, const std::function<int()>& body,
                       PlainMount plain_mount = PlainMount::kDetached) const {
    return run_in_process([&] {
      check_call(unshare(CLONE_NEWNS), "unshare");
      check_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
      const Path& target = target_.get_path();
      const auto attach_mount = [&](pid_t pid) {
        const FileDescriptor user_namespace =
            open_file(fmt::format("/proc/{}/ns/user", pid), O_RDONLY);
        const FileDescriptor tree(open_tree(AT_FDCWD, first_.c_str(), OPEN_TREE_CLONE));
        mount_attr attributes{};
        attributes.attr_set = MOUNT_ATTR_IDMAP;
        attributes.userns_fd = user_namespace.get();
        check_call(mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)),
                   "mount_setattr");
        check_call(move_mount(tree.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH),
                   "move_mount");
        if (plain_mount == PlainMount::kDetached)
          check_call(umount2(first_.c_str(), MNT_DETACH), "umount");
      };
      return run_in_user_namespace(
          first_id,
          [&] {
            check_call(chdir(target.c_str()), target);
            return body();
          },
          attach_mount);
    });
  }

  int run_script(uid_t first_id, const char* script,
                 PlainMount plain_mount = PlainMount::kDetached) const {
    return run_in_container(
        first_id, [&] { return execute_script(script); }, plain_mount);
  }

  // Returns the errno of user `uid`'s fchmod() after another host has given kOwner's directory to
  // `new_owner`. The kernel checks the owner that it has cached, so only the transaction can
  // refuse.
  int try_fchmod_after_chown(uid_t uid, uid_t new_owner) const {
    create_directory(second_ / "directory");
    check_call(chown((second_ / "directory").c_str(), kOwner, kOwner), "chown");
    ForkedProcess other_host([&] {
      if (!wait_until([&] { return exists(second_ / "directory/opened"); })) return 1;
      check_call(chown((second_ / "directory").c_str(), new_owner, kOwner), "chown");
      write_file(second_ / "changed", "");
      return 0;
    });
    const int error_code = run_in_container(100000, [&] {
      check_call(setuid(uid), "setuid");
      const FileDescriptor directory = open_file("directory", O_RDONLY);
      check_call(fchmod(directory.get(), 0750), "fchmod");
      check_call(mkdir("directory/opened", 0700), "mkdir");
      if (!wait_until([] { return try_stat("changed") == 0; })) return ETIMEDOUT;
      return get_call_errno(fchmod(directory.get(), 0777));
    });
    EXPECT_EQ(other_host.wait_for_exit(), 0);
    return error_code;
  }

  TemporaryDirectory target_;
};

TEST_P(IdMappedMountTest, ContainersWithDifferentHostIdsShareFiles) {
  if (!check_support()) return;
  ASSERT_EQ(run_script(100000, R"(mkdir -m 770 team; chown 5:6 team
      setpriv --reuid 7 --regid 8 --groups 6 sh -ec 'umask 077; echo a >team/tmp; mv team/tmp team/file')"),
            0);
  const struct stat status = get_status(second_ / "team/file");
  EXPECT_EQ(std::pair(status.st_uid, status.st_gid), std::pair(7U, 8U));
  EXPECT_EQ(run_script(200000, R"(
      setpriv --reuid 7 --regid 6 --clear-groups sh -ec 'echo b >>team/file; touch team/file; ls team'
      if setpriv --reuid 9 --regid 6 --clear-groups cat team/file; then exit 1; fi
      if setpriv --reuid 7 --regid 8 --clear-groups rm team/file; then exit 1; fi
      setpriv --reuid 9 --regid 6 --clear-groups --inh-caps +chown --ambient-caps +chown chown 9 team/file)"),
            0);
  EXPECT_EQ(read_file(second_ / "team/file"), "a\nb\n");
  EXPECT_EQ(get_status(second_ / "team/file").st_uid, 9);
  EXPECT_EQ(
      run_as_user({6}, [&] { return get_call_errno(unlink((first_ / "team/file").c_str())); }), 0);
}

TEST_P(IdMappedMountTest, TransactionChecksTheCurrentOwner) {
  if (!check_support()) return;
  EXPECT_EQ(try_fchmod_after_chown(kOwner, kOwner + 1), EPERM);
}

TEST_P(IdMappedMountTest, RootHasNoCapabilityForAnUnmappedOwner) {
  if (!check_support()) return;
  EXPECT_EQ(try_fchmod_after_chown(0, 70000), EPERM);
}

TEST_P(IdMappedMountTest, RootKeepsItsCapabilitiesForAMappedOwner) {
  if (!check_support()) return;
  EXPECT_EQ(try_fchmod_after_chown(0, kOwner + 1), 0);
  EXPECT_EQ(run_script(100000, R"(chmod 1700 directory; cd directory; echo a >tmp; chown 5:6 tmp
      chmod 0 tmp; echo b >>tmp; touch -d @1 tmp; mv tmp file; cat file; ls; rm file)"),
            0);
}

// The owner is in the map, since the kernel otherwise refuses the write token before any ioctl.
TEST_P(IdMappedMountTest, RootCannotPinOrPruneAsTheSuperuser) {
  if (!check_support()) return;
  run_shell_checked(R"(cd "$1"; mkdir -m 755 tree; touch tree/file; chown 7 tree)", {second_});
  const auto send_request = [&](const auto& request) {
    return run_in_container(100000, [&] {
      const FileDescriptor directory = open_file("tree", O_RDONLY);
      const Result<void> result = request(directory.get());
      return result ? 0 : result.error().code;
    });
  };
  EXPECT_EQ(send_request([](int fd) { return fuse::DirectoryControl(fd).pin_directory(); }), EPERM);
  EXPECT_EQ(send_request([](int fd) { return fuse::DirectoryControl(fd).create_cache_tree({}); }),
            EPERM);
  EXPECT_EQ(send_request([](int fd) { return fuse::unlink_if_unchanged(fd, "file", {}); }), EACCES);
  EXPECT_EQ(send_request([](int fd) { return fuse::reclaim_space(fd); }), EACCES);
}

TEST_P(IdMappedMountTest, ThreadWithTwoIdentitiesHasNeither) {
  if (!check_support()) return;
  run_shell_checked(R"(cd "$1"; touch public private; chmod 644 public; chmod 600 private)",
                    {second_});
  EXPECT_EQ(run_script(100000, "cat public; if cat private; then exit 1; fi", PlainMount::kKept),
            0);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(IdMappedMountTest, get_pool_transports());

}  // namespace
}  // namespace poolfs::test
