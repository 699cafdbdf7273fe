// poolfs_fault records what clients of real mounts send and get, and checks the record against the
// promises in docs/guarantees.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "checker/checker.h"
#include "checker/registers.h"
#include "checker/summary.h"
#include "client/workload.h"
#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

constexpr size_t kMaxPrintedViolationCount = 5;

struct Arguments {
  std::string scenario;
  ExperimentOptions experiment;
  int seconds = 30;
  Parameters parameters;
  ClientIdentity identity;
  std::filesystem::path mount;
  std::string fault_kind;
  std::optional<uint16_t> killed_client;
  bool should_wait_for_input = false;
  std::string listen_address;
};

void check_history_directory(const std::filesystem::path& directory) {
  const History history = load_history(directory);
  if (history.events.empty()) throw std::runtime_error(directory.string() + ": no events");
  fmt::print("{}", summarize_history(history));
  const std::vector<Violation> violations = check_history(history);
  std::map<std::string, size_t> counts;
  for (const Violation& violation : violations) {
    const std::string label = fmt::format("P{}", static_cast<int>(violation.promise));
    if (++counts[label] <= kMaxPrintedViolationCount) fmt::print("{}", format_violation(violation));
  }
  if (violations.empty()) return fmt::print("  no violation\n");
  std::string message = "violations:";
  for (const auto& [label, count] : counts) message += fmt::format(" {} of {}", count, label);
  throw std::runtime_error(message);
}

void run_scenario(const std::string& name, ExperimentOptions options) {
  const TemporaryDirectory temporary_directory;
  if (options.history_directory.empty()) options.history_directory = temporary_directory.get_path();
  fmt::print("{}: {}, {} hosts, load {}\n", name, options.transports.pool, options.host_count,
             options.load);
  const Scenario scenario = get_scenario_factories().at(name)(options);
  std::exception_ptr failure;
  // The history often explains a failure, so it is checked in any case.
  const auto record_failure = [&](const std::function<void()>& action) {
    try {
      action();
    } catch (const std::exception& error) {
      fmt::print("  {}\n", error.what());
      if (!failure) failure = std::current_exception();
    }
  };
  record_failure([&] {
    Experiment experiment(options, scenario.setup);
    // Also after a failure, so that the clients stop before their mounts do.
    record_failure([&] { fmt::print("  {}\n", scenario.inject_faults(experiment)); });
    experiment.finish();
    fmt::print("  fsck passed\n");
  });
  check_history_directory(options.history_directory);
  if (failure) std::rethrow_exception(failure);
}

void record_external_fault(const Arguments& arguments) {
  Recorder recorder(arguments.identity);
  Event fault{.kind = arguments.fault_kind == "kill" ? EventKind::kKill : EventKind::kPause,
              .host = arguments.identity.host};
  if (arguments.killed_client) fault.object = *arguments.killed_client + 1;
  if (arguments.should_wait_for_input) {
    recorder.record_invocation(fault);
    fmt::print("recording\n");
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    fault.return_time = recorder.get_time();
  } else {
    fault.allow_fence();
    recorder.record_invocation(fault);
    std::this_thread::sleep_for(std::chrono::seconds(arguments.seconds));
    fault.return_time = recorder.get_time();
    // The window has slack at both ends, so the fault is certain to last only in its middle third.
    const Time third = (fault.return_time - fault.invoke_time) / 3;
    fault.set_progress_interval(fault.invoke_time + third, fault.return_time - third);
  }
  fault.result = 0;
  recorder.record_reply(fault);
}

void define_run(CLI::App& program, Arguments& arguments) {
  ExperimentOptions& options = arguments.experiment;
  CLI::App& run = *program.add_subcommand("run", "Run a scenario on this machine and check it");
  run.add_option("scenario", arguments.scenario)
      ->required()
      ->check(CLI::IsMember(get_scenario_factories()));
  run.add_option("--transport", options.transports.pool)->check(CLI::IsMember({"mmap", "tcp"}));
  run.add_option("--fuse-transport", options.transports.fuse);
  run.add_option("--hosts", options.host_count)->check(CLI::Range(6, 256));
  run.add_option("--replicas", options.replica_count, "Copies of each member")
      ->check(CLI::Range(1, 2));
  run.add_option("--servers", options.server_count, "Partitions of the pool")
      ->check(CLI::Range(1, 64));
  run.add_flag("--random-placement", options.places_inodes_at_random, "Of inodes in partitions");
  run.add_option("--load", options.load, "Multiple of the peak load")->check(CLI::PositiveNumber);
  run.add_option("--seconds", arguments.seconds)->check(CLI::PositiveNumber);
  run.add_option("--size", options.pool_size, "Pool size")->transform(CLI::AsSizeValue(false));
  run.add_flag("--pin", options.should_pin, "Pin every second directory of the workload");
  run.add_flag("--preload", options.should_preload,
               "Start three of four clients with `poolfs run`");
  CLI::Option* cache_tree = run.add_flag("--cache-tree", options.should_use_cache_tree,
                                         "Work in a cache tree, through the mounts and over HTTP");
  run.add_flag("--grpc", options.should_use_grpc, "Also store and fetch action results over gRPC")
      ->needs(cache_tree);
  run.add_option("--mount-option", options.mount_options, "Option for each `poolfs mount`");
  run.add_option("--history", options.history_directory, "Keep the history in this new directory")
      ->check(CLI::NonexistentPath);
  run.callback([&] {
    options.duration = std::chrono::seconds(arguments.seconds);
    run_scenario(arguments.scenario, options);
  });
}

