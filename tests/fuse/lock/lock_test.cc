#include <sys/file.h>
#include <sys/syscall.h>

#include <csignal>
#include <list>
#include <thread>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class LockTest : public TwoMountTest {
 protected:
  FileDescriptor open_lock_file(const Path& mount, int access_mode = O_RDWR) {
    return open_file(mount / "lock", access_mode | O_CREAT);
  }

  // Returns once the process waits in flock() on the second host. It exits with 0 or the errno.
  std::unique_ptr<ForkedProcess> start_waiter() {
    auto waiter = std::make_unique<ForkedProcess>([&] {
      install_signal_handler();
      return get_call_errno(flock(open_lock_file(second_).get(), LOCK_EX));
    });
    EXPECT_TRUE(wait_until([&] { return waiter->is_in_system_call(SYS_flock); }));
    return waiter;
  }

  // Returns once the process holds a flock lock and an fcntl lock on the first host.
  std::unique_ptr<ForkedProcess> start_holder() {
    auto holder = std::make_unique<ForkedProcess>([&] {
      const FileDescriptor file = open_lock_file(first_);
      if (try_flock(file, LOCK_EX) != 0 || set_record_lock(file, F_SETLK, F_WRLCK) != 0) return 1;
      return static_cast<int>(syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0));
    });
    EXPECT_TRUE(wait_until([&] { return holder->is_in_system_call(SYS_ppoll); }));
    return holder;
  }
};

TEST_P(LockTest, FlockExcludesAcrossHostsAndDescriptors) {
  FileDescriptor first = open_lock_file(first_, O_RDONLY);
  const FileDescriptor second = open_lock_file(second_, O_RDONLY);
  EXPECT_EQ(try_flock(first, LOCK_SH), 0);
  EXPECT_EQ(try_flock(second, LOCK_SH), 0);
  EXPECT_EQ(try_flock(second, LOCK_UN), 0);
  EXPECT_EQ(try_flock(first, LOCK_EX), 0);
  EXPECT_EQ(try_flock(second, LOCK_SH), EWOULDBLOCK);
  EXPECT_EQ(try_flock(open_lock_file(first_), LOCK_SH), EWOULDBLOCK);
  EXPECT_EQ(set_record_lock(open_lock_file(second_), F_SETLK, F_WRLCK), 0);
  first.reset();
  EXPECT_EQ(flock(second.get(), LOCK_EX), 0);
}

// For the daemon, a close of a duplicate looks like a last close whose thread is descheduled.
TEST_P(LockTest, LockOfAClosingHandleIsRefusedOnlyAfterTheWholeWait) {
  const FileDescriptor holder = open_lock_file(first_);
  const FileDescriptor contender = open_lock_file(second_);
  ASSERT_EQ(try_flock(holder, LOCK_EX), 0);
  const auto start_time = std::chrono::steady_clock::now();
  close(fcntl(holder.get(), F_DUPFD_CLOEXEC, 0));
  EXPECT_EQ(try_flock(contender, LOCK_EX), EWOULDBLOCK);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, std::chrono::seconds(2));
}

TEST_P(LockTest, RecordLocksCoverRanges) {
  const FileDescriptor first = open_lock_file(first_);
  const FileDescriptor second = open_lock_file(second_);
  ASSERT_EQ(set_record_lock(first, F_SETLK, F_WRLCK, 10, 20), 0);
  EXPECT_EQ(set_record_lock(second, F_SETLK, F_WRLCK, 0, 10), 0);
  EXPECT_EQ(set_record_lock(second, F_SETLK, F_RDLCK, 29, 1), EAGAIN);
  ASSERT_EQ(set_record_lock(first, F_SETLK, F_UNLCK, 25, 5), 0);
  EXPECT_EQ(set_record_lock(second, F_SETLK, F_RDLCK, 29, 1), 0);

  struct flock query {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = 0, .l_len = 0, .l_pid = 0
  };
  ASSERT_EQ(fcntl(second.get(), F_GETLK, &query), 0);
  EXPECT_EQ(std::tuple(query.l_type, query.l_start, query.l_len), std::tuple(F_WRLCK, 10, 15));
}

TEST_P(LockTest, ClosingAnyDescriptorReleasesRecordLocks) {
  const FileDescriptor first = open_lock_file(first_);
  const FileDescriptor second = open_lock_file(second_);
  for (const int access_mode : {O_RDWR, O_WRONLY, O_RDONLY}) {
    ASSERT_EQ(set_record_lock(first, F_SETLK, F_WRLCK), 0);
    EXPECT_EQ(run_in_process([&] { return try_open(first_ / "lock", O_RDWR); }), 0);
    EXPECT_EQ(set_record_lock(second, F_SETLK, F_WRLCK), EAGAIN);
    open_lock_file(first_, access_mode).reset();
    EXPECT_EQ(set_record_lock(second, F_SETLK, F_WRLCK), 0);
    EXPECT_EQ(set_record_lock(second, F_SETLK, F_UNLCK), 0);
  }
}

