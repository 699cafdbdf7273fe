// The order in which waiters get a lock, and what waiting costs.
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <csignal>
#include <list>
#include <thread>

#include "fuse/fixtures.h"
#include "support/lock_queue_entries.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kStackSize = size_t{8} << 20;

void set_default_stack_size(size_t size) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size);
  pthread_setattr_default_np(&attributes);
}

// While it exists, this process cannot create a thread, because no stack can be mapped.
struct ThreadCreationFailure {
  ThreadCreationFailure() {
    set_default_stack_size(size_t{1} << 60);
    EXPECT_THROW(std::jthread([] {}), std::system_error);
  }
  ThreadCreationFailure(const ThreadCreationFailure&) = delete;
  ThreadCreationFailure& operator=(const ThreadCreationFailure&) = delete;
  ~ThreadCreationFailure() { set_default_stack_size(kStackSize); }
};

// Takes a lock through a new descriptor, and appends `name` to the file while it has the lock.
void append_under_lock(const Path& path, char name, LockKind kind = LockKind::kFlock,
                       short type = F_WRLCK) {
  const FileDescriptor file = open_file(path, O_RDWR | O_APPEND);
  set_lock(file, kind, type);
  write_all(file, {&name, 1});
}

// Returns once `thread_count` threads of a new process run `body` and wait in flock().
std::unique_ptr<ForkedProcess> start_waiting_threads(int thread_count,
                                                     const std::function<void(int)>& body) {
  const TemporaryDirectory directory;
  const Path ready_path = directory.get_path() / "ready";
  auto process = std::make_unique<ForkedProcess>([&] {
    set_default_stack_size(kStackSize);
    std::list<std::jthread> threads;
    for (int index = 0; index < thread_count; ++index) {
      std::atomic<pid_t> thread_id = 0;
      threads.emplace_back([&, index] {
        thread_id = gettid();
        body(index);
      });
      while (!is_in_system_call(thread_id, SYS_flock)) std::this_thread::sleep_for(100us);
    }
    write_file(ready_path, "");
    return 0;
  });
  EXPECT_TRUE(wait_until([&] { return exists(ready_path); }));
  return process;
}

// Returns once a new process holds an exclusive flock lock on each of `paths`.
std::unique_ptr<ForkedProcess> start_holder(const std::vector<Path>& paths) {
  auto holder = std::make_unique<ForkedProcess>([&] {
    std::vector<FileDescriptor> files;
    for (const Path& path : paths) {
      if (try_flock(files.emplace_back(open_file(path, O_RDWR | O_CREAT)), LOCK_EX) != 0) return 1;
    }
    return static_cast<int>(syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0));
  });
  EXPECT_TRUE(wait_until([&] { return holder->is_in_system_call(SYS_ppoll); }));
  return holder;
}

class LockOrderTest : public TwoMountTest {
 protected:
  // No paused host expires.
  TestClusterOptions get_cluster_options() override { return {.extra_arguments = {"--lease=1h"}}; }

  // Returns once the pool has `entry_count` queue entries for the file.
  void wait_for_queue_entries(size_t entry_count) {
    EXPECT_TRUE(wait_until([&] {
      return count_lock_queue_entries(REQUIRE(open_pool(cluster_->get_pool_location())), inode_) ==
             entry_count;
    }));
  }

  void SetUp() override {
    TwoMountTest::SetUp();
    if (IsSkipped()) return;
    write_file(first_ / "lock", "");
    const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster_->get_pool_location()))));
    inode_ = REQUIRE(host->lookup_path({}, "lock")).inode;
  }

  InodeNumber inode_{};
};

TEST_P(LockOrderTest, HolderThatLocksAgainFollowsTheWaitersOfBothHosts) {
  for (const LockKind kind : kLockKinds) {
    SCOPED_TRACE(get_lock_name(kind));
    const FileDescriptor file = open_file(first_ / "lock", O_RDWR | O_TRUNC);
    set_lock(file, kind, F_WRLCK);
    std::list<ForkedProcess> waiters;
    for (const Path& mount : {second_, first_}) {
      waiters.emplace_back([&] {
        append_under_lock(mount / "lock", mount == first_ ? '1' : '2', kind);
        return 0;
      });
      wait_for_queue_entries(waiters.size());
    }
    set_lock(file, kind, F_UNLCK);
    set_lock(file, kind, F_WRLCK);
    EXPECT_EQ(read_range(file, 0, 10), "21");
  }
}

