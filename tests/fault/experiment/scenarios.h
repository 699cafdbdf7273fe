#pragma once

#include <map>

#include "experiment/experiment.h"

namespace poolfs::fault {

struct Scenario {
  Setup setup;
  // Runs while the workload does. Returns a line that says what it covered.
  std::function<std::string(Experiment&)> inject_faults;
};

using ScenarioFactory = std::function<Scenario(const ExperimentOptions&)>;
const std::map<std::string, ScenarioFactory>& get_scenario_factories();

// Pauses hosts inside a read and inside a write, while the pool turns over twice.
Scenario make_pause_scenario(const ExperimentOptions& options, bool exceeds_lease);
// Pauses a host, and kills it, at each step of a rename.
Scenario make_rename_steps_scenario(const ExperimentOptions& options);
// Kills a host as soon as a change has returned, and observes the change from another host.
Scenario make_kill_after_return_scenario(const ExperimentOptions& options);
// Keeps one resource at its limit. `resource` is a member of "space" in `poolfs status --json`.
Scenario make_exhaustion_scenario(const ExperimentOptions& options, const std::string& resource);
// Kills, pauses and restarts random hosts, and watches the memory of daemons that survive.
Scenario make_random_faults_scenario(const ExperimentOptions& options);
// Injects the same faults while each memory server in turn is killed and paused.
Scenario make_server_faults_scenario(const ExperimentOptions& options);
// Injects the same faults while the data heap is held full.
Scenario make_full_pool_faults_scenario(const ExperimentOptions& options);
// Pauses and kills clients inside calls of the preloaded library.
Scenario make_client_faults_scenario(const ExperimentOptions& options);
// Injects random faults while two threads on each host increment counters under locks.
Scenario make_lock_faults_scenario(const ExperimentOptions& options);
// Replaces, removes and recreates directories that the kernels cache, while a host is paused.
Scenario make_replaced_directories_scenario(const ExperimentOptions& options);
// Kills and pauses memory servers for longer than the reconnect timeout.
Scenario make_outage_scenario(const ExperimentOptions& options);

// Starts random faults while `should_continue`, which several threads call, returns true. The
// pool's lease must be kRandomFaultLeaseSeconds.
inline constexpr uint32_t kRandomFaultLeaseSeconds = 4;
void inject_random_faults(Experiment& experiment, const std::function<bool()>& should_continue);

}  // namespace poolfs::fault
