// Runs a range of simulation seeds, or replays one with its trace.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulation/cluster/random_simulation.h"

namespace poolfs::simulation {
namespace {

struct Arguments {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  uint64_t max_failure_count = 10;
  unsigned thread_count = std::thread::hardware_concurrency();
  bool should_trace = false;
};

thread_local uint64_t current_seed = 0;

// The process is about to die, so async-signal safety matters less than naming the seed.
void report_fatal_signal(int signal_number) {
  fmt::print("seed {}: fatal signal {}\n", current_seed, signal_number);
  static_cast<void>(std::fflush(stdout));
  static_cast<void>(std::signal(signal_number, SIG_DFL));
}

class SeedRunner {
 public:
  explicit SeedRunner(const Arguments& arguments) : arguments_(arguments) {}

  int run_seeds() {
    const auto start_time = std::chrono::steady_clock::now();
    {
      std::vector<std::jthread> threads(arguments_.should_trace ? 1 : arguments_.thread_count);
      for (std::jthread& thread : threads) thread = std::jthread([this] { run_remaining_seeds(); });
    }
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
    fmt::print("{} seeds passed and {} failed in {:.1f} s\n", pass_count_, failure_count_.load(),
               duration.count());
    fmt::print("steps {}\noperations {}\nunknown_outcomes {}\n", total_.step_count,
               total_.operation_count, total_.unknown_outcome_count);
    for (size_t index = 0; index < kCounterCount; ++index) {
      fmt::print("{} {}\n", get_counter_name(static_cast<Counter>(index)), total_.counters[index]);
    }
    for (const auto& [name, count] : total_.coverage) fmt::print("{} {}\n", name, count);
    return failure_count_ == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
  }

 private:
  void run_remaining_seeds() {
    std::function<void(std::string_view)> write_trace;
    if (arguments_.should_trace) write_trace = [](auto line) { fmt::print("{}\n", line); };
    while (failure_count_ < arguments_.max_failure_count) {
      const uint64_t index = next_index_++;
      if (index >= arguments_.seed_count) return;
      current_seed = arguments_.first_seed + index;
      const Result<Statistics> result = run_random_simulation(current_seed, write_trace);
      const std::scoped_lock lock(mutex_);
      if (result) {
        ++pass_count_;
        total_ += *result;
      } else {
        ++failure_count_;
        fmt::print("seed {}: {}\n", current_seed, describe_error(result.error()));
      }
    }
  }

  Arguments arguments_;
  std::atomic<uint64_t> next_index_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  uint64_t pass_count_ = 0;
  Statistics total_;
};

int run_tool(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App program("Runs poolfs in a deterministic simulation and checks every answer.");
  program.option_defaults()->always_capture_default();
  program.add_option("--seed", arguments.first_seed, "The first seed");
  program.add_option("--count", arguments.seed_count, "The number of consecutive seeds");
  program.add_option("--threads", arguments.thread_count, "Seeds that run in parallel")
      ->check(CLI::PositiveNumber);
  program
      .add_option("--max-failures", arguments.max_failure_count, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  program.add_flag("--trace", arguments.should_trace, "Print every operation and pool access");
  CLI11_PARSE(program, argument_count, argument_values);

  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE, SIGBUS}) {
    static_cast<void>(std::signal(signal_number, report_fatal_signal));
  }
  return SeedRunner(arguments).run_seeds();
}

}  // namespace
}  // namespace poolfs::simulation

int main(int argument_count, char** argument_values) {
  return poolfs::simulation::run_tool(argument_count, argument_values);
}
