#include "admin/pool_member.h"
#include "cli/command.h"
#include "cli/report_output.h"
#include "format/open_pool.h"
#include "poolfs/admin.h"
#include "session/reconnecting_connection.h"
#include "tools/replicas/replica_scrub.h"

namespace poolfs {
namespace {

constexpr int kExitInexact = 3;
constexpr int kExitUnaccepted = 4;

struct FsckArguments {
  PoolArguments pool;
  bool is_json = false;
  bool should_accept = false;
  bool is_forced = false;
  bool checks_data = false;
  bool should_repair = false;
};

struct FsckResult {
  CheckReport report;
  std::string refusal{};  // Why hosts and servers refuse the file, if they do.
  std::vector<std::string> repairs{};
};

struct NamedHeap {
  const char* name;
  HeapAccount CheckReport::*account;
};

constexpr std::array<NamedHeap, 4> kHeaps = {{
    {"data_blocks", &CheckReport::data_blocks},
    {"records", &CheckReport::records},
    {"word_lines", &CheckReport::word_lines},
    {"listing_pages", &CheckReport::listing_pages},
}};

void print_json_report(const std::string& location, const FsckResult& fsck_result) {
  const auto& [report, refusal, repairs] = fsck_result;
  nlohmann::ordered_json heaps;
  for (const NamedHeap& heap : kHeaps) {
    const HeapAccount& account = report.*heap.account;
    heaps[heap.name] = {{"capacity", account.capacity}, {"free", account.free},
                        {"reserved", account.reserved}, {"retired", account.retired},
                        {"orphaned", account.orphaned}, {"live", account.live}};
  }
  const char* result = report.is_exact ? "consistent" : "inexact";
  if (!refusal.empty()) result = "unaccepted";
  print_json_line({{"pool", location},
                   {"result", report.errors.empty() ? result : "damaged"},
                   {"is_exact", report.is_exact},
                   {"errors", report.errors},
                   {"refusal", refusal},
                   {"repairs", repairs},
                   {"heaps", heaps},
                   {"used_table_slots", report.used_table_slots},
                   {"inode_count", report.inode_count},
                   {"name_count", report.name_count},
                   {"orphan_count", report.orphan_count}});
}

void print_accounts(const CheckReport& report) {
  constexpr std::string_view kRow = "{:<14} {:>11} {:>11} {:>9} {:>8} {:>9} {:>11}\n";
  fmt::print(kRow, "HEAP", "CAPACITY", "FREE", "RESERVED", "RETIRED", "ORPHANED", "LIVE");
  for (const NamedHeap& heap : kHeaps) {
    const HeapAccount& account = report.*heap.account;
    fmt::print(kRow, heap.name, account.capacity, account.free, account.reserved, account.retired,
               account.orphaned, account.live);
  }
  fmt::print("overlay: {} inodes ({} orphans), {} names, {} table slots\n", report.inode_count,
             report.orphan_count, report.name_count, report.used_table_slots);
}

void print_text_report(const std::string& location, const FsckResult& fsck_result) {
  const auto& [report, refusal, repairs] = fsck_result;
  for (const std::string& repair : repairs) fmt::print("{}\n", escape_control_characters(repair));
  if (report.is_exact) print_accounts(report);
  for (const std::string& error : report.errors) {
    fmt::print("error: {}\n", escape_control_characters(error));
  }
  if (!refusal.empty()) fmt::print("{}\n", refusal);
  if (!report.errors.empty()) {
    fmt::print("{}: damaged; errors: {}\n", location, report.errors.size());
  } else if (!refusal.empty()) {
    fmt::print("{}: no error found, but file content cannot be checked\n", location);
  } else if (report.is_exact) {
    fmt::print("{}: consistent\n", location);
  } else {
    fmt::print(
        "{}: no error found, but hosts kept writing, so only local invariants were checked\n",
        location);
  }
}

Result<int> accept_member(const FsckArguments& arguments, const std::shared_ptr<Pool>& member) {
  const std::string& location = arguments.pool.location;
  if (!arguments.is_forced) {
    return make_error(EINVAL,
                      "{}: a member of a pool cannot be checked alone; accept the file of "
                      "every member with --force, serve them, and then check the pool by its URL",
                      location);
  }
  TRY(accept_pool(member));
  if (arguments.is_json) {
    print_json_line({{"pool", location}, {"result", "unchecked"}});
  } else {
    fmt::print("{}: accepted, and not checked\n", location);
  }
  return kExitSuccess;
}

// Returns the messages of `operation`, or none for a mapped pool.
Result<std::vector<std::string>> run_on_replicas(const PoolArguments& arguments, Pool& pool,
                                                 const auto& operation) {
  if (!pool.is_remote()) return {};
  return operation(TRY(parse_pool_url(arguments.location)),
                   TRY(load_token_key(arguments.options.token_file)));
}

Result<FsckResult> check_and_accept_pool(const FsckArguments& arguments,
                                         const std::shared_ptr<Pool>& pool) {
  FsckResult result;
  if (arguments.should_repair) {
    // This comes first, because repair_pool() stops at a damaged page that it has not accepted.
    result.repairs = TRY(run_on_replicas(arguments.pool, *pool, repair_replicas));
    std::ranges::move(TRY(repair_pool(pool)), std::back_inserter(result.repairs));
  }
  if (arguments.checks_data || arguments.should_repair) {
    result.report = TRY(check_pool_and_data(pool));
    std::ranges::move(TRY(run_on_replicas(arguments.pool, *pool, scrub_replicas)),
                      std::back_inserter(result.report.errors));
  } else {
    result.report = TRY(check_pool(pool));
  }
  if (arguments.should_accept && (result.report.errors.empty() || arguments.is_forced)) {
    TRY(accept_pool(pool));
    if (!arguments.is_json) fmt::print("{}: accepted\n", arguments.pool.location);
  }
  if (const auto shutdown = check_clean_shutdown(pool); !shutdown) {
    if (shutdown.error().code != EUCLEAN) return tl::make_unexpected(shutdown.error());
    result.refusal =
        shutdown.error().message + (result.report.errors.empty() ? "" : " and --force");
  }
  return result;
}

Result<int> run_fsck(const FsckArguments& arguments) {
  const std::string& location = arguments.pool.location;
  const auto pool = open_pool_with_timeout(arguments.pool);
  if (pool && arguments.should_accept && read_member_label(**pool)) {
    return accept_member(arguments, *pool);
  }
  Result<FsckResult> result = pool.and_then(std::bind_front(check_and_accept_pool, arguments));
  if (!result && arguments.is_json) {
    print_json_line({{"pool", location},
                     {"result", "unreadable"},
                     {"errors", {describe_error(result.error())}}});
  }
  if (!result) return tl::make_unexpected(result.error());
  (arguments.is_json ? print_json_report : print_text_report)(location, *result);
  if (!result->report.errors.empty()) return kExitFailure;
  if (!result->refusal.empty()) return kExitUnaccepted;
  return result->report.is_exact ? kExitSuccess : kExitInexact;
}

void define_fsck(CLI::App& program) {
  auto arguments = std::make_shared<FsckArguments>();
  CLI::App& command = add_command(
      program, "fsck",
      "Check a pool, also while it is mounted. Exit status 0: consistent; 1: damaged or "
      "unreadable; 3: hosts kept writing, so only local invariants were checked; 4: no error "
      "found, but the file needs --accept",
      "poolfs fsck /dev/shm/pool\n"
      "poolfs fsck --accept /var/lib/poolfs/pool");
  add_pool_arguments(command, arguments->pool);
  command.add_flag("--json", arguments->is_json, "Print the report as one JSON object");
  CLI::Option* accept = command.add_flag(
      "--accept", arguments->should_accept,
      "If no error is found, allow the use of a file that was in use when it was copied or when "
      "its machine lost power. Every earlier host must then mount it again");
  command.add_flag("--force", arguments->is_forced, "Accept the file even if it is damaged")
      ->needs(accept);
  command.add_flag("--data", arguments->checks_data, "Also verify the checksums of all file data");
  command
      .add_flag("--repair", arguments->should_repair,
                "Like --data, but first correct each record with one flipped bit, and remove each "
                "file with damaged data")
      ->excludes(accept);
  set_action(command, [arguments] { return run_fsck(*arguments); });
}

const CommandRegistration kRegistration(define_fsck);

}  // namespace
}  // namespace poolfs
