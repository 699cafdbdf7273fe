// Systematic runs: each kind of fault, on each machine, after each step of each scenario.
#pragma once

#include "replication_simulation/simulator/network.h"

namespace poolfs::replication_simulation {

struct SweepCase {
  std::string scenario;
  uint64_t seed = 0;
  uint64_t step_index = 0;  // Counted from the start of the scenario.
  std::string machine;      // Or "all".
  std::string fault;
  bool is_brief = false;  // The fault is repaired before any timeout.
};

std::vector<std::string> list_scenarios();
// With `has_all_steps` false, only the steps before and after each transition of a replica,
// and every fifth of the scenario "steady", which has no transition.
Result<std::vector<SweepCase>> list_sweep_cases(const std::string& scenario, uint64_t seed,
                                                bool has_all_steps, TraceWriter write_trace = {});
Result<EventCounts> run_sweep_case(const SweepCase& sweep_case, TraceWriter write_trace = {});
// Returns "SCENARIO/SEED/STEP/MACHINE/FAULT/{brief,long}".
std::string format_sweep_case(const SweepCase& sweep_case);

}  // namespace poolfs::replication_simulation