TEST_P(LockTest, FirstCloseReleasesRecordLocksInEveryAccessMode) {
  // All are open before the first lock exists.
  const FileDescriptor created = open_lock_file(first_, O_WRONLY | O_EXCL);
  const FileDescriptor reader = open_lock_file(first_, O_RDONLY);
  const FileDescriptor second = open_lock_file(second_);
  for (const FileDescriptor* locked : {&created, &reader}) {
    for (const FileDescriptor* closed : {&created, &reader}) {
      ASSERT_EQ(set_record_lock(*locked, F_SETLK, locked == &reader ? F_RDLCK : F_WRLCK), 0);
      close(dup(closed->get()));
      EXPECT_EQ(set_record_lock(second, F_SETLK, F_WRLCK), 0);
      EXPECT_EQ(set_record_lock(second, F_SETLK, F_UNLCK), 0);
    }
  }
}

TEST_P(LockTest, OpenFileDescriptionLockLastsUntilTheLastClose) {
  FileDescriptor first = open_lock_file(first_);
  const FileDescriptor second = open_lock_file(second_);
  ASSERT_EQ(set_record_lock(first, F_OFD_SETLK, F_WRLCK), 0);
  close(dup(first.get()));
  EXPECT_EQ(set_record_lock(second, F_SETLK, F_WRLCK), EAGAIN);
  first.reset();
  EXPECT_EQ(set_record_lock(second, F_SETLKW, F_WRLCK), 0);
}

TEST_P(LockTest, ExitOfTheHolderWakesAWaiter) {
  auto holder = start_holder();
  const auto waiter = start_waiter();
  holder.reset();
  EXPECT_EQ(set_record_lock(open_lock_file(second_), F_SETLK, F_WRLCK), 0);
  EXPECT_EQ(waiter->wait_for_exit(), 0);
}

TEST_P(LockTest, DeathOfTheHoldersHostWakesAWaiter) {
  const auto holder = start_holder();
  const auto waiter = start_waiter();
  cluster_->kill_host(0);
  EXPECT_EQ(waiter->wait_for_exit(), 0);
  EXPECT_EQ(set_record_lock(open_lock_file(second_), F_SETLKW, F_WRLCK), 0);
}

TEST_P(LockTest, SignalsEndAWait) {
  const auto holder = start_holder();
  for (const auto& [signal_number, expected] :
       {std::pair{SIGUSR1, EINTR}, {SIGKILL, 128 + SIGKILL}}) {
    const auto waiter = start_waiter();
    waiter->send_signal(signal_number);
    EXPECT_EQ(waiter->wait_for_exit(), expected);
  }
}

TEST_P(LockTest, SignalBeforeTheDaemonReceivesTheRequestEndsTheWait) {
  const auto holder = start_holder();
  ForkedProcess waiter([&] {
    install_signal_handler();
    const FileDescriptor file = open_lock_file(second_);
    cluster_->pause_host(1);
    return get_call_errno(flock(file.get(), LOCK_EX));
  });
  EXPECT_TRUE(wait_until([&] { return waiter.is_in_system_call(SYS_flock); }));
  waiter.send_signal(SIGUSR1);
  EXPECT_TRUE(wait_until([&] { return waiter.is_uninterruptible(); }));
  cluster_->resume_host(1);
  EXPECT_EQ(waiter.wait_for_exit(), EINTR);
}

// The requests pile up on one CPU while the daemon is paused, with the unlock behind them all.
TEST_P(LockTest, BurstOfWaitersDoesNotDelayTheUnlock) {
  constexpr int kWaiterCount = 100;
  bind_to_current_cpu();
  std::vector<FileDescriptor> files;
  for (int index = 0; index <= kWaiterCount; ++index) files.push_back(open_lock_file(first_));
  ASSERT_EQ(try_flock(files.back(), LOCK_EX), 0);

  cluster_->pause_host(0);
  std::atomic<int> success_count = 0;
  std::list<std::jthread> threads;
  for (const FileDescriptor& file : files) {
    std::atomic<pid_t> thread_id = 0;
    threads.emplace_back([&] {
      const int operation = &file == &files.back() ? LOCK_UN : LOCK_SH;
      thread_id = gettid();
      if (flock(file.get(), operation) == 0) ++success_count;
    });
    EXPECT_TRUE(wait_until([&] { return is_in_system_call(thread_id, SYS_flock); }));
  }
  cluster_->resume_host(0);
  threads.clear();
  EXPECT_EQ(success_count, kWaiterCount + 1);
}

TEST_P(LockTest, RepeatedWaitsAddNoThreads) {
  const auto count_threads = [&] {
    const Path tasks = fmt::format("/proc/{}/task", cluster_->get_host_pid(0));
    return std::distance(std::filesystem::directory_iterator(tasks), {});
  };
  bind_to_current_cpu();
  const auto initial_count = count_threads();
  for (int round = 0; round < 500; ++round) {
    ASSERT_EQ(flock(open_lock_file(first_).get(), LOCK_SH), 0);
  }
  // One caller, up to 16 RELEASE requests in the background, and the spare threads.
  EXPECT_LE(count_threads(), initial_count + 24);
}

TEST_P(LockTest, ProtectedCounterLosesNoIncrement) {
  expect_no_lost_increment(50, [](const Path& mount) {
    FileDescriptor file = open_file(mount / "counter", O_RDWR);
    set_lock(file, LockKind::kRecord, F_WRLCK);
    return file;
  });
}

POOLFS_INSTANTIATE_MOUNT_TEST(LockTest);

}  // namespace
}  // namespace poolfs::test
