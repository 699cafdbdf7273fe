// A create or rename has the same result if the daemon answers its LOOKUPs without the pool.
#include <linux/landlock.h>
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

constexpr int kCreateFlags = O_WRONLY | O_CREAT | O_EXCL;
constexpr uid_t kUser = 1000;

class LookupShortcutTest : public ObservedMountTest {
 protected:
  // Runs `body` in a process with a private mount namespace. Its working directory is a pinned one
  // with `mode`, which the other host has at `other_`, and in which this host has created "tmp".
  void check_in_directory(const std::function<void()>& body, bool should_allow_other = false,
                          mode_t mode = 0755) {
    const TemporaryDirectory base;
    for (const char* name : {"cached", "uncached"})
      create_directory(base.get_path() / fmt::format("{}-sealed", name));
    start_hosts({"--base", base.get_path(), "--seal=cached-sealed", "--seal=uncached-sealed"},
                should_allow_other);
    other_ = remote_ / "cache";
    create_directory(other_);
    check_call(chmod(other_.c_str(), mode), "chmod");
    run_poolfs_checked({"pin", other_});
    EXPECT_EQ(run_in_process([&] {
                check_call(unshare(CLONE_NEWNS), "unshare");
                check_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
                current_path(local_ / "cache");
                write_file("tmp", "new");
                body();
                fflush(stdout);
                return HasFailure() ? 1 : 0;
              }),
              0);
  }

  // Forks, since the daemon presumes nothing for a thread that has just had an ESTALE.
  static int try_rename(const char* source, const char* target, unsigned flags = 0) {
    return run_in_process(
        [=] { return get_call_errno(renameat2(AT_FDCWD, source, AT_FDCWD, target, flags)); });
  }

  static void bind_mount(const Path& source, const Path& target) {
    check_call(mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr), "mount");
  }

  // Denies `access` outside `allowed_directory`. Returns false if the kernel lacks that right.
  static bool restrict_access(uint64_t access, const Path& allowed_directory) {
    const landlock_ruleset_attr rules{access | LANDLOCK_ACCESS_FS_REFER};
    const long ruleset = syscall(SYS_landlock_create_ruleset, &rules, sizeof(rules), 0);
    const auto allow_access = [&](uint64_t rights, const Path& path) {
      const FileDescriptor directory = open_file(path, O_PATH);
      const landlock_path_beneath_attr rule{rights, directory.get()};
      return syscall(SYS_landlock_add_rule, ruleset, LANDLOCK_RULE_PATH_BENEATH, &rule, 0) == 0;
    };
    return allow_access(LANDLOCK_ACCESS_FS_REFER, ".") && allow_access(access, allowed_directory) &&
           syscall(SYS_landlock_restrict_self, ruleset, 0) == 0;
  }

  static bool has_event(const Path& path, uint32_t mask, const std::function<void()>& action) {
    const FileDescriptor watcher(inotify_init1(IN_NONBLOCK));
    check_call(inotify_add_watch(watcher.get(), path.c_str(), mask), "inotify_add_watch");
    action();
    std::array<char, 1024> events{};
    return read(watcher.get(), events.data(), events.size()) > 0;
  }

  Path other_;
};

TEST_P(LookupShortcutTest, ExclusiveCreateFindsEveryFileType) {
  check_in_directory([&] {
    write_file(other_ / "file.tmp", "old");
    create_directory(other_ / "directory.tmp");
    create_symlink(Path("missing"), other_ / "link.tmp");
    check_call(mkfifo((other_ / "fifo.tmp").c_str(), 0644), "mkfifo");
    for (const char* name : {"file.tmp", "directory.tmp", "link.tmp", "fifo.tmp", "tmp"}) {
      EXPECT_EQ(try_open(name, kCreateFlags | O_TRUNC), EEXIST) << name;
    }
    EXPECT_EQ(try_open("directory.tmp/file.tmp", kCreateFlags), 0);
    EXPECT_EQ(read_file("file.tmp"), "old");
  });
}

