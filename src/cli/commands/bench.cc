#include <cstdio>
#include <fstream>

#include "cli/command.h"
#include "pool/protocol/handshake.h"
#include "tools/bench/builds/run_builds.h"
#include "tools/bench/patterns/access_pattern.h"
#include "tools/bench/patterns/distributions.h"
#include "tools/bench/report/result_file.h"
#include "tools/bench/run_workload.h"

namespace poolfs {
namespace {

constexpr uint32_t kOpenLoopClientCount = 4;
constexpr uint32_t kBuildJobCount = 8;

struct BenchArguments {
  bench::Workload workload;
  uint32_t client_count = 0;
  std::string sizes;
  std::string token_file;
  std::string output_path;
  bool should_run_builds = false;
  bool should_merge = false;
  bool should_print_timeline = false;
  bool is_peak = false;
  bool is_json = false;
  bool has_directory_tables = false;
};

void print_start() { fmt::print(stderr, "poolfs bench: measuring\n"); }

int print_failures(const std::vector<std::string>& failures) {
  for (const std::string& failure : failures) fmt::print(stderr, "poolfs bench: {}\n", failure);
  return failures.empty() ? kExitSuccess : kExitFailure;
}

// Checks the arguments, and sets the fields of the workload that depend on several of them.
Result<void> complete_workload(BenchArguments& arguments) {
  bench::Workload& workload = arguments.workload;
  if (workload.duration.count() == 0) return make_error(EINVAL, "--duration must be positive");
  if (arguments.is_peak) workload.rate = bench::kPeakRate;
  if (workload.rate > 0) workload.clients_per_directory = kOpenLoopClientCount;
  if (arguments.should_run_builds) {
    workload.clients_per_directory = kBuildJobCount;
    workload.sizes = "build";
  }
  if (!arguments.sizes.empty()) workload.sizes = arguments.sizes;
  if (arguments.client_count > 0) workload.clients_per_directory = arguments.client_count;
  if (workload.burst.rate > 0 && workload.rate == 0) {
    return make_error(EINVAL, "--burst-rate needs --rate or --peak");
  }
  if (workload.machine_count > 1 && workload.start_unix_time == 0 && !workload.is_setup_only) {
    return make_error(EINVAL, "--machine needs --start-at or --setup-only");
  }
  if (!arguments.token_file.empty())
    workload.http_token = TRY(read_http_token(arguments.token_file));
  return {};
}

Result<int> measure_builds(BenchArguments& arguments) {
  TRY(complete_workload(arguments));
  const bench::BuildReport report = TRY(bench::run_builds(arguments.workload, print_start));
  fmt::print("{}", arguments.is_json ? bench::format_json_report(report)
                                     : bench::format_text_report(report));
  return print_failures(bench::list_failures(report));
}

Result<bench::Report> measure_workload(BenchArguments& arguments) {
  TRY(complete_workload(arguments));
  bench::Workload& workload = arguments.workload;
  std::ofstream output;
  if (!arguments.output_path.empty()) {
    output.open(arguments.output_path);
    if (!output) return make_system_error(arguments.output_path);
  }
  workload.has_timeline = arguments.should_print_timeline || output.is_open();

  bench::Report report = TRY(bench::run_workload(workload, print_start));
  if (output.is_open() && !(output << bench::format_result_file(report) << std::flush)) {
    return make_system_error(arguments.output_path);
  }
  return report;
}

Result<int> run_bench(BenchArguments& arguments) {
  if (arguments.should_run_builds) return measure_builds(arguments);
  const bench::Workload& workload = arguments.workload;
  bench::Report report =
      TRY(arguments.should_merge
              ? bench::merge_result_files(workload.directories, workload.faulty_directories)
              : measure_workload(arguments));
  if (workload.is_setup_only) return kExitSuccess;
  if (!arguments.should_print_timeline) report.timeline.clear();
  fmt::print("{}", arguments.is_json
                       ? bench::format_json_report(report)
                       : bench::format_text_report(report, arguments.has_directory_tables));
  return print_failures(bench::list_failures(report));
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
      .add_option("--pattern", workload.pattern, "Whose system calls and cache layout to imitate")
      ->check(CLI::IsMember(bench::list_pattern_names()))
      ->capture_default_str();
  CLI::Option* rate = command
                          .add_option("--rate", workload.rate,
                                      "Run an open loop of this many operations per second, timed "
                                      "from their scheduled start")
                          ->check(CLI::Range(0.001, 1e7));
  command.add_flag("--peak", arguments.is_peak, "The same as --rate 20000")->excludes(rate);
  add_duration_option(
      command, "--backlog-timeout", workload.backlog_timeout,
      "Open loop: drop the operations that have not started this long after --duration");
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
      .add_option("--sizes", arguments.sizes,
                  "Object sizes: small (mean 11 kB), medium (104 kB), large (389 kB), build (60 "
                  "kB, up to 35 MB) or one size")
      ->check(make_validator(bench::SizeDistribution::parse))
      ->default_str(workload.sizes);
  add_count_option(command, "--clients", arguments.client_count, {1, 1024},
                   "Threads for each DIR (default: 1 in a closed loop, 4 in an open loop)");
}

void add_burst_options(CLI::App& command, bench::Burst& burst) {
  CLI::Option* rate =
      command.add_option("--burst-rate", burst.rate, "The rate of an open loop during a burst")
          ->check(CLI::Range(0.001, 1e7));
  add_duration_option(command, "--burst-start", burst.start_offset,
                      "Offset of the burst in the measurement")
      ->needs(rate);
  rate->needs(
      add_duration_option(command, "--burst-duration", burst.duration, "Length of the burst")
          ->needs(rate));
}

void add_machine_options(CLI::App& command, BenchArguments& arguments) {
  bench::Workload& workload = arguments.workload;
  const auto store_machine = [&workload](const std::string& text) {
    const size_t separator = text.find('/');
    if (separator == std::string::npos) {
      throw CLI::ValidationError("--machine", fmt::format("'{}' is not INDEX/COUNT", text));
    }
    workload.machine_count = static_cast<uint32_t>(parse_count_argument(
        "--machine", text.substr(separator + 1), {1, bench::kMaxMachineCount}));
    workload.machine_index = static_cast<uint32_t>(parse_count_argument(
        "--machine", text.substr(0, separator), {0, workload.machine_count - 1}));
  };
  command
      .add_option_function<std::string>("--machine", store_machine,
                                        "Run one machine's share of the workload, counting from 0. "
                                        "The machines fetch each other's objects, and remove none")
      ->type_name("INDEX/COUNT");
  command
      .add_option("--start-at", workload.start_unix_time,
                  "Start measuring at this time, as `date +%s` prints it, on every machine")
      ->check(CLI::Range(1.0, 9e9).description(""))
      ->type_name("SECONDS");
  CLI::Option* setup_only =
      command.add_flag("--setup-only", workload.is_setup_only,
                       "Write the shared names and the objects of --prefill, keep them, and exit");
  CLI::Option* output =
      command.add_option("--output", arguments.output_path, "Write all histograms, for --merge")
          ->type_name("FILE")
          ->excludes(setup_only);
  command
      .add_flag(
          "--merge", arguments.should_merge,
          "Only report on the --output files given as DIR. --faulty then takes indices of machines")
      ->excludes(setup_only, output);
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
                   "Names that all runs race for");
  command
      .add_option("--shared-hits", workload.shared_hit_percent,
                  "Percentage of hits on the shared names. The others fetch recent objects")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  command.add_option("--zipf", workload.zipf_exponent, "Exponent of the names' popularity")
      ->check(CLI::Range(0.0, 4.0))
      ->capture_default_str();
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
                   "Never evict, and accept missing objects");
}

