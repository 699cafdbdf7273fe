#include "fuse/transport/reader_affinity.h"

#include <sched.h>
#include <unistd.h>

#include "fuse/transport/scheduling_policy.h"
#include "fuse/transport/thread_status.h"

namespace poolfs::fuse {
namespace {

// Has no effect if `cpu_index` is the only one of `cpus`.
void exclude_cpu(pid_t thread_id, cpu_set_t cpus, int cpu_index) {
  CPU_CLR(cpu_index, &cpus);
  sched_setaffinity(thread_id, sizeof(cpus), &cpus);
}

}  // namespace

ReaderAffinity::ReaderAffinity(std::function<bool()> has_queued_request)
    : has_queued_request_(std::move(has_queued_request)),
      monitor_thread_([this](const std::stop_token& stop_token) { monitor_bursts(stop_token); }) {}

void ReaderAffinity::record_request(pid_t reader_id, uint32_t caller_id) {
  std::unique_lock lock(mutex_);
  if (burst_.was_bound && caller_id != burst_.caller_id) resume_time_ = Clock::now() + kSuspension;
  if (reader_id != burst_.reader_id || caller_id != burst_.caller_id) {
    reset_burst();
    burst_ = {reader_id, caller_id};
  }
  burst_.idle_check_count = 0;
  if (++burst_.request_count != kMinRequestCount) return;
  if (Clock::now() < resume_time_) return reset_burst();
  lock.unlock();
  burst_started_.notify_one();
}

void ReaderAffinity::end_burst() {
  const std::scoped_lock lock(mutex_);
  reset_burst();
}

void ReaderAffinity::reset_burst() {
  bind_reader(std::nullopt);
  burst_ = {};
}

void ReaderAffinity::bind_reader(std::optional<int> cpu_index) {
  if (cpu_index.value_or(-1) == bound_cpu_index_) return;
  // The main thread has the mask that the operator has set.
  cpu_set_t allowed_cpus;
  if (sched_getaffinity(getpid(), sizeof(allowed_cpus), &allowed_cpus) != 0) return;
  if (cpu_index && CPU_ISSET(*cpu_index, &allowed_cpus)) {
    bound_cpu_index_ = *cpu_index;
    burst_.was_bound = true;
    exclude_cpu(0, allowed_cpus, *cpu_index);
    cpu_set_t cpus{};
    CPU_SET(*cpu_index, &cpus);
    set_thread_policy(burst_.reader_id, SCHED_IDLE);
    sched_setaffinity(burst_.reader_id, sizeof(cpus), &cpus);
  } else if (is_bound()) {
    set_thread_policy(burst_.reader_id, SCHED_OTHER);
    // A larger mask alone would leave a runnable reader queued behind the caller.
    exclude_cpu(burst_.reader_id, allowed_cpus, bound_cpu_index_.exchange(-1));
    sched_setaffinity(burst_.reader_id, sizeof(allowed_cpus), &allowed_cpus);
  }
}

void ReaderAffinity::monitor_bursts(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-affinity");
  const auto has_burst = [this] { return burst_.request_count >= kMinRequestCount; };
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kCheckInterval)) {
    std::unique_lock lock(mutex_);
    if (!burst_started_.wait(lock, stop_token, has_burst)) return;
    const int idle_check_count = burst_.idle_check_count++;
    if (idle_check_count >= kMaxIdleCheckCount) {
      reset_burst();
      continue;
    }
    if (idle_check_count >= kMaxStalledCheckCount && has_queued_request_()) {
      // `was_bound` stays, in case that request is another caller's.
      bind_reader(std::nullopt);
      burst_.request_count = 0;
      continue;
    }
    const uint32_t caller_id = burst_.caller_id;
    // This read waits for a caller in execve(), which may be waiting for the reader.
    lock.unlock();
    const std::optional<int> cpu_index = read_cpu_index(caller_id);
    lock.lock();
    if (has_burst() && burst_.caller_id == caller_id) bind_reader(cpu_index);
  }
}

}  // namespace poolfs::fuse
