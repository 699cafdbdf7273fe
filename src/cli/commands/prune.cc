#include <spdlog/spdlog.h>

#include <atomic>
#include <charconv>
#include <thread>

#include "cli/directory_source.h"
#include "cli/progress_line.h"
#include "cli/report_output.h"
#include "common/os/descriptor_limit.h"
#include "common/thread/interruptible_sleep.h"
#include "common/units.h"
#include "frontend/access/token_table.h"
#include "tools/prune/pruner.h"

namespace poolfs {
namespace {

using prune::PruneReport;

constexpr uint64_t kMaxPrintedFailures = 20;
constexpr std::chrono::seconds kWatchLogInterval{60};

struct PruneArguments {
  prune::PruneOptions options{.directory = {}, .thread_count = 8};
  PoolArguments pool;  // Without a location, the directory is on a mount.
  std::optional<std::string> token_name;
  uint64_t max_size = 0;
  std::chrono::milliseconds max_age{};
  bool is_watching = false;
  std::chrono::milliseconds interval = std::chrono::seconds(1);
  bool is_verbose = false;
};

// Read as bytes or seconds, "--max-size 300" or "--max-age 7" would empty the cache.
std::string check_target_unit(const std::string& text) {
  return has_unit(text) || text == "0" ? "" : fmt::format("'{}' needs a unit", text);
}

void parse_min_free(const std::string& text, prune::PruneOptions& options) {
  if (!text.ends_with('%')) {
    const Result<uint64_t> size = parse_size(text);
    if (!size) throw CLI::ValidationError("--min-free", describe_error(size.error()));
    options.min_free_bytes = *size;
    return;
  }
  const double fraction = parse_percentage(text).value_or(1);
  if (fraction >= 1) {
    throw CLI::ValidationError("--min-free", text + " is not a percentage from 0 to below 100");
  }
  options.min_free_fraction = fraction;
}

class PruneCommand {
 public:
  explicit PruneCommand(const PruneArguments& arguments)
      : arguments_(arguments), pruner_(arguments.options, make_observer()) {}

  Result<int> prune_once() {
    const PruneReport report = TRY(run_pass());
    fmt::print("{}\n", format_summary(report));
    if (report.other_files.count > 0) fmt::print("{}\n", format_other_files(report.other_files));
    std::fflush(stdout);
    if (report.failure_count > 0) {
      return make_error(EIO, "{} files or directories could not be pruned", report.failure_count);
    }
    if (!report.unmet_target.empty()) return make_error(ENOSPC, "{}", format_warning(report));
    return kExitSuccess;
  }

  // Logs the first eviction or warning at once, and then at most one of each per interval.
  Result<int> watch_directory(const std::stop_token& stop_token) {
    PruneReport total;
    std::chrono::steady_clock::time_point next_summary_time;
    std::chrono::steady_clock::time_point next_warning_time;
    bool has_logged_other_files = false;
    for (;; sleep_unless_stopped(arguments_.interval, stop_token)) {
      Result<PruneReport> result = run_pass();
      if (stop_token.stop_requested()) return kExitSuccess;
      // A host gives EIO while its memory server is unreachable, and recovers by itself.
      if (!result && result.error().code == EIO) {
        const char* source = arguments_.pool.location.empty() ? "mount" : "pool";
        result =
            PruneReport{.unmet_target = fmt::format("the {} gives I/O errors; retrying", source)};
      }
      const PruneReport report = TRY(std::move(result));
      total.removed_count += report.removed_count;
      total.removed_bytes += report.removed_bytes;
      total.removed_directory_count += report.removed_directory_count;
      total.changed_count += report.changed_count;
      const auto now = std::chrono::steady_clock::now();
      if (total.removed_count + total.removed_directory_count > 0 && now >= next_summary_time) {
        spdlog::info("{}", format_summary(std::exchange(total, {})));
        next_summary_time = now + kWatchLogInterval;
        printed_failure_count_ = 0;
      }
      const bool should_warn = !report.unmet_target.empty() && now >= next_warning_time;
      if (report.other_files.count > 0 && (!has_logged_other_files || should_warn)) {
        spdlog::info("{}", format_other_files(report.other_files));
        has_logged_other_files = true;
      }
      if (should_warn) {
        spdlog::warn("{}", format_warning(report));
        next_warning_time = now + kWatchLogInterval;
      }
    }
  }

