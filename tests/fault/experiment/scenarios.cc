#include "experiment/scenarios.h"

#include <thread>

namespace poolfs::fault {
namespace {

ScenarioFactory make_fault_free_factory(const Parameters& parameters) {
  return [parameters](const ExperimentOptions&) {
    return Scenario{{.parameters = parameters}, [](Experiment& experiment) {
                      std::this_thread::sleep_for(experiment.get_options().duration);
                      return "no faults";
                    }};
  };
}

ScenarioFactory make_pause_factory(bool exceeds_lease) {
  return [=](const auto& options) { return make_pause_scenario(options, exceeds_lease); };
}

ScenarioFactory make_exhaustion_factory(const std::string& resource) {
  return [=](const auto& options) { return make_exhaustion_scenario(options, resource); };
}

}  // namespace

const std::map<std::string, ScenarioFactory>& get_scenario_factories() {
  static const std::map<std::string, ScenarioFactory> factories = {
      {"fault-free", make_fault_free_factory({})},
      {"one-directory", make_fault_free_factory({.directory_count = 1})},
      {"one-name", make_fault_free_factory({.directory_count = 1, .key_count = 1})},
      {"pause", make_pause_factory(false)},
      {"pause-beyond-lease", make_pause_factory(true)},
      {"rename-steps", make_rename_steps_scenario},
      {"kill-after-return", make_kill_after_return_scenario},
      {"exhaust-table", make_exhaustion_factory("table_slots")},
      {"exhaust-records", make_exhaustion_factory("records")},
      {"exhaust-words", make_exhaustion_factory("word_lines")},
      {"exhaust-listings", make_exhaustion_factory("listing_pages")},
      {"exhaust-data", make_exhaustion_factory("data_blocks")},
      {"random-faults", make_random_faults_scenario},
      {"client-faults", make_client_faults_scenario},
      {"lock-faults", make_lock_faults_scenario},
      {"replaced-directories", make_replaced_directories_scenario},
      {"outage", make_outage_scenario},
      {"server-faults", make_server_faults_scenario},
      {"full-pool-faults", make_full_pool_faults_scenario}};
  return factories;
}

}  // namespace poolfs::fault
