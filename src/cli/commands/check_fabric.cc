#include "cli/command.h"
#include "tools/fabric/fabric_check.h"

namespace poolfs {
namespace {

struct CheckFabricArguments {
  PoolArguments pool;
  FabricCheckOptions options;
  bool is_reset = false;
};

Result<int> run_check_fabric(const CheckFabricArguments& arguments) {
  const std::shared_ptr<Pool> pool = TRY(open_pool_with_timeout(arguments.pool));
  if (arguments.is_reset) {
    TRY(reset_fabric_check(*pool));
    return kExitSuccess;
  }
  const FabricReport report = TRY(check_fabric(*pool, arguments.options));
  fmt::print("CAS increments:    {}\npayloads verified: {}\nordering checks:   {}\n",
             report.increment_count, report.payload_count, report.ordering_check_count);
  for (const std::string& violation : report.violations) fmt::print("FAILED: {}\n", violation);
  if (!report.violations.empty()) return kExitFailure;
  fmt::print("passed: no violation among {} hosts\n", arguments.options.host_count);
  return kExitSuccess;
}

void define_check_fabric(CLI::App& program) {
  const auto arguments = std::make_shared<CheckFabricArguments>();
  CLI::App& command = add_command(program, "check-fabric",
                                  "Verify 16-byte CAS and write visibility between hosts; run it "
                                  "on each, on a zero-filled pool",
                                  "poolfs check-fabric /dev/dax0.0 --hosts 4");
  add_pool_arguments(command, arguments->pool);
  add_count_option(command, "--hosts", arguments->options.host_count, {2, kMaxFabricHosts},
                   "Number of hosts that run the check");
  add_duration_option(command, "--duration", arguments->options.duration,
                      "How long the probes run");
  add_duration_option(command, "--timeout", arguments->options.timeout,
                      "How long to wait for the other hosts");
  command.add_flag("--reset", arguments->is_reset, "Only clear what an interrupted check left");
  set_action(command, [arguments] { return run_check_fabric(*arguments); });
}

const CommandRegistration kRegistration(define_check_fabric);

}  // namespace
}  // namespace poolfs