 private:
  prune::PruneObserver make_observer() {
    prune::PruneObserver observer;
    observer.report_progress = [this](const PruneReport& report) {
      if (arguments_.is_watching) return;
      progress_.show_text(
          fmt::format("scanned {} files, {}", report.scanned_count, format_summary(report)));
    };
    observer.report_removal = [this](const prune::CacheFile& file) {
      if (!arguments_.is_verbose && !arguments_.options.is_dry_run) return;
      progress_.clear_line();
      fmt::print("{}\n", format_path(file.get_path()));
    };
    observer.report_failure = [this](const std::string& path, const Error& error) {
      if (printed_failure_count_++ >= kMaxPrintedFailures) return;
      progress_.clear_line();
      fmt::print(stderr, "poolfs: {}: {}\n", format_path(path), describe_error(error));
    };
    return observer;
  }

  Result<PruneReport> run_pass() {
    const auto report = pruner_.run_pass().and_then([&](PruneReport pass) -> Result<PruneReport> {
      if (arguments_.is_watching) TRY(pruner_.prefetch_scan());
      return pass;
    });
    progress_.clear_line();
    std::fflush(stdout);
    if (report) return *report;
    return make_error(report.error().code, "{}: {}", format_path(""),
                      describe_error(report.error()));
  }

  std::string format_path(const std::string& path) const {
    const std::filesystem::path& directory = arguments_.options.directory;
    return escape_control_characters((path.empty() ? directory : directory / path).native());
  }

  std::string format_summary(const PruneReport& report) const {
    std::string summary =
        fmt::format("{} {} files ({})", arguments_.options.is_dry_run ? "would remove" : "removed",
                    report.removed_count, format_size(report.removed_bytes));
    if (report.removed_directory_count > 0) {
      summary += fmt::format(" and {} empty directories", report.removed_directory_count);
    }
    if (report.changed_count == 0) return summary;
    return fmt::format("{}, kept {} that were open or used since the scan", summary,
                       report.changed_count);
  }

  std::string format_other_files(const prune::OtherFiles& files) const {
    return fmt::format(
        "left {} files ({}) that are not cache entries, such as {}; see `poolfs cache create "
        "--help`",
        files.count, format_size(files.byte_count), format_path(files.largest_path));
  }

  std::string format_warning(const PruneReport& report) const {
    return fmt::format("{}: {}", format_path(""), report.unmet_target);
  }