TEST_P(LookupShortcutTest, ExclusiveCreateKeepsAMountOnItsName) {
  check_in_directory([&] {
    write_file(other_ / "covered.tmp", "old");
    bind_mount("tmp", "covered.tmp");
    EXPECT_EQ(try_open("covered.tmp", kCreateFlags), EEXIST);
    EXPECT_EQ(read_file("covered.tmp"), "new");
  });
}

TEST_P(LookupShortcutTest, ReadOnlyMountRefusesOnlyWhatWouldWrite) {
  check_in_directory([&] {
    write_file(other_ / "first.tmp", "old");
    write_file(other_ / "second.tmp", "old");
    const Path path = local_ / "cache";
    bind_mount(path, path);
    check_call(mount(nullptr, path.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr),
               "mount");
    EXPECT_EQ(try_open(path / "first.tmp", O_RDONLY | O_CREAT | O_EXCL), EEXIST);
    EXPECT_EQ(try_open(path / "second.tmp", O_RDONLY | O_CREAT), 0);
    EXPECT_EQ(try_open(path / "third.tmp", kCreateFlags), EROFS);
  });
}

TEST_P(LookupShortcutTest, ExistingNamePrecedesTheDirectoryPermission) {
  check_in_directory(
      [&] {
        write_file(other_ / "file.tmp", "old");
        setfsuid(kUser);
        EXPECT_EQ(try_open("file.tmp", kCreateFlags), EEXIST);
      },
      true);
}

TEST_P(LookupShortcutTest, ExistingNamePrecedesLandlock) {
  check_in_directory([&] {
    write_file(other_ / "file.tmp", "old");
    check_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
    ASSERT_TRUE(restrict_access(LANDLOCK_ACCESS_FS_MAKE_REG, other_));
    EXPECT_EQ(try_open("file.tmp", kCreateFlags), EEXIST);
  });
}

TEST_P(LookupShortcutTest, LandlockProtectsATargetInAnotherDirectory) {
  check_in_directory([&] {
    write_file(other_ / "target", "old");
    create_directory(other_ / "staging");
    write_file("staging/tmp", "new");
    ASSERT_TRUE(restrict_access(LANDLOCK_ACCESS_FS_REMOVE_FILE, "staging"));
    EXPECT_EQ(try_rename("staging/tmp", "target"), EACCES);
    EXPECT_EQ(try_rename("staging/tmp", "absent"), 0);
  });
}

TEST_P(LookupShortcutTest, RenameReplacesAnUnknownFileWithoutARepetition) {
  check_in_directory([&] {
    write_file(other_ / "target", "old");
    EXPECT_EQ(try_rename("tmp", "target"), 0);
    EXPECT_EQ(read_file(other_ / "target"), "new");
    EXPECT_EQ(try_stat("tmp"), ENOENT);
  });
  EXPECT_EQ(observed_->get_stale_reply_count(), 0);
}

TEST_P(LookupShortcutTest, RenameWithFlagsFindsItsTarget) {
  check_in_directory([&] {
    write_file("second.tmp", "new");
    write_file(other_ / "first", "old");
    write_file(other_ / "second", "old");
    EXPECT_EQ(try_rename("tmp", "first", RENAME_NOREPLACE), EEXIST);
    EXPECT_EQ(try_rename("second.tmp", "second", RENAME_EXCHANGE), 0);
    EXPECT_EQ(read_file("second.tmp"), "old");
  });
}

TEST_P(LookupShortcutTest, RemovedSourceGivesEnoentForEveryTarget) {
  check_in_directory([&] {
    create_directory(Path("cached"));
    create_directories(other_ / "uncached");
    create_directories(other_ / "cached/uncached");
    for (const char* target :
         {"absent", "absent/", "source", "./source", "cached", "uncached", "cached/uncached"}) {
      write_file("source", "new");
      remove(other_ / "source");
      EXPECT_EQ(try_rename("source", target), ENOENT) << target;
    }
  });
}

