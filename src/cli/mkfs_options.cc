#include "cli/mkfs_options.h"

#include <pwd.h>

#include <optional>

#include "cli/progress_line.h"
#include "common/os/child_process.h"
#include "common/units.h"
#include "pool/partition_set.h"

namespace poolfs {
namespace {

template <typename Count>
void add_capacity_option(CLI::App& command, const std::string& name, Count& count,
                         const std::string& description) {
  add_count_option(command, name, count, {1, INT32_MAX}, description)->group("Capacity options");
}

std::string format_progress(const MakePoolProgress& progress) {
  switch (progress.phase) {
    case MakePoolProgress::Phase::kScanning:
      return fmt::format("scanning the base directory: {} names", progress.completed);
    case MakePoolProgress::Phase::kAllocating:
      return fmt::format("allocating {}", format_size(progress.total));
    case MakePoolProgress::Phase::kCopying:
      break;
  }
  return fmt::format("writing the base image: {} of {}", format_size(progress.completed),
                     format_size(progress.total));
}

// logind's RemoveIPC, which is on by default, exempts system users and users who linger.
bool is_removed_at_logout(const std::filesystem::path& path) {
  constexpr uid_t kFirstRegularUserId = 1000;
  std::error_code error;
  if (geteuid() < kFirstRegularUserId ||
      !weakly_canonical(absolute(path, error), error).native().starts_with("/dev/shm/") ||
      !std::filesystem::exists(fmt::format("/run/systemd/users/{}", geteuid()), error)) {
    return false;
  }
  const passwd* user = getpwuid(geteuid());  // NOLINT(concurrency-mt-unsafe): the only caller.
  if (user != nullptr &&
      std::filesystem::exists(fmt::format("/var/lib/systemd/linger/{}", user->pw_name), error)) {
    return false;
  }
  const Result<ProcessResult> setting =
      run_process({"busctl", "get-property", "org.freedesktop.login1", "/org/freedesktop/login1",
                   "org.freedesktop.login1.Manager", "RemoveIPC"},
                  std::chrono::minutes(1));
  return !setting || setting->standard_output != "b false\n";
}

}  // namespace

void add_temporary_option(CLI::App& command, bool& is_temporary) {
  command.add_flag("--temporary", is_temporary,
                   "Create the pool even if logind will delete it at your last logout");
}

Result<void> check_pool_survives_logout(const std::filesystem::path& path) {
  if (!is_removed_at_logout(path)) return {};
  return make_error(EPERM,
                    "{}: logind would delete this pool at your last logout (RemoveIPC); run "
                    "`loginctl enable-linger`, or accept that with --temporary",
                    path.native());
}

void add_mkfs_options(CLI::App& command, MakePoolOptions& options) {
  add_size_option(command, "--size", options.size, "Total size, except for a DAX device");
  const auto store_partition_count = [&options](const std::string& text) {
    options.partition_count =
        text == "auto" ? 0 : parse_count_argument("--partitions", text, {2, kMaxPartitionCount});
  };
  command
      .add_option_function<std::string>(
          "--partitions", store_partition_count,
          "Number of partitions. `serve --machines` defaults to `auto`: the existing pool's, or "
          "twice the machines, up to 64")
      ->type_name("N");
  command
      .add_flag("--random-placement", options.places_inodes_at_random,
                "For tests: place each inode in a random partition")
      ->group("");
  CLI::Option* base =
      command
          .add_option_function<std::string>(
              "--base", [&options](const std::string& path) { options.base_directory = path; },
              "Directory that becomes the base image")
          ->check(CLI::Validator(CLI::ExistingDirectory).description(""))
          ->type_name("DIR");
  command
      .add_option("--seal", options.sealed_paths,
                  "Subtree of the base image that is immutable, so that the kernel may cache it; "
                  "repeatable")
      ->allow_extra_args(false)
      ->needs(base)
      ->type_name("PATH");
  add_duration_option(command, "--lease", options.lease,
                      "Time without a heartbeat after which a host is expired");
  command.add_flag_callback(
      "--no-checksums", [&options] { options.has_checksums = false; },
      "Store no checksums, so that a flipped bit goes unnoticed");
  command.add_flag("--force", options.should_overwrite,
                   "Overwrite an existing pool or other data, unless it is in use");
  add_capacity_option(command, "--max-entries", options.max_entries,
                      "Inodes plus names outside the base image, such as 20M; a file takes two");
  add_capacity_option(command, "--max-hosts", options.max_hosts, "Mounts that can join at once");
  add_capacity_option(command, "--records", options.record_count,
                      "Record heap size (default: from --max-entries)");
  add_capacity_option(command, "--word-lines", options.word_line_count,
                      "Word heap size (default: from --max-entries)");
  add_capacity_option(command, "--listing-pages", options.listing_page_count,
                      "Listing heap size (default: from --max-entries)");
}

Result<void> run_mkfs(const std::filesystem::path& path, MakePoolOptions options) {
  if (options.partition_count == 0)
    return make_error(EINVAL, "--partitions auto needs `poolfs serve --machines`; give a number");
  ProgressLine line;
  std::optional<MakePoolProgress::Phase> phase;
  options.report_progress = [&](const MakePoolProgress& progress) {
    line.show_text(format_progress(progress),
                   std::exchange(phase, progress.phase) != progress.phase);
  };
  Result<void> result = make_pool(path, options);
  line.clear_line();
  return result;
}

}  // namespace poolfs
