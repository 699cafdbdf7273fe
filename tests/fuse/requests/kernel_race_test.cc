// Each test puts another host's operation between two requests of one system call.
#include <sys/uio.h>

#include <future>

#include "fs/mount_support.h"
#include "fuse/fixtures.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

File create_remote_file(FileSystem& host, const std::string& name, mode_t mode) {
  File file = REQUIRE(host.open_at({}, kRootInode, name, O_WRONLY | O_CREAT, mode));
  REQUIRE(file.write({}, 0, std::as_bytes(std::span(std::string_view("remote")))));
  return file;
}

class KernelRaceTest : public ObservedMountTest {
 protected:
  void SetUp() override {
    ObservedMountTest::SetUp();
    if (!IsSkipped()) start_hosts();
  }

  void run_before_first(uint32_t opcode, const std::string& name,
                        const std::function<void()>& action) {
    observed_->set_hook(opcode, name, [this, action] {
      observed_->set_hook(0, "", nullptr);
      action();
    });
  }

  // FUSE_RENAME replaces the directory `name` by "source".
  int remove_directory_by(uint32_t opcode, const std::string& name) const {
    const Path path = local_ / name;
    return get_call_errno(opcode == FUSE_RMDIR
                              ? rmdir(path.c_str())
                              : std::rename((local_ / "source").c_str(), path.c_str()));
  }

  // Opens "file", which the other host creates after the kernel has found no such name.
  int open_after_remote_create(int flags) {
    run_before_first(FUSE_CREATE, "", [this] { write_file(remote_ / "file", "remote"); });
    return run_in_process([&] { return try_open(local_ / "file", O_WRONLY | O_CREAT | flags); });
  }

  // Opens "file" with O_TRUNC. Another host creates it and marks it as running after the kernel has
  // found no such name. With `should_exit`, the mark ends when the CREATE first waits.
  int truncate_after_remote_start(bool should_exit) {
    using enum ObservedMount::HookTime;
    const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(pool_location_))));
    std::optional<File> program;
    const auto start_program = [&] {
      program = create_remote_file(*host, "file", 0755);
      REQUIRE(MountSupport::mark_running(*program, {}));
      observed_->set_hook(
          FUSE_CREATE, "",
          [&] {
            if (should_exit) program.reset();
          },
          kBeforeWait);
    };
    observed_->set_hook(FUSE_LOOKUP, "file", start_program, kBeforeReply);
    const int error =
        run_in_process([&] { return try_open(local_ / "file", O_WRONLY | O_CREAT | O_TRUNC); });
    observed_->set_hook(0, "", nullptr);
    EXPECT_EQ(observed_->take_request_counts()["create"], 1);
    return error;
  }

  // Calls `change` with a descriptor of a file that another host makes executable and marks as
  // running after the open. The mark ends when a request with `opcode` first waits.
  int change_after_remote_exit(uint32_t opcode, const std::function<int(int)>& change) {
    using enum ObservedMount::HookTime;
    const std::string name = std::to_string(opcode);
    const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(pool_location_))));
    // Not through `remote_`, which would count as a writer until its asynchronous RELEASE.
    create_remote_file(*host, name, 0644);
    std::optional<File> program = REQUIRE(host->open_at({}, kRootInode, name, O_RDONLY));
    const auto start_program = [&] {
      EXPECT_EQ(chmod((remote_ / name).c_str(), 0755), 0);
      REQUIRE(MountSupport::mark_running(*program, {}));
      observed_->set_hook(
          opcode, "", [&] { program.reset(); }, kBeforeWait);
    };
    observed_->set_hook(FUSE_OPEN, "", start_program, kBeforeReply);
    const int error =
        run_in_process([&] { return change(open_file(local_ / name, O_WRONLY).get()); });
    observed_->set_hook(0, "", nullptr);
    return error;
  }

  // Before every request with `opcode`, the other host replaces "file" and frees the old inode.
  // `call` must succeed nevertheless.
  int count_stale_replies(uint32_t opcode, const std::function<int()>& call) {
    const auto replace_file = [this] {
      mknod((remote_ / "new").c_str(), S_IFREG | 0644, 0);
      rename(remote_ / "new", remote_ / "file");
      reclaim_orphans(remote_);
    };
    replace_file();
    observed_->set_hook(opcode, "", replace_file);
    const int previous_count = observed_->get_stale_reply_count();
    EXPECT_EQ(run_in_process(call), 0);
    return observed_->get_stale_reply_count() - previous_count;
  }
};