TEST_P(LookupShortcutTest, RemovedSourceGivesEnoentForASealedDirectory) {
  check_in_directory([&] {
    get_status("../cached-sealed");
    for (const char* target : {"../cached-sealed", "../uncached-sealed"}) {
      write_file("source", "new");
      remove(other_ / "source");
      EXPECT_EQ(try_rename("source", target), ENOENT) << target;
    }
  });
}

TEST_P(LookupShortcutTest, MountPointIsNotReplaced) {
  check_in_directory([&] {
    write_file(other_ / "covered", "old");
    write_file(other_ / "cover", "mounted");
    bind_mount("cover", "covered");
    EXPECT_EQ(try_rename("tmp", "covered"), EBUSY);
    EXPECT_EQ(read_file("covered"), "mounted");
  });
}

TEST_P(LookupShortcutTest, RenameThatAnotherHostHasDoneFailsAndKeepsTheTargetEntry) {
  check_in_directory([&] {
    rename(other_ / "tmp", other_ / "target");
    const FileDescriptor file = open_file("target", O_RDONLY);
    EXPECT_EQ(try_rename("tmp", "target"), ENOENT);
    write_file("tmp", "new");
    remove(other_ / "tmp");
    EXPECT_EQ(try_rename("tmp", "target"), ENOENT);
    EXPECT_EQ(read_symlink(Path("/proc/self/fd") / std::to_string(file.get())).filename(),
              "target");
  });
}

TEST_P(LookupShortcutTest, SourceThatHasBecomeADirectoryReplacesADirectory) {
  check_in_directory([&] {
    create_directory(Path("cached"));
    create_directories(other_ / "uncached");
    create_directories(other_ / "parent/child");
    for (const char* target : {"cached", "parent/child", "uncached"}) {
      write_file("source", "new");
      remove(other_ / "source");
      create_directories(other_ / "source/content");
      EXPECT_EQ(try_rename("source", target), 0) << target;
      EXPECT_TRUE(exists(other_ / target / "content")) << target;
    }
  });
}

TEST_P(LookupShortcutTest, FileDoesNotReplaceAnUnknownDirectory) {
  check_in_directory([&] {
    create_directory(other_ / "target");
    EXPECT_EQ(try_rename("tmp", "target"), EISDIR);
    EXPECT_TRUE(is_directory(Path("target")));
  });
}

TEST_P(LookupShortcutTest, RenameToASecondLinkMovesNothing) {
  check_in_directory([&] {
    create_hard_link(other_ / "tmp", other_ / "target");
    EXPECT_FALSE(has_event(".", IN_MOVE, [] { EXPECT_EQ(try_rename("tmp", "target"), 0); }));
    EXPECT_EQ(get_status("tmp").st_nlink, 2);
  });
}

TEST_P(LookupShortcutTest, ReplacedFileThatIsKnownByAnotherNameIsNotified) {
  check_in_directory([&] {
    write_file(other_ / "link", "old");
    create_hard_link(other_ / "link", other_ / "target");
    const FileDescriptor file = open_file("link", O_RDONLY);
    EXPECT_TRUE(has_event("link", IN_ATTRIB, [] { EXPECT_EQ(try_rename("tmp", "target"), 0); }));
    EXPECT_EQ(get_status(file).st_nlink, 1);
  });
}

TEST_P(LookupShortcutTest, NewOwnerRenamesInAStickyDirectory) {
  check_in_directory(
      [&] {
        check_call(chown((other_ / "tmp").c_str(), kUser, kUser), "chown");
        setfsuid(kUser);
        EXPECT_EQ(try_rename("tmp", "target"), 0);
      },
      true, 01777);
}

TEST_P(LookupShortcutTest, ConfirmedSourceKeepsItsCachedAttributes) {
  check_in_directory([&] {
    const FileDescriptor file = open_file("open.tmp", kCreateFlags, 0600);
    write_all(file, "content");
    EXPECT_EQ(try_rename("open.tmp", "target"), 0);
    struct statx status {};
    check_call(statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_ALL, &status),
               "statx");
    EXPECT_EQ(status.stx_size, 7);
    EXPECT_EQ(status.stx_mode, S_IFREG | 0600);
  });
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(LookupShortcutTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
