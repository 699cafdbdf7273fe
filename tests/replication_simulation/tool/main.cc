// Runs random seeds or sweeps of the replication simulator, or replays one run with its trace.
#include <fnmatch.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "replication_simulation/simulator/machine_change_run.h"
#include "replication_simulation/simulator/random_run.h"
#include "replication_simulation/simulator/sweep.h"

namespace poolfs::replication_simulation {
namespace {

struct Arguments {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  std::string sweep_pattern;
  bool has_all_steps = false;
  bool changes_machines = false;
  unsigned thread_count = std::thread::hardware_concurrency();
  bool should_trace = false;
};

void print_line(std::string_view line) { fmt::print("{}\n", line); }

Result<std::vector<SweepCase>> select_sweep_cases(const Arguments& arguments) {
  const auto is_selected = [&](const SweepCase& sweep_case) {
    return fnmatch(arguments.sweep_pattern.c_str(), format_sweep_case(sweep_case).c_str(), 0) == 0;
  };
  std::vector<SweepCase> cases;
  for (uint64_t index = 0; index < arguments.seed_count; ++index) {
    for (const std::string& scenario : list_scenarios()) {
      const uint64_t seed = arguments.first_seed + index;
      const auto all_cases = list_sweep_cases(scenario, seed, arguments.has_all_steps);
      // The scenario has failed without a further fault.
      if (!all_cases && arguments.should_trace)
        TRY(list_sweep_cases(scenario, seed, false, print_line));
      std::ranges::copy_if(TRY(all_cases), std::back_inserter(cases), is_selected);
    }
  }
  if (cases.empty()) {
    return make_error(EINVAL, "--sweep '{}' matches no case; check --seed and --all-steps",
                      arguments.sweep_pattern);
  }
  return cases;
}

// Returns the number of runs that have failed.
Result<uint64_t> run_simulations(const Arguments& arguments) {
  std::vector<SweepCase> cases;
  if (!arguments.sweep_pattern.empty()) cases = TRY(select_sweep_cases(arguments));
  const uint64_t run_count = cases.empty() ? arguments.seed_count : cases.size();
  TraceWriter write_trace;
  if (arguments.should_trace) write_trace = print_line;

  const auto run_seed = arguments.changes_machines ? run_machine_changes : run_random_seed;

  std::atomic<uint64_t> next_index = 0;
  std::mutex mutex;
  uint64_t failure_count = 0;
  EventCounts total_counts;
  const auto run_remaining = [&] {
    for (uint64_t index = next_index++; index < run_count; index = next_index++) {
      const uint64_t seed = arguments.first_seed + index;
      const Result<EventCounts> counts =
          cases.empty() ? run_seed(seed, write_trace) : run_sweep_case(cases[index], write_trace);
      const std::scoped_lock lock(mutex);
      if (counts) {
        for (const auto& [name, count] : *counts) total_counts[name] += count;
        continue;
      }
      ++failure_count;
      fmt::print("{}: {}\n",
                 cases.empty() ? fmt::format("seed {}", seed) : format_sweep_case(cases[index]),
                 describe_error(counts.error()));
    }
  };
  std::vector<std::jthread> threads(arguments.should_trace ? 1 : arguments.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_remaining);
  threads.clear();
  for (const auto& [name, count] : total_counts) fmt::print("{:11} {}\n", count, name);
  fmt::print("{} of {} runs failed\n", failure_count, run_count);
  return failure_count;
}

int run_tool(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App program("Runs replicated memory servers in a deterministic simulation with faults.");
  program.option_defaults()->always_capture_default();
  program.add_option("--seed", arguments.first_seed, "The first seed");
  program.add_option("--count", arguments.seed_count, "The number of consecutive seeds");
  CLI::Option* sweep = program.add_option(
      "--sweep", arguments.sweep_pattern,
      "In place of random faults, run the cases whose name matches this glob pattern. A name is "
      "SCENARIO/SEED/STEP/MACHINE/FAULT/{brief,long}");
  program
      .add_flag("--all-steps", arguments.has_all_steps,
                "Sweep every step, and not only those around the replicas' transitions")
      ->needs(sweep);
  program
      .add_flag("--machine-changes", arguments.changes_machines,
                "Let commands replace machines during the random faults")
      ->excludes(sweep);
  program.add_option("--threads", arguments.thread_count, "Simulations that run in parallel")
      ->check(CLI::PositiveNumber);
  program.add_flag("--trace", arguments.should_trace, "Print every fault, role change and call");
  CLI11_PARSE(program, argument_count, argument_values);

  const Result<uint64_t> failure_count = run_simulations(arguments);
  if (!failure_count) fmt::print(stderr, "{}\n", describe_error(failure_count.error()));
  return failure_count == 0U ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace poolfs::replication_simulation

int main(int argument_count, char** argument_values) {
  return poolfs::replication_simulation::run_tool(argument_count, argument_values);
}