TEST_P(KernelRaceTest, RenameThatLosesBetweenItsLookupsFails) {
  write_file(remote_ / "x", "content");
  run_before_first(FUSE_LOOKUP, "y", [this] { rename(remote_ / "x", remote_ / "y"); });
  EXPECT_EQ(run_in_process([&] {
              return get_call_errno(std::rename((local_ / "x").c_str(), (local_ / "y").c_str()));
            }),
            ENOENT);
  EXPECT_EQ(read_file(remote_ / "y"), "content");
}

TEST_P(KernelRaceTest, ExclusiveRenameThatLosesBetweenItsLookupsFindsNoSource) {
  const auto rename_exclusively = [&] {
    return get_call_errno(renameat2(AT_FDCWD, (local_ / "x").c_str(), AT_FDCWD,
                                    (local_ / "y").c_str(), RENAME_NOREPLACE));
  };
  write_file(remote_ / "x", "content");
  run_before_first(FUSE_LOOKUP, "y", [this] { rename(remote_ / "x", remote_ / "y"); });
  EXPECT_EQ(run_in_process(rename_exclusively), ENOENT);
  create_hard_link(remote_ / "y", remote_ / "x");
  EXPECT_EQ(run_in_process(rename_exclusively), EEXIST);
}

TEST_P(KernelRaceTest, ExclusiveRenameWithEqualNamesThatLosesFindsNoSource) {
  for (const char* parent : {"queued", "claimed"}) create_directory(remote_ / parent);
  write_file(remote_ / "queued/file", "content");
  create_directory(remote_ / "queued/directory");
  for (const std::string name : {"file", "directory"}) {
    const Path source = "queued/" + name;
    const Path target = "claimed/" + name;
    // The first LOOKUP is that of the source.
    run_before_first(FUSE_LOOKUP, name, [&] {
      run_before_first(FUSE_LOOKUP, name, [&] { rename(remote_ / source, remote_ / target); });
    });
    const auto rename_exclusively = [&] {
      return get_call_errno(renameat2(AT_FDCWD, (local_ / source).c_str(), AT_FDCWD,
                                      (local_ / target).c_str(), RENAME_NOREPLACE));
    };
    EXPECT_EQ(run_in_process(rename_exclusively), ENOENT) << name;
  }
}

// The source's LOOKUP finds the inode of the thread's previous one, as that of a lost race does.
TEST_P(KernelRaceTest, ExclusiveRenameOfAFileThatWasSeenUnderAnotherNameSucceeds) {
  create_directory(remote_ / "x");
  const auto rename_exclusively = [&] {
    current_path(local_);
    if (const int error = try_open("x", O_PATH)) return error;
    rename(remote_ / "x", remote_ / "y");
    return get_call_errno(renameat2(AT_FDCWD, "y", AT_FDCWD, "z", RENAME_NOREPLACE));
  };
  EXPECT_EQ(run_in_process(rename_exclusively), 0);
  EXPECT_TRUE(is_directory(remote_ / "z"));
}

TEST_P(KernelRaceTest, CreateThatLosesOpensTheExistingFile) {
  EXPECT_EQ(open_after_remote_create(0), 0);
  EXPECT_EQ(read_file(remote_ / "file"), "remote");
}

TEST_P(KernelRaceTest, CreateThatLosesAppliesTruncation) {
  EXPECT_EQ(open_after_remote_create(O_TRUNC), 0);
  EXPECT_EQ(read_file(remote_ / "file"), "");
}

