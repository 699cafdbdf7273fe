#include "cli/command.h"
#include "poolfs/admin.h"

namespace poolfs {
namespace {

struct UpgradeArguments {
  std::string location;
  UpgradeOptions options;
};

Result<int> run_upgrade(const UpgradeArguments& arguments) {
  const UpgradeReport report = TRY(upgrade_pool(arguments.location, arguments.options));
  if (report.previous_version == report.format_version) {
    fmt::print("{}: already has format version {}\n", arguments.location, report.format_version);
  } else {
    fmt::print("{}: upgraded from format version {} to {}, with {} names rewritten\n",
               arguments.location, report.previous_version, report.format_version,
               report.rewritten_name_count);
  }
  return kExitSuccess;
}

void define_upgrade(CLI::App& program) {
  auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& command = add_command(
      program, "upgrade",
      "Convert a pool of an earlier format in place. Unmount it on every host and stop its server "
      "first. After an interruption, run it again",
      "poolfs upgrade /dev/dax0.0");
  command.add_option("POOL", arguments->location, "Pool file or DAX device")->required();
  command.add_flag("--fence-hosts", arguments->options.should_fence_hosts,
                   "Declare every host dead that has not left the pool. Power off those that map "
                   "it first: if one resumes, it corrupts the pool");
  set_action(command, [arguments] { return run_upgrade(*arguments); });
}

const CommandRegistration kRegistration(define_upgrade);

}  // namespace
}  // namespace poolfs
