#include <cstdio>

#include "bench/access_pattern.h"
#include "bench/distributions.h"
#include "bench/run_workload.h"
#include "cli/command.h"

namespace poolfs {
namespace {

constexpr uint32_t kOpenLoopClientCount = 4;

struct BenchArguments {
  bench::Workload workload;
  uint32_t client_count = 0;
  bool is_peak = false;
  bool is_json = false;
  bool has_directory_tables = false;
};

Result<int> run_bench(BenchArguments& arguments) {
  bench::Workload& workload = arguments.workload;
  if (workload.duration.count() == 0) return make_error(EINVAL, "--duration must be positive");
  if (arguments.is_peak) workload.rate = bench::kPeakRate;
  if (workload.rate > 0) workload.clients_per_directory = kOpenLoopClientCount;
  if (arguments.client_count > 0) workload.clients_per_directory = arguments.client_count;

  const auto print_start = [] { fmt::print(stderr, "poolfs bench: measuring\n"); };
  const bench::Report report = TRY(bench::run_workload(workload, print_start));
  fmt::print("{}", arguments.is_json
                       ? bench::format_json_report(report)
                       : bench::format_text_report(report, arguments.has_directory_tables));
  const std::vector<std::string> failures = bench::list_failures(report);
  for (const std::string& failure : failures) fmt::print(stderr, "poolfs bench: {}\n", failure);
  return failures.empty() ? kExitSuccess : kExitFailure;
}

template <typename T>
CLI::Validator make_validator(Result<T> (*parse)(std::string_view)) {
  const auto get_error = [parse](const std::string& text) {
    const Result<T> value = parse(text);
    return value ? std::string() : describe_error(value.error());
  };
  return {get_error, ""};
}

void add_load_options(CLI::App& command, BenchArguments& arguments) {
  bench::Workload& workload = arguments.workload;
  add_duration_option(command, "--duration", workload.duration, "Length of the measurement");
  command
      .add_option("--pattern", workload.pattern,
                  "System calls and cache layout: the fewest that a cache needs, those of ccache's "
                  "remote storage, or those of Bazel's disk cache")
      ->check(CLI::IsMember(bench::list_pattern_names()))
      ->capture_default_str();
  CLI::Option* rate =
      command
          .add_option("--rate", workload.rate,
                      "Open loop: operations per second in total, timed from their scheduled "
                      "start. Without it, each client runs as fast as it can")
          ->check(CLI::Range(0.001, 1e7));
  command
      .add_flag("--peak", arguments.is_peak,
                "--rate 20000: with the default mix, 4,000 creates, 1,500 renames, 10,000 hits "
                "and 6,000 misses per second")
      ->excludes(rate);
  command
      .add_option_function<std::string>(
          "--mix",
          [&workload](const std::string& text) {
            workload.mix = *bench::parse_operation_mix(text);
          },
          "Weights of the operations")
      ->check(make_validator(bench::parse_operation_mix))
      ->default_str("publish=12,race=3,create=25,hit=100,miss=60");
  command
      .add_option("--sizes", workload.sizes,
                  "Object sizes: small (mean 11 kB), medium (104 kB), large (389 kB) or one size")
      ->check(make_validator(bench::SizeDistribution::parse))
      ->capture_default_str();
  add_count_option(command, "--clients", arguments.client_count, {1, 1024},
                   "Threads for each DIR (default: 1 in a closed loop, 4 in an open loop)");
}

void add_cache_options(CLI::App& command, bench::Workload& workload) {
  command
      .add_option("--cache-name", workload.cache_name, "Objects are in subdirectories of DIR/NAME")
      ->type_name("NAME")
      ->capture_default_str();
  add_count_option(command, "--hot-directories", workload.hot_directory_count, {1, 65536},
                   "Subdirectories that hold objects (default: 4, or 256 with --pattern ccache, or "
                   "256 in each of ac and cas with bazel)");
  add_count_option(command, "--shared-names", workload.shared_name_count, {1, 100'000'000},
                   "Names that all runs race for and that get half of the hits");
  CLI::Option* working_set = add_size_option(command, "--working-set", workload.working_set_size,
                                             "Evict this run's oldest objects above this size");
  command
      .add_option("--fill", workload.fill_percent,
                  "Choose the working set that fills the file system to this percentage")
      ->check(CLI::Range(1.0, 100.0))
      ->excludes(working_set);
  command.add_flag("--prefill", workload.should_prefill, "Write the working set before measuring");
  command.add_flag("--keep", workload.should_keep_objects, "Do not remove the objects at the end");
  command.add_flag("--external-eviction", workload.has_external_eviction,
                   "Never evict, and accept missing objects, because a program such as prune runs");
}

void add_check_options(CLI::App& command, bench::Workload& workload) {
  command
      .add_option("--faulty", workload.faulty_directories,
                  "Index, from 0, of a DIR that will be killed or paused. It is left out of the "
                  "total, and only its wrong answers fail the run")
      ->type_name("INDEX")
      ->allow_extra_args(false)
      ->delimiter(',');
  add_duration_option(command, "--stall-timeout", workload.stall_timeout,
                      "Abandon blocked clients after this time without progress");
  command.add_flag("--separate", workload.are_directories_separate,
                   "Each DIR is a file system of its own");
  command.add_flag("--ignore-content", workload.should_ignore_content,
                   "Accept any bytes, for a file system that discards data");
}

void define_bench(CLI::App& program) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command =
      add_command(program, "bench", "Run and verify a build cache workload on any file system",
                  "poolfs bench /dev/shm/farm/host*/ --peak --duration 60s --fill 90 --prefill");
  command
      .add_option("DIR", arguments->workload.directories,
                  "The same directory as each host sees it, such as the mount points of one pool")
      ->required();
  add_load_options(command, *arguments);
  add_cache_options(command, arguments->workload);
  add_check_options(command, arguments->workload);
  command.add_flag("--per-directory", arguments->has_directory_tables,
                   "Print a table for each DIR");
  command.add_flag("--json", arguments->is_json, "Print the total and each DIR as JSON");
  set_action(command, [arguments] { return run_bench(*arguments); });
}

const CommandRegistration kRegistration(define_bench);

}  // namespace
}  // namespace poolfs
