#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

constexpr int kThreadsPerHost = 2;
// Long enough for the checker to report a waiter that does not proceed.
constexpr std::chrono::nanoseconds kMaxPause{kRandomFaultLeaseSeconds * kSecond +
                                             2 * kLockGracePeriod};

// Pauses host 0 between its read and its write, until another host has got the lock.
void break_lock(Experiment& experiment, uint32_t counter) {
  Session holder = experiment.open_session(0);
  Session waiter = experiment.open_session(1);
  Recorder recorder = experiment.open_fault_recorder();
  std::future<void> increment;
  holder.set_call_hook([&](EventKind kind, const std::function<void()>& call) {
    if (kind == EventKind::kIncrement) {
      experiment.record_fault(recorder, EventKind::kPause, 0, [&](const auto& wait_for_survivors) {
        experiment.get_cluster().pause_host(0);
        wait_for_survivors();
        increment = std::async(std::launch::async, [&] { waiter.increment_counter(counter); });
        increment.wait_for(kMaxPause);
        experiment.get_cluster().resume_host(0);
      });
    }
    call();
  });
  holder.increment_counter(counter);
  if (increment.valid()) increment.get();
}

std::string increment_during_faults(Experiment& experiment) {
  std::vector<Session> sessions;
  const int thread_count = experiment.get_options().host_count * kThreadsPerHost;
  for (int index = 0; index < thread_count; ++index) {
    sessions.push_back(experiment.open_session(index / kThreadsPerHost));
  }
  const uint32_t broken_counter = sessions[0].get_random()() % kCounterCount;
  const std::shared_future<void> faults = std::async(std::launch::async, [&] {
    break_lock(experiment, broken_counter);
    experiment.restart_timer();
    inject_random_faults(experiment, [&] { return experiment.has_time_left(); });
  });
  std::vector<int> increment_counts(sessions.size());
  run_in_parallel(thread_count, [&](int index) {
    Session& session = sessions[index];
    const uint32_t counter = index / kThreadsPerHost % kCounterCount;
    while (faults.wait_for(std::chrono::milliseconds(5)) == std::future_status::timeout) {
      if (session.connect() && session.increment_counter(counter) == 0) ++increment_counts[index];
    }
    // No dead holder or waiter may have left a lock unavailable.
    session.reconnect();
    session.increment_counter(counter);
  });
  faults.get();
  const auto [min_count, max_count] = std::ranges::minmax(increment_counts);
  require_coverage(min_count > 0, "a thread never got its lock");
  return fmt::format("{} to {} increments by each of {} threads", min_count, max_count,
                     thread_count);
}

}  // namespace

Scenario make_lock_faults_scenario(const ExperimentOptions& /*options*/) {
  return {{.parameters = {.lease_seconds = kRandomFaultLeaseSeconds}}, increment_during_faults};
}

}  // namespace poolfs::fault
