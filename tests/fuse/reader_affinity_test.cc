#include "fuse/transport/reader_affinity.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include "fuse/transport/scheduling_policy.h"
#include "support/commands.h"

namespace poolfs::fuse {
namespace {

std::vector<int> get_allowed_cpus(pid_t thread_id) {
  cpu_set_t cpus{};
  EXPECT_EQ(sched_getaffinity(thread_id, sizeof(cpus), &cpus), 0);
  std::vector<int> cpu_indices;
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (CPU_ISSET(index, &cpus)) cpu_indices.push_back(index);
  }
  return cpu_indices;
}

void set_allowed_cpus(pid_t thread_id, const std::vector<int>& cpu_indices) {
  cpu_set_t cpus{};
  for (const int index : cpu_indices) CPU_SET(index, &cpus);
  EXPECT_EQ(sched_setaffinity(thread_id, sizeof(cpus), &cpus), 0);
}

class ReaderAffinityTest : public testing::Test {
 protected:
  void SetUp() override {
    if (all_cpus_.size() < 2) GTEST_SKIP() << "needs two CPUs";
    bool can_restore_policy = false;
    std::jthread([&] {
      can_restore_policy = set_thread_policy(0, SCHED_IDLE) && set_thread_policy(0, SCHED_OTHER);
    }).join();
    if (!can_restore_policy) GTEST_SKIP() << "needs CAP_SYS_NICE";
  }
  void TearDown() override { set_allowed_cpus(getpid(), all_cpus_); }

  // The thread wakes up often, since only then does it move to another CPU.
  pid_t start_thread() {
    std::atomic<pid_t> thread_id = 0;
    threads_.emplace_back([&thread_id](const std::stop_token& stop_token) {
      thread_id = gettid();
      while (!stop_token.stop_requested()) usleep(1000);
    });
    EXPECT_TRUE(wait_until([&] { return thread_id != 0; }));
    return thread_id;
  }

  void send_burst() {
    for (uint64_t count = 0; count < ReaderAffinity::kMinRequestCount; ++count) {
      affinity_.record_request(reader_id_, caller_id_);
    }
  }

  // wait_until() would sleep for long enough to end the burst.
  bool send_requests_until_bound(int cpu_index,
                                 std::chrono::milliseconds timeout = kCommandTimeout) {
    set_allowed_cpus(caller_id_, {cpu_index});
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    for (; std::chrono::steady_clock::now() < deadline; send_burst()) {
      if (get_allowed_cpus(reader_id_) == std::vector{cpu_index} &&
          sched_getscheduler(reader_id_) == SCHED_IDLE) {
        return true;
      }
    }
    return false;
  }

  bool is_reader_unbound() const {
    return get_allowed_cpus(reader_id_) == all_cpus_ &&
           sched_getscheduler(reader_id_) == SCHED_OTHER;
  }

  const std::vector<int> all_cpus_ = get_allowed_cpus(getpid());
  std::vector<std::jthread> threads_;
  const pid_t reader_id_ = start_thread();
  const pid_t caller_id_ = start_thread();
  std::atomic<bool> has_queued_request_ = false;
  std::atomic<int> queue_check_count_ = 0;
  ReaderAffinity affinity_{[this] {
    ++queue_check_count_;
    return has_queued_request_.load();
  }};
};

TEST_F(ReaderAffinityTest, FollowsTheCallerUntilItIsIdle) {
  EXPECT_TRUE(send_requests_until_bound(all_cpus_.front()));
  EXPECT_TRUE(send_requests_until_bound(all_cpus_.back()));
  EXPECT_TRUE(wait_until([&] { return is_reader_unbound(); }));
}

TEST_F(ReaderAffinityTest, AnotherCallerOrReaderEndsTheBurstAtOnce) {
  const std::function<void()> events[] = {[&] { affinity_.record_request(reader_id_, gettid()); },
                                          [&] { affinity_.record_request(gettid(), caller_id_); },
                                          [&] { affinity_.end_burst(); }};
  for (const auto& cause_event : events) {
    ASSERT_TRUE(send_requests_until_bound(all_cpus_.back()));
    cause_event();
    EXPECT_TRUE(is_reader_unbound());
    EXPECT_FALSE(affinity_.is_bound());
  }
}

// The monitor may end a burst as idle before the other caller does, so this repeats.
TEST_F(ReaderAffinityTest, AnotherCallerSuspendsBinding) {
  EXPECT_TRUE(wait_until([&] {
    EXPECT_TRUE(send_requests_until_bound(all_cpus_.back()));
    affinity_.record_request(reader_id_, gettid());
    return !send_requests_until_bound(all_cpus_.back(), ReaderAffinity::kSuspension / 2);
  }));
  EXPECT_TRUE(send_requests_until_bound(all_cpus_.back()));
}

TEST_F(ReaderAffinityTest, QueuedRequestEndsTheBurstBeforeItIsIdle) {
  send_burst();
  ASSERT_TRUE(wait_until([&] { return queue_check_count_ > 1; }));
  affinity_.end_burst();

  queue_check_count_ = 0;
  has_queued_request_ = true;
  send_burst();
  ASSERT_TRUE(wait_until([&] { return queue_check_count_ > 0 && is_reader_unbound(); }));
  EXPECT_EQ(queue_check_count_, 1);
}

TEST_F(ReaderAffinityTest, StaysWithinTheAffinityOfTheProcess) {
  set_allowed_cpus(getpid(), {all_cpus_.front()});
  EXPECT_FALSE(send_requests_until_bound(all_cpus_.back(), std::chrono::milliseconds(100)));
}

}  // namespace
}  // namespace poolfs::fuse
