#include <fmt/format.h>

#include "client/workload.h"
#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

constexpr int kFetchCount = 32;

void fetch_nested_keys(Session& session) {
  for (int count = 0; count < kFetchCount; ++count) {
    for (const uint32_t key : {kExchangedKey, kRecreatedKey}) session.fetch_key(key);
  }
}

std::string replace_directories_during_pauses(Experiment& experiment) {
  require_coverage(experiment.get_options().should_use_cache_tree, "it needs --cache-tree");
  Session reader = experiment.open_session(0);
  Session writer = experiment.open_session(1);
  Recorder recorder = experiment.open_fault_recorder();
  int change_count = 0;
  while (true) {
    fetch_nested_keys(reader);
    experiment.record_fault(recorder, EventKind::kPause, 0, [&](const auto& wait_for_survivors) {
      experiment.get_cluster().pause_host(0);
      change_count += change_directories(writer);
      wait_for_survivors();
      experiment.get_cluster().resume_host(0);
    });
    fetch_nested_keys(reader);
    if (!experiment.has_time_left()) return fmt::format("{} changes of directories", change_count);
  }
}

}  // namespace

Scenario make_replaced_directories_scenario(const ExperimentOptions& /*options*/) {
  return {{}, replace_directories_during_pauses};
}

}  // namespace poolfs::fault
