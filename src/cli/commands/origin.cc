#include <fcntl.h>

#include "cli/directory_source.h"
#include "cli/report_output.h"
#include "tools/prune/origin_filter.h"

namespace poolfs {
namespace {

struct OriginArguments {
  std::vector<std::string> paths;
  PoolArguments pool;  // Without a location, `paths` are on a mount.
};

Result<std::string> describe_origin(const DirectorySource& source,
                                    const std::filesystem::path& path) {
  if (path.empty()) return make_error(ENOENT);
  auto directory = source.open_directory(path, O_NOFOLLOW);
  std::string name = ".";
  if (!directory && directory.error().code != ENOTTY && path.has_filename()) {
    directory = source.open_directory(path.parent_path() / ".");
    name = path.filename();
  }
  const auto handle = TRY(std::move(directory));
  const Origin origin = TRY(handle->get_entry_state(name)).origin;
  if (!origin.is_known()) return "- - -";
  const std::string host = TRY(handle->find_host_name(origin.host_id));
  const std::string token = origin.has_token() ? TRY(handle->find_token_name(origin.uid)) : "";
  return fmt::format(
      "{} {} {}", prune::format_birth_time(origin.birth_time),
      host.empty() ? prune::format_host_id(origin.host_id) : escape_control_characters(host),
      token.empty() ? std::to_string(origin.uid) : "token:" + token);
}

Result<int> print_origins(const OriginArguments& arguments) {
  const auto source = TRY(DirectorySource::open(arguments.pool, /*is_read_only=*/true));
  int exit_status = kExitSuccess;
  for (const std::string& path : arguments.paths) {
    if (const Result<std::string> origin = describe_origin(*source, path)) {
      fmt::print("{} {}\n", *origin, escape_control_characters(path));
    } else {
      fmt::print(stderr, "poolfs: {}: {}\n", escape_control_characters(path),
                 describe_error(origin.error()));
      exit_status = kExitFailure;
    }
  }
  return exit_status;
}

void define_origin(CLI::App& program) {
  auto arguments = std::make_shared<OriginArguments>();
  CLI::App& command = add_command(
      program, "origin", "Print when, on which host and by which user or token files were created",
      "poolfs origin /mnt/pool/cache/ac/*");
  command
      .add_option("FILE", arguments->paths,
                  "Files on a poolfs mount, or with --pool paths from the root of the pool")
      ->required();
  add_pool_option(command, arguments->pool);
  set_action(command, [arguments] { return print_origins(*arguments); });
}

const CommandRegistration kRegistration(define_origin);

}  // namespace
}  // namespace poolfs
