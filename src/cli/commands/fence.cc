#include "cli/command.h"
#include "poolfs/admin.h"

namespace poolfs {
namespace {

struct FenceArguments {
  PoolArguments pool;
  uint32_t host_index = 0;
};

Result<int> run_fence(const FenceArguments& arguments) {
  const auto pool = TRY(open_pool_with_timeout(arguments.pool));
  TRY(fence_host(pool, arguments.host_index));
  fmt::print("{}: host {} is fenced and its space is recovered\n", arguments.pool.location,
             arguments.host_index);
  return kExitSuccess;
}

void define_fence(CLI::App& program) {
  auto arguments = std::make_shared<FenceArguments>();
  CLI::App& command = add_command(
      program, "fence",
      "Declare a host dead and recover its space. Power off a host that maps the pool first: if it "
      "resumes, it corrupts the pool",
      "poolfs fence /dev/dax0.0 17");
  add_pool_arguments(command, arguments->pool);
  add_count_option(command, "HOST", arguments->host_index, {0, kMaxHostCount - 1},
                   "Index of the host, as status shows it")
      ->required();
  set_action(command, [arguments] { return run_fence(*arguments); });
}

const CommandRegistration kRegistration(define_fence);

}  // namespace
}  // namespace poolfs