TEST_P(KernelRaceTest, CreateThatLosesDoesNotTruncateARunningProgram) {
  EXPECT_EQ(truncate_after_remote_start(false), ETXTBSY);
  EXPECT_EQ(read_file(remote_ / "file"), "remote");
}

TEST_P(KernelRaceTest, CreateThatLosesWaitsForTheReportOfAProgramsExit) {
  EXPECT_EQ(truncate_after_remote_start(true), 0);
  EXPECT_EQ(read_file(remote_ / "file"), "");
}

TEST_P(KernelRaceTest, EarlierDescriptorWaitsForTheReportOfAProgramsExit) {
  const auto write_byte = [](int file) { return write(file, "x", 1) == 1 ? 0 : errno; };
  const auto truncate_file = [](int file) { return get_call_errno(ftruncate(file, 1)); };
  const auto extend_file = [](int file) { return get_call_errno(fallocate(file, 0, 0, 100)); };
  EXPECT_EQ(change_after_remote_exit(FUSE_WRITE, write_byte), 0);
  EXPECT_EQ(change_after_remote_exit(FUSE_SETATTR, truncate_file), 0);
  EXPECT_EQ(change_after_remote_exit(FUSE_FALLOCATE, extend_file), 0);
}

TEST_P(KernelRaceTest, ExclusiveCreateThatLosesFails) {
  EXPECT_EQ(open_after_remote_create(O_EXCL | O_TRUNC), EEXIST);
  EXPECT_EQ(read_file(remote_ / "file"), "remote");
}

TEST_P(KernelRaceTest, CreateThatLosesToAnotherFileTypeBehavesAsIfItCameLater) {
  const auto create = [&](const char* name) {
    return run_in_process([&] { return try_open(local_ / name, O_WRONLY | O_CREAT | O_NONBLOCK); });
  };
  run_before_first(FUSE_CREATE, "", [this] { create_symlink("target", remote_ / "link"); });
  EXPECT_EQ(create("link"), 0);
  EXPECT_TRUE(is_regular_file(remote_ / "target"));
  run_before_first(FUSE_CREATE, "", [this] { create_directory(remote_ / "directory"); });
  EXPECT_EQ(create("directory"), EISDIR);
  run_before_first(FUSE_CREATE, "", [this] { mkfifo((remote_ / "fifo").c_str(), 0644); });
  EXPECT_EQ(create("fifo"), ENXIO);
}

TEST_P(KernelRaceTest, InodeFreedAfterItsLookupIsHeldForTheRetry) {
  const Path file = local_ / "file";
  const auto open_for_reading = [&] { return try_open(file, O_RDONLY); };
  const auto stat_file = [&] { return try_stat(file); };
  const auto set_times = [&] {
    return get_call_errno(utimensat(AT_FDCWD, file.c_str(), nullptr, 0));
  };
  EXPECT_EQ(count_stale_replies(FUSE_OPEN, open_for_reading), 1);
  EXPECT_EQ(count_stale_replies(FUSE_GETATTR, stat_file), 1);
  EXPECT_EQ(count_stale_replies(FUSE_OPEN, [&] { return try_open(file, O_RDWR); }), 1);
  EXPECT_EQ(count_stale_replies(FUSE_SETATTR, set_times), 1);
}

TEST_P(KernelRaceTest, AppendIgnoresTheKernelsStaleOffset) {
  write_file(remote_ / "log", "one ");
  run_before_first(FUSE_WRITE, "",
                   [this] { write_all(open_file(remote_ / "log", O_WRONLY | O_APPEND), "two "); });
  EXPECT_EQ(run_in_process([&] {
              write_all(open_file(local_ / "log", O_WRONLY | O_APPEND), "three");
              return 0;
            }),
            0);
  EXPECT_EQ(read_file(remote_ / "log"), "one two three");
}

