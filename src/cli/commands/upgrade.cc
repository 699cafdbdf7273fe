#include <thread>

#include "cli/command.h"
#include "poolfs/admin.h"
#include "tools/replicas/activate_level.h"

namespace poolfs {
namespace {

// A replica learns the level of a restarted arbiter only at its next poll.
constexpr std::chrono::seconds kArbiterTimeout{3};
constexpr std::chrono::milliseconds kArbiterPollInterval{100};

struct UpgradeArguments {
  PoolArguments pool;
  UpgradeOptions options;
  bool adds_only_checksums = false;
  bool should_activate = false;
};

Result<int> add_base_checksums(const PoolArguments& pool) {
  const bool is_added = TRY(add_image_checksums(TRY(open_pool_with_timeout(pool))));
  fmt::print(
      "{}: {}\n", pool.location,
      is_added ? "added checksums to the base image" : "the base image needs no checksums added");
  return kExitSuccess;
}

Result<int> run_activation(const PoolArguments& arguments) {
  const auto pool = TRY(open_pool_with_timeout(arguments));
  std::vector<MemberReport> members;
  const auto deadline = std::chrono::steady_clock::now() + kArbiterTimeout;
  while (pool->is_remote()) {
    members = fetch_member_reports(TRY(parse_pool_url(arguments.location)),
                                   TRY(load_token_key(arguments.options.token_file)),
                                   {.timeout = kCommandReconnectTimeout});
    if (check_arbiter_levels(members) || std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(kArbiterPollInterval);
  }
  const uint32_t previous_level = TRY(activate_highest_level(pool, members));
  if (previous_level == get_highest_level()) {
    fmt::print("{}: level {} is already active\n", arguments.location, previous_level);
  } else {
    fmt::print("{}: raised the active level from {} to {}\n", arguments.location, previous_level,
               get_highest_level());
  }
  return kExitSuccess;
}

Result<int> run_upgrade(const UpgradeArguments& arguments) {
  if (arguments.should_activate) return run_activation(arguments.pool);
  if (arguments.adds_only_checksums) return add_base_checksums(arguments.pool);
  const std::string& location = arguments.pool.location;
  const UpgradeReport report = TRY(upgrade_pool(location, arguments.options));
  if (report.previous_version == report.format_version) {
    fmt::print("{}: already has format version {}\n", location, report.format_version);
  } else {
    fmt::print("{}: upgraded from format version {} to {}, with {} names rewritten\n", location,
               report.previous_version, report.format_version, report.rewritten_name_count);
  }
  // The conversion has succeeded, also for a pool that is full or cannot be joined through its
  // file.
  if (const Result<int> result = add_base_checksums(arguments.pool); !result) {
    fmt::print(stderr,
               "poolfs: the base image may lack checksums: {}; then run `poolfs upgrade "
               "--base-checksums`\n",
               describe_error(result.error()));
  }
  return kExitSuccess;
}

void define_upgrade(CLI::App& program) {
  auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& command =
      add_command(program, "upgrade",
                  "Convert a pool of an earlier format in place, and add checksums "
                  "to its base image. Unmount it on every host and stop its server "
                  "first. After an interruption, run it again",
                  "poolfs upgrade /dev/dax0.0 --fence-hosts\n"
                  "poolfs upgrade tcp://cache0+cache1+cache2 --activate --token-file token");
  command
      .add_option("POOL", arguments->pool.location,
                  "Pool file or DAX device, or with --activate or --base-checksums also a URL")
      ->required();
  command.add_flag("--fence-hosts", arguments->options.should_fence_hosts,
                   "Declare every host dead that has not left the pool. Power off those that map "
                   "it first: if one resumes, it corrupts the pool. Required for a DAX device");
  command.add_flag("--base-checksums", arguments->adds_only_checksums,
                   "Only add the checksums. The pool may be in use, partitioned or replicated");
  command
      .add_flag("--activate", arguments->should_activate,
                "Only raise the pool's active level to that of this release, once all hosts and "
                "servers run it. The pool may be in use. Earlier releases refuse it afterwards")
      ->excludes("--fence-hosts", "--base-checksums");
  add_token_option(command, arguments->pool.options);
  set_action(command, [arguments] { return run_upgrade(*arguments); });
}

const CommandRegistration kRegistration(define_upgrade);

}  // namespace
}  // namespace poolfs
