// Directories that another host moves or locks.
#include <sys/file.h>
#include <sys/syscall.h>

#include <list>
#include <thread>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

// The working directory of the test process is old/parent/work on the first host.
class DirectoryMoveTest : public TwoMountTest {
 protected:
  void SetUp() override {
    TwoMountTest::SetUp();
    if (IsSkipped()) return;
    create_directories(first_ / "old/parent/work");
    create_directory(first_ / "new");
    for (const char* directory : {"old", "old/parent", "new"}) {
      write_file(first_ / directory / "file", directory);
    }
    current_path(first_ / "old/parent/work");
  }

  void TearDown() override { current_path(initial_directory_); }

  static std::string get_working_directory() {
    std::error_code error;
    const Path path = std::filesystem::current_path(error);
    return error ? error.message() : path.native();
  }

  // Has the second host move the working directory and its ancestors. After each move, calls
  // `refresh` with the new path.
  void expect_moves_are_followed(const std::function<void(const Path&)>& refresh) {
    struct Move {
      const char* source;
      const char* target;
      const char* working_directory;
      const char* relative_path;
      const char* content;
    };
    for (const Move& move : std::initializer_list<Move>{
             {"old/parent/work", "old/parent/job", "old/parent/job", "../file", "old/parent"},
             {"old/parent", "new/parent", "new/parent/job", "../../file", "new"},
             {"new", "old/new", "old/new/parent/job", "../../../file", "old"},
             {"old/new/parent/job", "old/new/job", "old/new/job", "../file", "new"}}) {
      SCOPED_TRACE(fmt::format("{} to {}", move.source, move.target));
      rename(second_ / move.source, second_ / move.target);
      refresh(first_ / move.working_directory);
      ASSERT_EQ(get_working_directory(), first_ / move.working_directory);
      EXPECT_EQ(read_file(move.relative_path), move.content);
    }
  }

 private:
  Path initial_directory_ = std::filesystem::current_path();
};

TEST_P(DirectoryMoveTest, WorkingDirectoryIsCurrentAfterStat) {
  expect_moves_are_followed([](const Path&) { get_status("."); });
}

TEST_P(DirectoryMoveTest, WorkingDirectoryIsCurrentAfterOpen) {
  expect_moves_are_followed([](const Path&) { open_file(".", O_RDONLY); });
}

TEST_P(DirectoryMoveTest, WorkingDirectoryIsCurrentAfterALookupOfItsNewPath) {
  expect_moves_are_followed([](const Path& path) { get_status(path); });
}

TEST_P(DirectoryMoveTest, WorkingDirectoryBecomesCurrentWithoutAnyOtherCall) {
  expect_moves_are_followed([](const Path& path) {
    EXPECT_TRUE(wait_until([&] { return get_working_directory() == path; }));
  });
}

TEST_P(DirectoryMoveTest, WorkingDirectoryIsCurrentAfterALookupOfItsOldPathAndStat) {
  Path old_path = get_working_directory();
  expect_moves_are_followed([&](const Path& path) {
    EXPECT_EQ(try_stat(std::exchange(old_path, path)), ENOENT);
    get_status(".");
  });
}

TEST_P(DirectoryMoveTest, WorkingDirectoryIsNotTheOneThatTookItsName) {
  rename(second_ / "old/parent/work", second_ / "new/work");
  create_directory(second_ / "old/parent/work");
  EXPECT_NE(get_status(first_ / "old/parent/work").st_ino, get_status(".").st_ino);
  get_status(".");
  EXPECT_EQ(get_working_directory(), first_ / "new/work");
  EXPECT_EQ(read_file("../file"), "new");
}

TEST_P(DirectoryMoveTest, WorkingDirectoryBecomesTheParentOfItsFormerParent) {
  rename(second_ / "old/parent/work", second_ / "new/work");
  rename(second_ / "old", second_ / "new/work/old");
  EXPECT_EQ(read_file("old/parent/file"), "old/parent");
  get_status(".");
  EXPECT_EQ(get_working_directory(), first_ / "new/work");
  EXPECT_EQ(read_file("old/parent/../../../file"), "new");
}

TEST_P(DirectoryMoveTest, ParentOfAnOpenDirectoryIsCurrentAfterFstat) {
  current_path(first_);
  const FileDescriptor directory = open_file("old/parent/work", O_RDONLY);
  rename(second_ / "old/parent/work", second_ / "new/work");
  get_status(directory);
  const FileDescriptor file(openat(directory.get(), "../file", O_RDONLY | O_CLOEXEC));
  EXPECT_EQ(read_range(file, 0, 100), "new");
}

