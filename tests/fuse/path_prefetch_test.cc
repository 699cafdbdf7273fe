// A result that a remote host has prefetched for one system call answers no other, and never undoes
// a later change in the kernel.
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include "fixtures.h"

namespace poolfs::test {
namespace {

class PathPrefetchTest : public ObservedMountTest {
 protected:
  void create_tree(bool should_allow_other = false) {
    start_hosts({}, should_allow_other);
    create_directories(remote_ / "a/b");
    write_file(remote_ / "a/b/file", "1");
    // The kernel runs concurrent lookups of one name only if it has an entry for it.
    ASSERT_EQ(run_in_process([&] { return try_stat(local_ / "a/b"); }), 0);
  }

  // Runs `action` in another process, after the prefetch of a call and before its LOOKUP of "b".
  void run_during_next_call(const std::function<void()>& action) {
    observed_->set_hook(FUSE_LOOKUP, "b", [this, action] {
      observed_->set_hook(0, "", nullptr);
      action();
    });
  }

  // The kernel ends `call` with ENOTDIR, without the requests that the daemon expects. Returns the
  // errno of its repetition after `change`. `call` receives a descriptor of "a/b", and must set all
  // six argument registers.
  int repeat_refused_call(const std::function<int64_t(int)>& call,
                          const std::function<void()>& change) {
    return run_in_process([&] {
      const FileDescriptor directory = open_file(local_ / "a/b", O_PATH);
      if (get_call_errno(call(directory.get())) != ENOTDIR) return ForkedProcess::kExceptionStatus;
      change();
      return get_call_errno(call(directory.get()));
    });
  }

  // The same call with the same buffers, from one thread.
  void expect_repeated_calls_see_changes() {
    const Path path = local_ / "a/b/file";
    const Path remote_path = remote_ / "a/b/file";
    EXPECT_EQ(run_in_process([&] {
                for (off_t size = 1; size < 20; ++size) {
                  publish_file(remote_path, std::string(size, 'x'));
                  if (get_status(path).st_size != size) return 1;
                  if (size % 3 == 0 && (!remove(remote_path) || try_stat(path) != ENOENT)) return 2;
                }
                for (const int flags : {O_RDONLY, O_PATH, O_RDONLY | O_DIRECTORY, O_WRONLY}) {
                  for (const bool is_present : {true, false, true, false}) {
                    is_present ? publish_file(remote_path, "x") : void(remove(remote_path));
                    if ((try_open(path, flags) != ENOENT) != is_present) return 3;
                  }
                }
                return 0;
              }),
              0);
  }
};

TEST_P(PathPrefetchTest, RepeatedCallsSeeEachChange) {
  create_tree();
  expect_repeated_calls_see_changes();
}

TEST_P(PathPrefetchTest, RepeatedCallsSeeEachChangeWithKernelPermissions) {
  create_tree(true);
  expect_repeated_calls_see_changes();
}

TEST_P(PathPrefetchTest, RefusedOpenDoesNotAnswerItsRepetition) {
  create_tree();
  const auto open_with_slash = [](int directory) {
    return syscall(SYS_openat, directory, "file/", O_RDONLY, 0L, 0L, 0L);
  };
  EXPECT_EQ(repeat_refused_call(open_with_slash, [&] { remove(remote_ / "a/b/file"); }), ENOENT);
}

TEST_P(PathPrefetchTest, SecondPathDoesNotAnswerTheFirstPathOfARepetition) {
  create_tree();
  const auto rename_below_file = [](int directory) {
    return syscall(SYS_renameat, directory, "file/x", directory, "file/y", 0L, 0L);
  };
  EXPECT_EQ(repeat_refused_call(rename_below_file, [&] { remove(remote_ / "a/b/file"); }), ENOENT);
}

TEST_P(PathPrefetchTest, RefusedCallLeavesNoSearchPermissionToItsRepetition) {
  create_tree(true);
  const auto unlink_as_user = [](int directory) {
    setfsuid(1000);
    return syscall(SYS_unlinkat, directory, "file/", 0L, 0L, 0L, 0L);
  };
  const auto revoke_permission = [&] {
    setfsuid(0);
    permissions(remote_ / "a/b", std::filesystem::perms::owner_all);
  };
  EXPECT_EQ(repeat_refused_call(unlink_as_user, revoke_permission), EACCES);
}

// The first call leaves the mount at "b", so nothing uses the prefetched "file".
TEST_P(PathPrefetchTest, UnusedResultDoesNotAnswerTheNextCall) {
  create_tree();
  EXPECT_EQ(run_in_process([&] {
              check_call(unshare(CLONE_NEWNS), "unshare");
              check_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
              const FileDescriptor directory = open_file(local_ / "a/b", O_PATH);
              check_call(mount("tmpfs", (local_ / "a/b").c_str(), "tmpfs", 0, nullptr), "mount");
              if (try_stat(local_ / "a/b/file") != ENOENT) return 0;
              remove(remote_ / "a/b/file");
              struct stat status {};
              return get_call_errno(fstatat(directory.get(), "file", &status, 0));
            }),
            ENOENT);
}

TEST_P(PathPrefetchTest, OldSizeDoesNotUndoALocalWrite) {
  create_tree();
  const Path path = local_ / "a/b/file";
  run_during_next_call([&] { EXPECT_EQ(run_shell("printf 234 >>\"$1\"", {path}).exit_status, 0); });
  EXPECT_EQ(run_in_process([&] {
              struct statx status {};
              check_call(statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &status),
                         "statx");
              return static_cast<int>(status.stx_size);
            }),
            4);
}

TEST_P(PathPrefetchTest, OldMissDoesNotRemoveALocalDirectory) {
  create_tree();
  const Path path = local_ / "a/b/new";
  run_during_next_call([&] {
    EXPECT_EQ(run_shell("mkdir \"$1\"", {path}).exit_status, 0);
    observed_->take_request_counts();
  });
  EXPECT_EQ(run_in_process([&] { return try_stat(path); }), 0);
  // After ENOENT the kernel would drop its entry, and find the name by a second LOOKUP.
  EXPECT_EQ(observed_->take_request_counts()["lookup"], 1);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(PathPrefetchTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
