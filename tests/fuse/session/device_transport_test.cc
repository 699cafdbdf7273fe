// The threads that read /dev/fuse.
#include <sched.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using DeviceTransportTest = ObservedMountTest;

// On a shared CPU the caller preempts the replying thread, which then finds the next request
// queued.
TEST_P(DeviceTransportTest, SequentialCallsStayOnOneThread) {
  constexpr int kCallCount = 1000;
  // Earlier requests may have left surplus readers, each of which takes one request.
  constexpr int kMaxThreadChangeCount = 10;
  start_hosts();
  cpu_set_t cpus{};
  CPU_SET(sched_getcpu(), &cpus);
  std::atomic<pid_t> thread_id = 0;
  std::atomic<int> thread_change_count = 0;
  observed_->set_hook(FUSE_LOOKUP, "absent", [&] {
    if (thread_id.exchange(gettid()) == gettid()) return;
    ++thread_change_count;
    EXPECT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
  });
  const int error = run_in_process([&] {
    if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) return errno;
    for (int index = 0; index < kCallCount; ++index) try_open(local_ / "absent", O_RDONLY);
    return 0;
  });
  observed_->set_hook(0, "", nullptr);
  EXPECT_EQ(error, 0);
  EXPECT_EQ(observed_->take_request_counts()["lookup"], kCallCount);
  EXPECT_LE(thread_change_count, kMaxThreadChangeCount);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(DeviceTransportTest,
                                 (std::vector<MountTransports>{{"mmap", "dev"}}));

}  // namespace
}  // namespace poolfs::test
