#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "common/net/socket_address.h"
#include "tools/replicas/replication_report.h"
#include "tools/replicas/table_repair.h"

namespace poolfs {
namespace {

// --force disregards a replica that does not answer, so a busy one must not count as stopped.
constexpr std::chrono::seconds kStatusTimeout{15};

struct PromoteArguments {
  PoolArguments pool;
  bool is_forced = false;
};

Result<int> run_promote(const PromoteArguments& arguments) {
  const std::string& location = arguments.pool.location;
  if (!location.starts_with(kTcpScheme)) {
    return make_error(EINVAL, "{}: POOL must be the tcp:// URL of the running servers", location);
  }
  const TokenKey key = TRY(load_token_key(arguments.pool.options.token_file));
  const PoolUrl url = TRY(parse_pool_url(location));
  if (arguments.is_forced) {
    for (const auto& [machine, new_name] : TRY(rename_moved_machines(url, key)))
      fmt::print("{} has the files of {}, and takes its place\n", new_name, machine);
  }
  const std::vector<MemberReport> members =
      fetch_member_reports(url, key, {.timeout = kStatusTimeout});
  int exit_status = kExitSuccess;
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].find_primary() != nullptr) {
      fmt::print("member {}: has a primary\n", index);
    } else if (const auto address = check_machine_names(url, index, key).and_then([&] {
                 return promote_replica(members[index], key, arguments.is_forced);
               })) {
      fmt::print("member {}: promoted {}\n", index, *address);
    } else {
      fmt::print(stderr, "member {}: {}\n", index, describe_error(address.error()));
      exit_status = kExitFailure;
    }
  }
  return exit_status;
}

void define_promote(CLI::App& program) {
  const auto arguments = std::make_shared<PromoteArguments>();
  CLI::App& command = add_command(
      program, "promote", "Give each replicated member a primary again, after two failures at once",
      "poolfs promote tcp://cache0+cache1+cache2 --token-file /etc/poolfs/token");
  add_pool_arguments(command, arguments->pool);
  command.add_flag("--force", arguments->is_forced,
                   "Promote a copy although the other cannot be compared with it. That one must be "
                   "stopped, and any later changes that it has are lost");
  set_action(command, [arguments] { return run_promote(*arguments); });
}

const CommandRegistration kRegistration(define_promote);

}  // namespace
}  // namespace poolfs
