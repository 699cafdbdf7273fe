// No result of one system call answers another, or undoes a later change in the kernel. See
// journal/mount/path-prefetch.md for the designs that these tests exclude.
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class RepeatedCallTest : public ObservedMountTest {
 protected:
  void create_tree(bool should_allow_other = false) {
    start_hosts({}, should_allow_other);
    create_directories(remote_ / "a/b");
    write_file(remote_ / "a/b/file", "1");
    // The kernel runs concurrent lookups of one name only if it has an entry for it.
    ASSERT_EQ(run_in_process([&] { return try_stat(local_ / "a/b"); }), 0);
  }

  // Runs `action` in another process, before a call's LOOKUP of "b".
  void run_during_next_call(const std::function<void()>& action) {
    observed_->set_hook(FUSE_LOOKUP, "b", [this, action] {
      observed_->set_hook(0, "", nullptr);
      action();
    });
  }

  // Mounts a tmpfs on "a/b" for the calling process. Returns a descriptor of the covered directory.
  FileDescriptor cover_directory() {
    check_call(unshare(CLONE_NEWNS), "unshare");
    check_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
    FileDescriptor directory = open_file(local_ / "a/b", O_PATH);
    check_call(mount("tmpfs", (local_ / "a/b").c_str(), "tmpfs", 0, nullptr), "mount");
    return directory;
  }

  // The kernel itself ends `call` with `error`, after a LOOKUP. Returns the
  // errno of its repetition after `change`. `call` receives a descriptor of "a/b", and must set all
  // six argument registers.
  int repeat_refused_call(const std::function<int64_t(int)>& call,
                          const std::function<void()>& change, int error = ENOTDIR) {
    return run_in_process([&] {
      const FileDescriptor directory = open_file(local_ / "a/b", O_PATH);
      if (get_call_errno(call(directory.get())) != error) return ForkedProcess::kExceptionStatus;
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

TEST_P(RepeatedCallTest, RepeatedCallsSeeEachChange) {
  create_tree();
  expect_repeated_calls_see_changes();
}

TEST_P(RepeatedCallTest, RepeatedCallsSeeEachChangeWithKernelPermissions) {
  create_tree(true);
  expect_repeated_calls_see_changes();
}

TEST_P(RepeatedCallTest, RefusedOpenDoesNotAnswerItsRepetition) {
  create_tree();
  const auto open_with_slash = [](int directory) {
    return syscall(SYS_openat, directory, "file/", O_RDONLY, 0L, 0L, 0L);
  };
  EXPECT_EQ(repeat_refused_call(open_with_slash, [&] { remove(remote_ / "a/b/file"); }), ENOENT);
}

TEST_P(RepeatedCallTest, SecondPathDoesNotAnswerTheFirstPathOfARepetition) {
  create_tree();
  const auto rename_below_file = [](int directory) {
    return syscall(SYS_renameat, directory, "file/x", directory, "file/y", 0L, 0L);
  };
  EXPECT_EQ(repeat_refused_call(rename_below_file, [&] { remove(remote_ / "a/b/file"); }), ENOENT);
}

TEST_P(RepeatedCallTest, RefusedCallLeavesNoSearchPermissionToItsRepetition) {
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

// The first call leaves the mount at "b", and never looks up "file".
TEST_P(RepeatedCallTest, UnusedResultDoesNotAnswerTheNextCall) {
  create_tree();
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor directory = cover_directory();
              if (try_stat(local_ / "a/b/file") != ENOENT) return 0;
              remove(remote_ / "a/b/file");
              struct stat status {};
              return get_call_errno(fstatat(directory.get(), "file", &status, 0));
            }),
            ENOENT);
}

// The calls have the same arguments, but the second one starts where the first has left the mount.
TEST_P(RepeatedCallTest, RepetitionFromAnotherDirectorySeesARemoval) {
  create_tree();
  create_directory(remote_ / "a/b/b");
  EXPECT_EQ(
      run_in_process([&] {
        const FileDescriptor covered = cover_directory();
        const FileDescriptor start = open_file(local_ / "a", O_PATH);
        struct stat status {};
        const auto stat_path = [&] {
          return get_call_errno(syscall(SYS_newfstatat, start.get(), "b/b", &status, 0L, 0L, 0L));
        };
        if (stat_path() != ENOENT) return ForkedProcess::kExceptionStatus;
        check_call(dup2(covered.get(), start.get()), "dup2");
        remove(remote_ / "a/b/b");
        return stat_path();
      }),
      ENOENT);
}

TEST_P(RepeatedCallTest, RepeatedReadlinkSeesTheRemovalOfADirectory) {
  create_tree();
  create_directory(remote_ / "a/b/directory");
  run_poolfs_checked({"pin", remote_ / "a/b"});
  char buffer = 0;
  const auto read_link = [&](int directory) {
    return syscall(SYS_readlinkat, directory, "directory", &buffer, 1L, 0L, 0L);
  };
  EXPECT_EQ(repeat_refused_call(
                read_link, [&] { remove(remote_ / "a/b/directory"); }, EINVAL),
            ENOENT);
}

TEST_P(RepeatedCallTest, StatThroughDotDotIsCurrent) {
  create_tree();
  create_directory(remote_ / "a/c");
  const struct stat expected = get_status(remote_ / "a");
  for (const char* path : {"a/b/..", "a/../a"}) {
    EXPECT_EQ(run_in_process([&] {
                const struct stat status = get_status(local_ / path);
                return status.st_nlink == expected.st_nlink &&
                               status.st_mtim.tv_nsec == expected.st_mtim.tv_nsec
                           ? 0
                           : 1;
              }),
              0)
        << path;
  }
}

// The daemon answers the permission checks on a pinned directory from earlier attributes.
TEST_P(RepeatedCallTest, StatOfAPinnedDirectoryIsCurrentWithKernelPermissions) {
  create_tree(true);
  create_directory_symlink(Path("."), remote_ / "a/b/link");
  run_poolfs_checked({"pin", remote_ / "a/b"});
  int link_count = 2;
  for (const char* path : {"a/b", "a/b", "a/b/.", "a/b/../b", "a/b/link"}) {
    create_directory(remote_ / "a/b" / std::to_string(++link_count));
    EXPECT_EQ(run_in_process([&] { return static_cast<int>(hard_link_count(local_ / path)); }),
              link_count)
        << path;
  }
}

// The first fstat() counts as part of the lookup, so it finds the pin and repairs no path.
TEST_P(RepeatedCallTest, DotDotFollowsADirectoryThatWasMovedAndPinned) {
  create_tree(true);
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor directory = open_file(local_ / "a/b", O_PATH);
              rename(remote_ / "a/b", remote_ / "moved");
              run_poolfs_checked({"pin", remote_ / "moved"});
              struct stat status {};
              check_call(fstat(directory.get(), &status), "fstat");
              return get_call_errno(fstatat(directory.get(), "../moved", &status, 0));
            }),
            0);
}

TEST_P(RepeatedCallTest, OldSizeDoesNotUndoALocalWrite) {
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

TEST_P(RepeatedCallTest, OldMissDoesNotRemoveALocalDirectory) {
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

POOLFS_INSTANTIATE_MOUNT_TEST_ON(RepeatedCallTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