  const PruneArguments& arguments_;
  ProgressLine progress_;
  std::atomic<uint64_t> printed_failure_count_ = 0;
  prune::Pruner pruner_;
};

// A misspelled name would match no entry, and so look like a success.
Result<void> check_token_exists(const DirectorySource& source, const PruneArguments& arguments) {
  const std::string& name = *arguments.token_name;
  const auto stored_name =
      source.open_directory(arguments.options.directory).and_then([&](auto root) {
        return root->find_token_name(compute_token_id(name));
      });
  if (!stored_name)
    return add_error_context(arguments.options.directory.native(), stored_name.error());
  if (!name.empty() && *stored_name == name) return {};
  return make_error(ENOENT, "the pool has no token named {:?}", name);
}

Result<int> run_prune(PruneArguments arguments) {
  prune::PruneOptions& options = arguments.options;
  if (!options.is_dry_run && arguments.pool.location.empty())
    TRY(check_mount_writable(options.directory));
  // Each of the --jobs threads holds a few dozen descriptors in a deep tree.
  TRY(raise_descriptor_limit());
  const auto source = TRY(DirectorySource::open(arguments.pool, options.is_dry_run));
  options.open_directory = [&source](const auto& path) { return source->open_directory(path); };
  if (arguments.token_name) TRY(check_token_exists(*source, arguments));
  PruneCommand prune(arguments);
  if (arguments.is_watching) return prune.watch_directory(source->get_stop_token());
  Result<int> result = prune.prune_once();
  // The pool may have no other host that would free the removed files.
  if (FileSystem* file_system = source->get_file_system(); file_system && !options.is_dry_run) {
    const Result<void> reclaim_result = file_system->reclaim_space(ReclaimScope::kOrphans);
    if (result) TRY(reclaim_result);
  }
  return result;
}

void add_origin_options(CLI::App& command, PruneArguments& arguments) {
  prune::OriginFilter& filter = arguments.options.origin_filter;
  const auto add_option = [&command](const char* name, const char* type_name, auto& field,
                                     auto* parse, const char* description) {
    const auto store_value = [name, &field, parse](const std::string& text) {
      const auto value = parse(text);
      if (!value) throw CLI::ValidationError(name, describe_error(value.error()));
      field = *value;
    };
    command.add_option_function<std::string>(name, store_value, description)->type_name(type_name);
  };
  add_option("--created-on", "HOST", filter.host_id, prune::parse_host_id,
             "In place of a target: remove the entries that this host created, even if in use");
  add_option("--created-by", "USER", filter.uid, prune::parse_user_id,
             "The same for a user name or ID. An entry must match all --created options");
  const auto store_token = [&arguments](const std::string& name) {
    arguments.token_name = name;
    arguments.options.origin_filter.uid = compute_token_id(name);
  };
  command
      .add_option_function<std::string>("--created-by-token", store_token,
                                        "The same for the entries that were stored with this token")
      ->type_name("NAME")
      ->excludes("--created-by");
  add_option("--created-since", "TIME", filter.start_time, prune::parse_birth_time,
             "The same for entries from this time on, such as 2027-01-08T21:30:00Z");
  add_option("--created-before", "TIME", filter.end_time, prune::parse_birth_time,
             "The same for entries from before this time");
}

void define_prune(CLI::App& program) {
  auto arguments = std::make_shared<PruneArguments>();
  prune::PruneOptions& options = arguments->options;
  CLI::App& command =
      add_command(program, "prune", "Evict the least recently used cache entries below a directory",
                  "poolfs prune /mnt/pool/cache --max-size 300G --max-age 7d --dry-run\n"
                  "poolfs prune /mnt/pool/cache --min-free 10% --watch\n"
                  "poolfs prune --pool tcp://server:7468 /cache --created-by-token web-ci");
  command
      .add_option("DIR", options.directory,
                  "Directory on a poolfs mount, or with --pool a path from the root of the pool")
      ->required();
  add_pool_option(command, arguments->pool);
  const CLI::Option* max_size =
      add_size_option(command, "--max-size", arguments->max_size,
                      "Evict until the files below DIR take at most this much space")
          ->check(check_target_unit);
  const CLI::Option* min_free =
      command
          .add_option_function<std::string>(
              "--min-free", [&options](const std::string& text) { parse_min_free(text, options); },
              "Evict until this much of the pool is free, such as 10% or 50G. The same share of "
              "its records and table slots is kept free too")
          ->check(check_target_unit)
          ->type_name("PERCENT|SIZE");
  const CLI::Option* max_age = add_duration_option(command, "--max-age", arguments->max_age,
                                                   "Evict files unused for this long, such as 7d")
                                   ->check(check_target_unit);
  add_origin_options(command, *arguments);
  CLI::Option* dry_run = command.add_flag("--dry-run", options.is_dry_run,
                                          "Print what would be removed, and remove nothing");
  CLI::Option* watch =
      command.add_flag("--watch", arguments->is_watching, "Keep the targets met until terminated")
          ->excludes(dry_run);
  add_duration_option(command, "--interval", arguments->interval,
                      "Time between the checks of --watch")
      ->needs(watch);
  add_count_option(command, "--jobs", options.thread_count, {1, 256},
                   "Threads that scan and remove");
  command.add_flag("--verbose", arguments->is_verbose, "Print each removed file");

  set_action(command, [=]() -> Result<int> {
    const bool has_target = *max_size || *min_free || *max_age;
    if (arguments->options.origin_filter.is_empty()) {
      if (!has_target)
        throw CLI::RequiredError("a --created option, --max-size, --min-free or --max-age");
    } else if (has_target) {
      throw CLI::ValidationError(
          "the --created options exclude --max-size, --min-free and --max-age");
    }
    if (arguments->interval.count() == 0) {
      throw CLI::ValidationError("--interval", "must be at least 1ms");
    }
    if (*max_size) arguments->options.max_size = arguments->max_size;
    if (*max_age) arguments->options.max_age = arguments->max_age;
    return run_prune(*arguments);
  });
}

const CommandRegistration kRegistration(define_prune);

}  // namespace
}  // namespace poolfs
