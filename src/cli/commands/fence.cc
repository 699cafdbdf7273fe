#include "admin/admin.h"
#include "cli/command.h"

namespace poolfs {
namespace {

struct FenceArguments {
  PoolArguments pool;
  uint32_t host_index = 0;
  FenceOptions options;
};

Result<int> run_fence(const FenceArguments& arguments) {
  const auto pool = TRY(open_pool_with_timeout(arguments.pool));
  if (TRY(fence_host(pool, arguments.host_index, arguments.options)) == FenceOutcome::kRecovered) {
    fmt::print("{}: host {} is fenced and its space is recovered\n", arguments.pool.location,
               arguments.host_index);
  } else {
    fmt::print(
        "{}: host {} is expired, and its locks are broken. It maps the pool and may only be "
        "paused, so it keeps its record and space; if it is gone, add --powered-off\n",
        arguments.pool.location, arguments.host_index);
  }
  std::fflush(stdout);
  if (const Result<void> result = recount_cache_trees(pool); !result) {
    fmt::print(stderr,
               "poolfs: the sizes of the cache trees may lack the host's last writes: {}; repeat "
               "`poolfs cache create` to count them\n",
               describe_error(result.error()));
  }
  return kExitSuccess;
}

void define_fence(CLI::App& program) {
  auto arguments = std::make_shared<FenceArguments>();
  CLI::App& command = add_command(
      program, "fence",
      "Exclude a failed host and recover its space. A host that maps the pool is only expired, "
      "unless its process on this machine is gone or --powered-off is given",
      "poolfs fence /dev/dax0.0 17 --powered-off");
  add_pool_arguments(command, arguments->pool);
  add_count_option(command, "HOST", arguments->host_index, {0, kMaxHostCount - 1},
                   "Index of the host, as status shows it")
      ->required();
  command.add_flag("--powered-off", arguments->options.is_powered_off,
                   "State that the host's process is gone for good, as after a power loss or a "
                   "reboot. If a host that maps the pool resumes, it corrupts the pool");
  set_action(command, [arguments] { return run_fence(*arguments); });
}

const CommandRegistration kRegistration(define_fence);

}  // namespace
}  // namespace poolfs
