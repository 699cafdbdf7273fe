// poolfs export and poolfs import.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "admin/striped_files.h"
#include "cli/command.h"
#include "common/units.h"
#include "frontend/access/token_file.h"
#include "tools/transfer/export_pool.h"
#include "tools/transfer/import_pool.h"

namespace poolfs {
namespace {

struct ExportArguments {
  PoolArguments pool;
  std::vector<std::string> striped_paths;
  bool includes_sealed = false;
  bool is_forced = false;
};

int report_omissions(const std::vector<std::string>& omissions) {
  for (const std::string& text : omissions) fmt::print(stderr, "poolfs: omitted {}\n", text);
  return omissions.empty() ? kExitSuccess : kExitFailure;
}

Result<int> run_export(const ExportArguments& arguments) {
  if (isatty(STDOUT_FILENO) != 0 || errno == EBADF) {
    return make_error(EINVAL, "standard output must be a file or a pipe, such as `> pool.tar`");
  }
  // The host must leave the pool also if the reader exits.
  std::signal(SIGPIPE, SIG_IGN);
  const bool is_striped = !arguments.striped_paths.empty();
  const auto pool =
      TRY(is_striped ? open_striped_files(arguments.striped_paths, arguments.is_forced)
                     : open_pool_with_timeout(arguments.pool));
  // Maintenance could evict entries from the copy of a striped pool.
  const auto file_system =
      TRY(FileSystem::join(pool, {.is_read_only = true, .has_maintenance_thread = !is_striped}));
  TRY(file_system->set_description("poolfs export"));
  const ExportReport report =
      TRY(export_pool(*file_system, STDOUT_FILENO, arguments.includes_sealed));
  if (fsync(STDOUT_FILENO) != 0 && errno != EINVAL) {
    return make_system_error("cannot write the stream");
  }
  fmt::print(stderr, "exported {} entries with {}\n", report.entry_count,
             format_size(report.byte_count));
  if (report.sealed_count != 0) {
    fmt::print(stderr, "omitted {} sealed subtrees or files; --include-sealed exports them\n",
               report.sealed_count);
  }
  return report_omissions(report.omissions);
}

Result<int> run_import(const PoolArguments& arguments) {
  if (isatty(STDIN_FILENO) != 0 || errno == EBADF) {
    return make_error(EINVAL, "standard input must be a file or a pipe, such as `< pool.tar`");
  }
  const auto file_system = TRY(FileSystem::join(TRY(open_pool_with_timeout(arguments))));
  TRY(file_system->set_description("poolfs import"));
  const auto restorer = TRY(Restorer::join(TRY(open_pool_with_timeout(arguments))));
  const bool had_tokens = TRY(load_token_file_version(*file_system)) != TokenFileVersion{};
  const ImportReport report = TRY(import_pool(*file_system, *restorer, STDIN_FILENO));
  if (const Result<void> result = reserve_revocation_space(*file_system); !result)
    spdlog::warn("cannot reserve space for `token revoke`: {}", describe_error(result.error()));
  fmt::print("imported {} entries with {}\n", report.entry_count, format_size(report.byte_count));
  if (report.oversized_count != 0) {
    fmt::print("dropped {} of them: cache entries for which the pool has no room\n",
               report.oversized_count);
  }
  for (const std::string& text : report.notices) fmt::print("{}\n", text);
  if (!had_tokens && TRY(load_token_file_version(*file_system)) != TokenFileVersion{}) {
    TRY(wait_for_listeners(*file_system));
    fmt::print(
        "imported the pool's first tokens: every listener now requires a token, unless it has "
        "--allow-anonymous\n");
  }
  return report_omissions(report.omissions);
}

void define_export(CLI::App& program) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = add_command(
      program, "export",
      "Write the files of a pool to standard output as a tar stream, while other hosts use it",
      "poolfs export /dev/shm/pool > pool.tar\n"
      "poolfs export --include-sealed --striped old/*/pool* > pool.tar");
  add_pool_arguments(command, arguments->pool);
  command.add_flag("--include-sealed", arguments->includes_sealed,
                   "Also export the sealed subtrees of the base image, as ordinary files");
  CLI::Option* pool = command.get_option("POOL")->required(false);
  CLI::Option* striped =
      command
          .add_option("--striped", arguments->striped_paths,
                      "In place of POOL: all files of a stopped striped pool, which stay unchanged")
          ->type_name("FILE")
          ->excludes(pool);
  command
      .add_flag("--force", arguments->is_forced,
                "Export striped files even if they may lack confirmed changes")
      ->needs(striped);
  set_action(command, [arguments, pool, striped] {
    if (!*pool && !*striped) throw CLI::RequiredError("POOL");
    return run_export(*arguments);
  });
}

void define_import(CLI::App& program) {
  auto arguments = std::make_shared<PoolArguments>();
  CLI::App& command = add_command(
      program, "import",
      "Add the files of an export on standard input to a pool. They replace files of the same name",
      "poolfs import /dev/shm/new-pool < pool.tar");
  add_pool_arguments(command, *arguments);
  set_action(command, [arguments] { return run_import(*arguments); });
}

const CommandRegistration kExportRegistration(define_export);
const CommandRegistration kImportRegistration(define_import);

}  // namespace
}  // namespace poolfs
