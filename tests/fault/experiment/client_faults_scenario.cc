#include <fmt/format.h>

#include "experiment/scenarios.h"

namespace poolfs::fault {

Scenario make_client_faults_scenario(const ExperimentOptions& options) {
  return {
      {}, [options](Experiment& experiment) {
        require_coverage(options.should_preload, "it needs --preload");
        Recorder recorder = experiment.open_fault_recorder();
        int fault_count = 0;
        for (; fault_count < 2 * options.host_count || experiment.has_time_left(); ++fault_count) {
          experiment.interrupt_client(recorder,
                                      fault_count % 2 == 0 ? EventKind::kPause : EventKind::kKill,
                                      fault_count / 2 % options.host_count);
        }
        return fmt::format("paused or killed a client inside {} calls", fault_count);
      }};
}

}  // namespace poolfs::fault