TEST_P(KernelRaceTest, ObjectIsCompleteBeforeItsReleaseArrives) {
  bind_to_current_cpu();
  std::promise<void> checked;
  run_before_first(FUSE_RELEASE, "", [future = checked.get_future().share()] { future.wait(); });
  EXPECT_EQ(run_in_process([&] {
              publish_file(local_ / "object", "content");
              return 0;
            }),
            0);
  EXPECT_EQ(read_file(remote_ / "object"), "content");
  checked.set_value();
}

// The kernel still has outer/inner, held by a descriptor, when it meets inner/outer.
TEST_P(KernelRaceTest, DirectoriesInvertedByAnotherHostResolve) {
  create_directories(remote_ / "outer/inner");
  write_file(remote_ / "outer/file", "content");
  run_before_first(FUSE_LOOKUP, "outer_moved", [this] {
    rename(remote_ / "outer/inner", remote_ / "inner");
    rename(remote_ / "outer", remote_ / "inner/outer_moved");
  });
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor inner = open_file(local_ / "outer/inner", O_RDONLY);
              if (faccessat(inner.get(), "outer_moved/file", R_OK, 0) != 0) return errno;
              return try_stat(local_ / "inner/outer_moved/file");
            }),
            0);
}

// The kernel believes that it removed the directory which the other host has only moved aside.
TEST_P(KernelRaceTest, DirectoryThatEscapedARemovalIsUsableUnderItsOldName) {
  create_directory(remote_ / "directory");
  run_before_first(FUSE_RMDIR, "", [this] {
    rename(remote_ / "directory", remote_ / "aside");
    create_directory(remote_ / "directory");
  });
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor held = open_file(local_ / "directory", O_RDONLY);
              if (rmdir((local_ / "directory").c_str()) != 0) return errno;
              rename(remote_ / "aside", remote_ / "directory");
              return try_open(local_ / "directory/file", O_WRONLY | O_CREAT);
            }),
            0);
}

// The kernel would mark the moved directory as removed, and list nothing in it.
TEST_P(KernelRaceTest, RemovalThatLosesTwiceToAMoveFails) {
  for (const uint32_t opcode : {FUSE_RMDIR, FUSE_RENAME}) {
    const std::string name = std::to_string(opcode);
    create_directory(remote_ / name);
    create_directory(remote_ / "source");
    std::atomic<int> move_count = 0;
    observed_->set_hook(opcode, "", [&] {
      rename(remote_ / name, remote_ / fmt::format("{}.{}", name, ++move_count));
      create_directory(remote_ / name);
    });
    EXPECT_EQ(run_in_process([&] { return remove_directory_by(opcode, name); }), ESTALE);
    observed_->set_hook(0, "", nullptr);
    EXPECT_EQ(move_count, 2);
    EXPECT_TRUE(is_directory(remote_ / "source"));
  }
}

// The kernel refuses to move the source's entry under the lock of this rename.
TEST_P(KernelRaceTest, RenameOfAMovedDirectoryKeepsItsRepetitionForALostRace) {
  for (const char* name : {"old/source", "jobs/target"}) create_directories(remote_ / name);
  run_before_first(FUSE_RENAME, "", [&] { rename(remote_ / "jobs/target", remote_ / "aside"); });
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor source = open_file(local_ / "old/source", O_PATH);
              rename(remote_ / "old/source", remote_ / "source");
              return remove_directory_by(FUSE_RENAME, "jobs/target");
            }),
            0);
  EXPECT_EQ(observed_->get_stale_reply_count(), 1);
}

TEST_P(KernelRaceTest, RenameOntoAnotherDirectoryWithEntriesNeedsNoRepetition) {
  for (const char* name : {"source", "target"}) create_directory(remote_ / name);
  run_before_first(FUSE_RENAME, "", [&] {
    rename(remote_ / "target", remote_ / "aside");
    create_directories(remote_ / "target/entry");
  });
  EXPECT_EQ(run_in_process([&] { return remove_directory_by(FUSE_RENAME, "target"); }), ENOTEMPTY);
  EXPECT_EQ(observed_->get_stale_reply_count(), 0);
}

