#include <fmt/format.h>

#include <thread>

#include "client/workload.h"
#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

using namespace std::chrono_literals;

// From docs/cache-trees.md.
constexpr int kLookupsBeforeLeases = 16;
constexpr auto kAgeBeforeLeases = 500ms;
constexpr auto kLeaseWaitDuration = 1500ms;
constexpr auto kSuspensionDuration = 10s;

void fetch_nested_keys(Session& session) {
  for (int count = 0; count < 2 * kLookupsBeforeLeases; ++count) {
    for (const uint32_t key : {kExchangedKey, kRecreatedKey}) session.fetch_key(key);
  }
}

std::string change_leased_directories(Experiment& experiment) {
  require_coverage(experiment.get_options().should_use_cache_tree, "it needs --cache-tree");
  Session reader = experiment.open_session(0);
  Session writer = experiment.open_session(1);
  Recorder recorder = experiment.open_fault_recorder();
  int change_count = 0;
  while (true) {
    fetch_nested_keys(reader);
    std::this_thread::sleep_for(kAgeBeforeLeases);
    fetch_nested_keys(reader);
    std::chrono::nanoseconds duration{};
    experiment.record_fault(recorder, EventKind::kPause, 0, [&](const auto& wait_for_survivors) {
      experiment.get_cluster().pause_host(0);
      const auto start_time = std::chrono::steady_clock::now();
      change_count += change_directories(writer);
      duration = std::chrono::steady_clock::now() - start_time;
      wait_for_survivors();
      experiment.get_cluster().resume_host(0);
    });
    fetch_nested_keys(reader);
    require_coverage(duration >= kLeaseWaitDuration, "no change waited for a lease");
    if (!experiment.has_time_left()) return fmt::format("{} changes of directories", change_count);
    std::this_thread::sleep_for(kSuspensionDuration);
  }
}

}  // namespace

Scenario make_leased_directories_scenario(const ExperimentOptions& /*options*/) {
  return {{}, change_leased_directories};
}

}  // namespace poolfs::fault
