// The daemon waits for its own replies and holds descriptors in its own mount. Neither may keep it
// from ending.
#include <sys/file.h>
#include <sys/mount.h>

#include <csignal>
#include <fstream>
#include <list>

#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

constexpr int kRoundCount = 5;

class DaemonWaitTest : public TwoMountTest {
 protected:
  static std::string read_status(pid_t pid) {
    std::string status;
    std::getline(std::ifstream(fmt::format("/proc/{}/status", pid)), status, '\0');
    return status;
  }

  // True also for a process that has not been reaped.
  static bool has_exited(pid_t pid) {
    const std::string status = read_status(pid);
    return status.empty() || (status.find("State:\tZ") != std::string::npos &&
                              status.find("Threads:\t1\n") != std::string::npos);
  }

  // Keeps the first host in write-backs and invalidations, until its mount fails.
  int store_under_lock(const std::string& name) const {
    constexpr size_t kSize = size_t{1} << 20;
    const FileDescriptor file = open_file(first_ / name, O_RDWR | O_CREAT);
    check_call(ftruncate(file.get(), kSize), "ftruncate");
    const SharedMapping mapping(file, kSize);
    const FileDescriptor remote_file = open_file(second_ / name, O_WRONLY);
    for (int round = 0;; ++round) {
      set_lock(file, LockKind::kFlock, F_WRLCK);
      for (size_t offset = 0; offset < kSize; offset += kSize / 32) {
        mapping.store_byte(offset, static_cast<char>(round));
      }
      if (round % 2 == 1) set_lock(file, LockKind::kFlock, F_UNLCK);
      write_range(remote_file, 1, round < 3 ? "-" : "+");
    }
  }

  void expect_exit_under_load(const std::function<void(pid_t)>& send_signals) {
    if (!check_shared_mapping_support(first_)) return;
    for (int round = 0; round < kRoundCount; ++round) {
      std::list<ForkedProcess> processes;
      for (int index = 0; index < 4; ++index) {
        const std::string name = fmt::format("{}.{}", round, index);
        write_file(second_ / name, "..");
        processes.emplace_back([&] { return store_under_lock(name); });
        ASSERT_TRUE(wait_until(
            [&] { return read_range(open_file(second_ / name, O_RDONLY), 1, 1) == "+"; }));
      }
      const pid_t pid = cluster_->get_host_pid(0);
      send_signals(pid);
      ASSERT_TRUE(wait_until([&] { return has_exited(pid); }));
      processes.clear();
      cluster_->restart_host(0);
    }
  }

  void expect_unmount_succeeds() {
    const pid_t pid = cluster_->get_host_pid(0);
    ASSERT_EQ(get_call_errno(umount2(first_.c_str(), 0)), 0);
    ASSERT_TRUE(wait_until([&] { return has_exited(pid); }));
    cluster_->restart_host(0);
  }
};

TEST_P(DaemonWaitTest, SigtermEndsTheDaemon) {
  expect_exit_under_load([](pid_t pid) { kill(pid, SIGTERM); });
}

TEST_P(DaemonWaitTest, SigkillEndsAPausedDaemon) {
  expect_exit_under_load([](pid_t pid) {
    // Unlike pause_host(), this does not wait for a thread that is in a notification.
    kill(pid, SIGSTOP);
    EXPECT_TRUE(
        wait_until([&] { return read_status(pid).find("State:\tT") != std::string::npos; }));
    kill(pid, SIGKILL);
  });
}

TEST_P(DaemonWaitTest, SigkillToItsProcessGroupEndsTheDaemon) {
  expect_exit_under_load([](pid_t pid) {
    ASSERT_EQ(getpgid(pid), pid);
    kill(-pid, SIGKILL);
  });
}

TEST_P(DaemonWaitTest, UnmountSucceedsAfterADirectoryWasOpenOnTwoHosts) {
  const FileDescriptor remote_directory = open_file(second_, O_RDONLY);
  for (int round = 0; round < kRoundCount; ++round) {
    open_file(first_, O_RDONLY);
    ASSERT_NO_FATAL_FAILURE(expect_unmount_succeeds());
  }
}

TEST_P(DaemonWaitTest, UnmountSucceedsAfterAnUnlockHasFlushedDirtyPages) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", "....");
  for (int round = 0; round < kRoundCount; ++round) {
    {
      const FileDescriptor file = open_file(first_ / "file", O_RDWR);
      const SharedMapping mapping(file, 4);
      set_lock(file, LockKind::kFlock, F_WRLCK);
      mapping.store_byte(0, 'a');
      set_lock(file, LockKind::kFlock, F_UNLCK);
    }
    ASSERT_NO_FATAL_FAILURE(expect_unmount_succeeds());
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(DaemonWaitTest);

}  // namespace
}  // namespace poolfs::test