void add_check_options(CLI::App& command, bench::Workload& workload) {
  command
      .add_option(
          "--faulty", workload.faulty_directories,
          "Index, from 0, of a DIR that will be killed or paused. Only its wrong answers count")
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

// Must be called last, since --builds excludes every option that it does not use.
void add_build_options(CLI::App& command, BenchArguments& arguments) {
  const std::set<std::string> shared_names = {"DIR",
                                              "--help",
                                              "--http-token-file",
                                              "--duration",
                                              "--rate",
                                              "--peak",
                                              "--clients",
                                              "--sizes",
                                              "--zipf",
                                              "--json",
                                              "--backlog-timeout",
                                              "--stall-timeout",
                                              "--external-eviction"};
  const std::vector<CLI::Option*> options = command.get_options();
  CLI::Option* builds =
      command.add_flag("--builds", arguments.should_run_builds,
                       "Time whole builds through all URLs at once, as Bazel would run them. The "
                       "defaults become --sizes build and --clients 8");
  add_count_option(command, "--actions", arguments.workload.build_action_count, {1, 1'000'000},
                   "Actions of one build")
      ->needs(builds);
  command.parse_complete_callback([=] {
    for (const CLI::Option* option : options) {
      if (*builds && *option && !shared_names.contains(option->get_name())) {
        throw CLI::ExcludesError("--builds", option->get_name());
      }
    }
  });
}

void define_bench(CLI::App& program) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = add_command(
      program, "bench",
      "Run and verify a build cache workload on any file system, HTTP cache or gRPC cache",
      "poolfs bench /dev/shm/farm/host*/ --peak --duration 60s --fill 90 --prefill\n"
      "poolfs bench http://127.0.0.1:7470/cache --machine 0/48 --start-at $T --output 0.json\n"
      "poolfs bench --merge *.json --timeline\n"
      "poolfs bench http://host{0..7}:7470/cache --builds --rate 11000");
  command
      .add_option("DIR", arguments->workload.directories,
                  "One directory as each host sees it, comma-separated http:// URLs over which "
                  "names are hashed, or grpc://HOST:PORT/INSTANCE, from which nothing is removed")
      ->required();
  command
      .add_option("--http-token-file", arguments->token_file, "File with the URLs' Bearer token")
      ->type_name("FILE");
  add_load_options(command, *arguments);
  add_burst_options(command, arguments->workload.burst);
  add_cache_options(command, arguments->workload);
  add_check_options(command, arguments->workload);
  add_machine_options(command, *arguments);
  command.add_flag("--timeline", arguments->should_print_timeline,
                   "Print each second's completions, errors and latencies");
  command.add_flag("--per-directory", arguments->has_directory_tables,
                   "Print a table for each DIR");
  command.add_flag("--json", arguments->is_json, "Print the total and each DIR as JSON");
  add_build_options(command, *arguments);
  set_action(command, [arguments] { return run_bench(*arguments); });
}

const CommandRegistration kRegistration(define_bench);

}  // namespace
}  // namespace poolfs