// An open with O_PATH ends with its LOOKUP, so the next call's requests equal those of one stat()
// or open() of the old path.
TEST_P(DirectoryMoveTest, ParentOfAPathDescriptorIsCurrentAfterItsFirstUse) {
  current_path(first_);
  for (const std::string name : {"fstat", "open"}) {
    create_directory(second_ / "old" / name);
    const FileDescriptor directory = open_file("old/" + name, O_PATH);
    rename(second_ / "old" / name, second_ / "new" / name);
    if (name == "fstat") {
      get_status(directory);
    } else {
      EXPECT_TRUE(FileDescriptor(openat(directory.get(), ".", O_RDONLY | O_CLOEXEC)).is_valid());
    }
    const FileDescriptor file(openat(directory.get(), "../file", O_RDONLY | O_CLOEXEC));
    EXPECT_EQ(read_range(file, 0, 100), "new") << name;
  }
}

TEST_P(DirectoryMoveTest, MovedDirectoryCanBeRenamedWhileOtherRenamesRun) {
  // A rename between directories holds the kernel's rename lock of the whole mount.
  for (const char* name : {"left", "right"}) create_directory(first_ / name);
  write_file(first_ / "left/file", "");
  const std::jthread renamer([&](const std::stop_token& stop_token) {
    for (Path source = first_ / "left/file", target = first_ / "right/file";
         !stop_token.stop_requested(); swap(source, target)) {
      ASSERT_EQ(get_call_errno(std::rename(source.c_str(), target.c_str())), 0);
    }
  });
  const Path home = first_ / "old/parent/work";
  const Path moved = first_ / "new/work";
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    rename(second_ / "old/parent/work", second_ / "new/work");
    if (round % 2 == 1) {
      ASSERT_EQ(try_stat(moved), 0);
    }
    ASSERT_EQ(get_call_errno(std::rename(moved.c_str(), home.c_str())), 0);
    get_status(".");
    ASSERT_EQ(get_working_directory(), home);
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(DirectoryMoveTest);

class DirectoryLockTest : public TwoMountTest {
 protected:
  void SetUp() override {
    TwoMountTest::SetUp();
    if (!IsSkipped()) create_directory(first_ / "directory");
  }

  static FileDescriptor open_directory(const Path& mount) {
    return open_file(mount / "directory", O_RDONLY);
  }
};

TEST_P(DirectoryLockTest, ExclusiveLockExcludesAnotherHost) {
  for (const char* name : {"directory", "."}) {
    SCOPED_TRACE(name);
    FileDescriptor holder = open_file(first_ / name, O_RDONLY);
    ASSERT_EQ(try_flock(holder, LOCK_EX), 0);
    EXPECT_EQ(try_flock(open_file(second_ / name, O_RDONLY), LOCK_EX), EWOULDBLOCK);
    EXPECT_EQ(try_flock(open_file(second_ / name, O_RDONLY), LOCK_SH), EWOULDBLOCK);
    EXPECT_EQ(try_flock(open_file(first_ / name, O_RDONLY), LOCK_SH), EWOULDBLOCK);
    holder.reset();
    EXPECT_EQ(flock(open_file(second_ / name, O_RDONLY).get(), LOCK_EX), 0);
  }
}

TEST_P(DirectoryLockTest, SharedLockExcludesAnExclusiveLockOfAnotherHost) {
  const FileDescriptor holder = open_directory(first_);
  ASSERT_EQ(try_flock(holder, LOCK_SH), 0);
  EXPECT_EQ(try_flock(open_directory(second_), LOCK_EX), EWOULDBLOCK);
}

TEST_P(DirectoryLockTest, HostsThatOpenedBeforeEitherLockedDoNotBothGetTheLock) {
  const FileDescriptor first = open_directory(first_);
  const FileDescriptor second = open_directory(second_);
  const int first_code = try_flock(first, LOCK_EX);
  const int second_code = try_flock(second, LOCK_EX);
  EXPECT_TRUE(first_code == EWOULDBLOCK || second_code == EWOULDBLOCK);
}

TEST_P(DirectoryLockTest, LockBlocksNoOtherUseOfTheDirectory) {
  const FileDescriptor holder = open_directory(first_);
  ASSERT_EQ(try_flock(holder, LOCK_EX), 0);
  write_file(second_ / "directory/file", "");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(second_ / "directory"), {}), 1);
}

TEST_P(DirectoryLockTest, DeathOfTheHoldersHostWakesAWaiter) {
  const FileDescriptor holder = open_directory(first_);
  ASSERT_EQ(try_flock(holder, LOCK_EX), 0);
  ForkedProcess waiter(
      [&] { return get_call_errno(flock(open_directory(second_).get(), LOCK_EX)); });
  EXPECT_TRUE(wait_until([&] { return waiter.is_in_system_call(SYS_flock); }));
  cluster_->kill_host(0);
  EXPECT_EQ(waiter.wait_for_exit(), 0);
}

TEST_P(DirectoryLockTest, ProtectedCounterLosesNoIncrement) {
  expect_no_lost_increment(20, [](const Path& mount) {
    FileDescriptor directory = open_directory(mount);
    set_lock(directory, LockKind::kFlock, F_WRLCK);
    return directory;
  });
}

POOLFS_INSTANTIATE_MOUNT_TEST(DirectoryLockTest);

}  // namespace
}  // namespace poolfs::test