TEST_P(KernelRaceTest, RemovalThatLosesToAnotherRemovalNeedsNoRepetition) {
  for (const uint32_t opcode : {FUSE_RMDIR, FUSE_RENAME}) {
    const std::string name = std::to_string(opcode);
    create_directory(remote_ / name);
    create_directory(remote_ / "source");
    observed_->set_hook(opcode, "", [&] {
      remove(remote_ / name);
      create_directory(remote_ / name);
    });
    EXPECT_EQ(run_in_process([&] { return remove_directory_by(opcode, name); }), 0);
    observed_->set_hook(0, "", nullptr);
    EXPECT_FALSE(exists(remote_ / (opcode == FUSE_RMDIR ? name : "source")));
  }
  EXPECT_EQ(observed_->get_stale_reply_count(), 0);
}

// The kernel repeats no fstat(), so the thread's next call must not get the alias of a repetition.
TEST_P(KernelRaceTest, WorkingDirectoryFollowsARemoteMoveAfterAStaleDescriptor) {
  for (const char* name : {"removed", "job", "archive"}) create_directory(remote_ / name);
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor removed = open_file(local_ / "removed", O_PATH);
              current_path(local_ / "job");
              remove(remote_ / "removed");
              reclaim_orphans(remote_);
              struct stat status {};
              if (get_call_errno(fstat(removed.get(), &status)) != ESTALE) return EALREADY;
              rename(remote_ / "job", remote_ / "archive/job");
              if (const int error = try_open(local_ / "archive/job", O_PATH)) return error;
              return std::filesystem::current_path() == local_ / "archive/job" ? 0 : ENOENT;
            }),
            0);
}

TEST_P(KernelRaceTest, WorkingDirectoryFollowsALocalRename) {
  create_directories(remote_ / "old/child");
  EXPECT_EQ(run_in_process([&] {
              current_path(local_ / "old/child");
              rename(local_ / "old", local_ / "new");
              get_status(local_ / "new/child");
              return std::filesystem::current_path() == local_ / "new/child" ? 0 : 1;
            }),
            0);
}

// A test for a lock can wait for a RELEASE.
TEST_P(KernelRaceTest, OtherRequestsAreServedDuringATestForALock) {
  write_file(remote_ / "file", "");
  bind_to_current_cpu();
  run_before_first(FUSE_GETLK, "", [this] {
    EXPECT_EQ(run_in_process([&] { return try_stat(local_ / "file"); }), 0);
  });
  EXPECT_EQ(run_in_process([&] {
              return set_record_lock(open_file(local_ / "file", O_RDWR), F_GETLK, F_WRLCK);
            }),
            0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(KernelRaceTest);

// The hook needs a second thread during a LOOKUP, which only a remote host has.
using OverlappingLookupTest = KernelRaceTest;

TEST_P(OverlappingLookupTest, AppendFollowsASizeThatTheKernelHasDropped) {
  write_file(remote_ / "log", "first,");
  ASSERT_EQ(run_in_process([&] { return try_stat(local_ / "log"); }), 0);
  run_before_first(FUSE_LOOKUP, "log", [this] {
    EXPECT_EQ(run_in_process([&] { return try_stat(local_ / "log"); }), 0);
    write_all(open_file(remote_ / "log", O_WRONLY | O_APPEND), "second,");
  });
  EXPECT_EQ(run_in_process([&] {
              std::string record = "third";
              const iovec part{record.data(), record.size()};
              return get_call_errno(
                  pwritev2(open_file(local_ / "log", O_WRONLY).get(), &part, 1, 0, RWF_APPEND));
            }),
            0);
  EXPECT_EQ(read_file(remote_ / "log"), "first,second,third");
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(OverlappingLookupTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