// The parts of a run, for mounts on several machines.
void define_parts(CLI::App& program, Arguments& arguments) {
  ClientIdentity& identity = arguments.identity;
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = program.add_subcommand(name, description)->callback(action);
    command->add_option("history", identity.history_directory, "History directory")->required();
    return command;
  };
  const auto add_recorder = [&](const char* name, const char* description, auto action) {
    CLI::App* command = add_command(name, description, action);
    command->add_option("--host", identity.host, "Number of the host")->required();
    command->add_option("--client", identity.client, "Number, unique in the history")->required();
    command->add_option("--clock", identity.clock_address, "HOST:PORT of serve-clock");
    return command;
  };
  const auto add_client = [&](const char* name, const char* description, auto action) {
    CLI::App* command = add_recorder(name, description, [&arguments, action] {
      Session session(arguments.mount, arguments.identity);
      action(session);
    });
    command->add_option("mount", arguments.mount, "Mount point")->required();
    command->add_option("--http-url-file", identity.http_url_file,
                        "Also use the HTTP listener whose URL is in this file");
    return command;
  };

  CLI::App* init = add_command("init", "Create a history directory", [&] {
    save_parameters(identity.history_directory, arguments.parameters);
  });
  init->add_option("--lease-seconds", arguments.parameters.lease_seconds, "The pool's lease");
  init->add_option("--reconnect-timeout-seconds", arguments.parameters.reconnect_timeout_seconds,
                   "The mounts' --reconnect-timeout");
  init->add_flag("--cache-tree", arguments.parameters.is_cache_tree,
                 "Each `mount` is a cache tree directly below a mount point");
  add_client("prepare", "Create the shared objects", std::mem_fn(&Session::create_objects));
  add_client("client", "Run the workload until SIGTERM",
             [&](Session& session) { run_workload(session, arguments.experiment.load); })
      ->add_option("--load", arguments.experiment.load, "Multiple of the peak load")
      ->check(CLI::PositiveNumber);
  add_client("lock-client", "Increment counters under locks until SIGTERM", run_lock_workload);
  add_client("change-directories", "Replace directories of a cache tree", change_directories);
  add_client("audit", "Observe every object once", audit_objects);
  CLI::App* fault =
      add_recorder("record-fault", "Record a fault of a host (65535: all) from now on",
                   [&] { record_external_fault(arguments); });
  fault->add_option("kind", arguments.fault_kind)
      ->required()
      ->check(CLI::IsMember({"kill", "pause"}));
  fault->add_option("--seconds", arguments.seconds)->check(CLI::PositiveNumber);
  fault
      ->add_flag("--until-end-of-input", arguments.should_wait_for_input,
                 "Print a line, and end the fault with standard input. It includes no fence")
      ->excludes("--seconds");
  fault->add_option("--killed-client", arguments.killed_client, "The kill hits this client");
  add_command("check", "Check a history",
              [&] { check_history_directory(identity.history_directory); });
  add_command("export", "Print a history's register operations as JSON lines", [&] {
    const History history = load_history(identity.history_directory);
    export_registers(build_registers(history, index_writes(history)), std::cout);
  });
  program.add_subcommand("serve-clock", "Serve the timestamps of a run on several machines")
      ->callback([&] { serve_clock(arguments.listen_address); })
      ->add_option("address", arguments.listen_address, "HOST:PORT")
      ->required();
}

}  // namespace
}  // namespace poolfs::fault

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  poolfs::fault::Arguments arguments;
  CLI::App program("Black-box check of poolfs's promises");
  program.require_subcommand(1);
  define_run(program, arguments);
  define_parts(program, arguments);
  try {
    CLI11_PARSE(program, argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "poolfs_fault: {}\n", error.what());
    return 1;
  }
}
