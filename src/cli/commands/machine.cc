#include <fmt/format.h>

#include "cli/change_progress.h"
#include "cli/command.h"
#include "cli/report_output.h"
#include "tools/replicas/machine_change.h"

namespace poolfs {
namespace {

struct MachineArguments {
  PoolArguments pool;
  MachineChange change;
  bool should_print_json = false;
};

nlohmann::ordered_json make_machines_json(const MachineTable& table) {
  auto machines = nlohmann::ordered_json::array();
  for (const std::string& machine : table.list_machines()) {
    std::array<std::vector<size_t>, 3> partitions;  // By the index in list_sites().
    for (size_t index = 0; index < table.partitions.size(); ++index) {
      const std::vector<ReplicaSite> sites = table.partitions[index].list_sites();
      const auto site = std::ranges::find(sites, machine, &ReplicaSite::machine);
      if (site != sites.end()) partitions.at(site - sites.begin()).push_back(index);
    }
    machines.push_back({{"machine", machine},
                        {"primaries", partitions[0]},
                        {"backups", partitions[1]},
                        {"leaving", partitions[2]}});
  }
  return machines;
}

void print_machines(const MachineTable& table) {
  const auto format_list = [](const std::vector<size_t>& indices) {
    return fmt::to_string(fmt::join(indices, ","));
  };
  constexpr std::string_view kRow = "{:<24}  {:<16}  {:<16}  {}\n";
  fmt::print(kRow, "MACHINE", "PRIMARIES", "BACKUPS", "LEAVING");
  for (const auto& machine : make_machines_json(table)) {
    fmt::print(kRow, escape_control_characters(machine["machine"].get<std::string>()),
               format_list(machine["primaries"]), format_list(machine["backups"]),
               format_list(machine["leaving"]));
  }
}

Result<int> run_listing(const MachineArguments& arguments) {
  const MachineTable table =
      TRY(load_machine_table(TRY(parse_pool_url(arguments.pool.location)),
                             TRY(load_token_key(arguments.pool.options.token_file))));
  if (arguments.should_print_json) {
    print_json_line({{"pool", arguments.pool.location}, {"machines", make_machines_json(table)}});
  } else {
    print_machines(table);
  }
  return kExitSuccess;
}

Result<int> run_change(const MachineArguments& arguments) {
  ProgressLine progress;
  const Result<MachineTable> table =
      change_machines(TRY(parse_pool_url(arguments.pool.location)),
                      TRY(load_token_key(arguments.pool.options.token_file)), arguments.change,
                      make_change_observer(progress));
  progress.clear_line();
  print_machines(TRY(table));
  for (const std::string& machine : arguments.change.removed_machines)
    fmt::print("{} has no replica, and can be stopped\n", machine);
  return kExitSuccess;
}

void define_machine(CLI::App& program) {
  const std::string example = "poolfs machine add tcp://cache0+cache1+cache2 cache3";
  CLI::App& machine = add_command(program, "machine",
                                  "Add and remove the machines of a pool that is in use", example);
  machine.require_subcommand(1);
  auto arguments = std::make_shared<MachineArguments>();

  CLI::App& add = add_command(machine, "add",
                              "Move an equal share of the replicas to further machines, on which "
                              "`poolfs serve` runs. After an interruption, run it again",
                              example);
  add_pool_arguments(add, arguments->pool);
  add.add_option("MACHINE", arguments->change.added_machines, "HOST or HOST:PORT")->required();
  set_action(add, [arguments] { return run_change(*arguments); });

  CLI::App& remove = add_command(machine, "remove",
                                 "Move all replicas off machines, which may be lost. Returns when "
                                 "they can be stopped. After an interruption, run it again",
                                 "poolfs machine remove tcp://cache0+cache1+cache2 cache1");
  add_pool_arguments(remove, arguments->pool);
  remove.add_option("MACHINE", arguments->change.removed_machines, "HOST or HOST:PORT")->required();
  remove
      .add_option("--add", arguments->change.added_machines,
                  "A new machine that replaces a removed one. Repeatable")
      ->type_name("MACHINE")
      ->allow_extra_args(false);
  set_action(remove, [arguments] { return run_change(*arguments); });

  CLI::App& list = add_command(machine, "list", "List the machines and their partitions",
                               "poolfs machine list tcp://cache0+cache1+cache2");
  add_pool_arguments(list, arguments->pool);
  list.add_flag("--json", arguments->should_print_json, "Print one line of JSON");
  set_action(list, [arguments] { return run_listing(*arguments); });
}

const CommandRegistration kRegistration(define_machine);

}  // namespace
}  // namespace poolfs