TEST_P(LockOrderTest, HostsAlternateAndEachKeepsTheOrderOfItsWaiters) {
  auto holder = start_holder({first_ / "lock"});
  std::vector<std::unique_ptr<ForkedProcess>> processes;
  for (const Path& mount : {first_, second_}) {
    processes.push_back(start_waiting_threads(
        1, [&](int) { append_under_lock(mount / "lock", mount == first_ ? 'A' : 'B'); }));
    wait_for_queue_entries(mount == first_ ? 1 : 2);
    processes.push_back(start_waiting_threads(
        4, [&](int) { append_under_lock(mount / "lock", mount == first_ ? 'a' : 'b'); }));
  }
  holder.reset();
  for (const auto& process : processes) EXPECT_EQ(process->wait_for_exit(), 0);
  EXPECT_EQ(read_file(first_ / "lock"), "ABabababab");
}

TEST_P(LockOrderTest, PausedOrKilledWaiterBlocksNobody) {
  const FileDescriptor file = open_file(first_ / "lock", O_RDWR);
  for (const bool should_kill : {false, true}) {
    ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
    ForkedProcess waiter(
        [&] { return get_call_errno(flock(open_file(second_ / "lock", O_RDWR).get(), LOCK_EX)); });
    wait_for_queue_entries(1);
    should_kill ? cluster_->kill_host(1) : cluster_->pause_host(1);
    ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
    append_under_lock(first_ / "lock", 'a');
    if (!should_kill) cluster_->resume_host(1);
    EXPECT_EQ(waiter.wait_for_exit() == 0, !should_kill);
    wait_for_queue_entries(0);
  }
}

TEST_P(LockOrderTest, KilledProcessLeavesTheQueue) {
  const auto holder = start_holder({first_ / "lock"});
  auto waiters = start_waiting_threads(20, [&](int) { append_under_lock(second_ / "lock", 'a'); });
  wait_for_queue_entries(1);
  waiters.reset();
  wait_for_queue_entries(0);
}

TEST_P(LockOrderTest, TerminatedDaemonEndsItsWaits) {
  const auto holder = start_holder({first_ / "lock"});
  ForkedProcess waiter(
      [&] { return get_call_errno(flock(open_file(second_ / "lock", O_RDWR).get(), LOCK_EX)); });
  wait_for_queue_entries(1);
  kill(cluster_->get_host_pid(1), SIGTERM);
  EXPECT_THAT(waiter.wait_for_exit(), testing::AnyOf(ENOTCONN, ECONNABORTED));
  wait_for_queue_entries(0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(LockOrderTest);

class DirectoryLockOrderTest : public LockOrderTest {
 protected:
  TestClusterOptions get_cluster_options() override { return {.host_count = 4}; }
};

TEST_P(DirectoryLockOrderTest, HostsGetTheLockInTheOrderOfTheirArrival) {
  inode_ = kRootInode;
  FileDescriptor holder = open_file(first_, O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  std::list<ForkedProcess> waiters;
  for (const int host_index : {3, 1, 2}) {
    waiters.emplace_back([&] {
      const Path mount = cluster_->get_mount(host_index);
      const FileDescriptor directory = open_file(mount, O_RDONLY);
      set_lock(directory, LockKind::kFlock, F_WRLCK);
      write_all(open_file(mount / "lock", O_WRONLY | O_APPEND), std::to_string(host_index));
      return 0;
    });
    wait_for_queue_entries(waiters.size());
  }
  holder.reset();
  for (ForkedProcess& waiter : waiters) EXPECT_EQ(waiter.wait_for_exit(), 0);
  EXPECT_EQ(read_file(first_ / "lock"), "312");
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(DirectoryLockOrderTest, get_pool_transports());

class LockOutageTest : public LockOrderTest {
 protected:
  TestClusterOptions get_cluster_options() override {
    TestClusterOptions options = LockOrderTest::get_cluster_options();
    options.extra_arguments.emplace_back(kNoReconnectTimeout);
    return options;
  }
};

TEST_P(LockOutageTest, SignalEndsOneWaitAndTheOtherSurvivesTheOutage) {
  auto holder = start_holder({first_ / "lock"});
  ForkedProcess interrupted([&] {
    install_signal_handler();
    return get_call_errno(flock(open_file(second_ / "lock", O_RDWR).get(), LOCK_SH));
  });
  const auto survivor =
      start_waiting_threads(1, [&](int) { append_under_lock(second_ / "lock", 'a'); });
  wait_for_queue_entries(2);
  cluster_->kill_server();
  interrupted.send_signal(SIGUSR1);
  EXPECT_EQ(interrupted.wait_for_exit(), EINTR);
  cluster_->restart_server();
  holder.reset();
  EXPECT_EQ(survivor->wait_for_exit(), 0);
  wait_for_queue_entries(0);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(LockOutageTest, get_remote_transports());

class LockCostTest : public ObservedMountTest {
 protected:
  static constexpr int kWaiterCount = 100;

  static ptrdiff_t count_threads() {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  }
};

TEST_P(LockCostTest, WaitersNeedNeitherAThreadNorAPollEach) {
  start_hosts();
  std::vector<Path> paths(kWaiterCount / 2);
  for (size_t index = 0; index < paths.size(); ++index)
    paths[index] = remote_ / std::to_string(index);
  auto holder = start_holder(paths);
  const ptrdiff_t initial_thread_count = count_threads();
  // Half of the waiters share one file, and the others have one each.
  const auto waiters = start_waiting_threads(kWaiterCount, [&](int index) {
    append_under_lock(local_ / std::to_string(index % 2 == 0 ? index / 2 : 0), 'a');
  });
  EXPECT_TRUE(wait_until([&] { return count_threads() <= initial_thread_count + 20; }))
      << count_threads() - initial_thread_count << " new threads";
  // In this time the mount refreshes each of the 50 open files twice, and polls 40 times for locks.
  // With its maintenance that takes about 190 batches. One poll for each file would take 2,000.
  EXPECT_TRUE(wait_until([&] {
    const uint64_t initial_count = observed_->get_counter(Counter::kBatches);
    std::this_thread::sleep_for(40 * kMaxLockPollInterval);
    return observed_->get_counter(Counter::kBatches) - initial_count <= 400;
  }));
  holder.reset();
  EXPECT_EQ(waiters->wait_for_exit(), 0);
  EXPECT_EQ(get_status(paths.front()).st_size, kWaiterCount / 2 + 1);
}

TEST_P(LockCostTest, WaitersAreServedWithoutNewThreads) {
  start_hosts();
  auto holder = start_holder({local_ / "lock"});
  const ThreadCreationFailure failure;
  const auto waiters =
      start_waiting_threads(kWaiterCount, [&](int) { append_under_lock(local_ / "lock", 'a'); });
  // The first waiter's reply then needs further requests, which give the kernel the new size.
  write_file(remote_ / "lock", "b");
  holder.reset();
  EXPECT_EQ(waiters->wait_for_exit(), 0);
  EXPECT_EQ(read_file(remote_ / "lock"), "b" + std::string(kWaiterCount, 'a'));
}

// Each flock() finds a new size, and so waits for requests of the daemon to its own mount.
TEST_P(LockCostTest, RequestsThatOccupyEveryThreadDoNotDeadlock) {
  constexpr int kCallerCount = 2 * fuse::kReservedThreadCount;
  start_hosts();
  observed_->set_hook(FUSE_SETLK, "", [] { std::this_thread::sleep_for(100ms); });
  write_file(remote_ / "lock", "");
  const ThreadCreationFailure failure;
  EXPECT_EQ(run_in_process([&] {
              set_default_stack_size(kStackSize);
              bind_to_current_cpu();
              std::vector<FileDescriptor> files(kCallerCount);
              for (FileDescriptor& file : files) file = open_file(local_ / "lock", O_RDONLY);
              write_file(remote_ / "lock", "content");
              std::list<std::jthread> threads;
              for (const FileDescriptor& file : files)
                threads.emplace_back([&] { try_flock(file, LOCK_SH); });
              threads.clear();
              return try_flock(files.front(), LOCK_SH);
            }),
            0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(LockCostTest);

}  // namespace
}  // namespace poolfs::test
