#include <unistd.h>

#include <thread>

#include "cli/command.h"
#include "cli/replication_output.h"
#include "cli/report_output.h"
#include "common/net/socket_address.h"
#include "common/units.h"
#include "format/open_pool.h"
#include "format/superblock.h"
#include "metrics/space_warnings.h"
#include "poolfs/admin.h"
#include "tools/top/traffic_report.h"

namespace poolfs {
namespace {

using top::Traffic;
using top::TrafficReport;
using top::TrafficRow;

// A report takes no time if the pool has no host.
constexpr std::chrono::seconds kMinRefreshInterval{1};

struct TopArguments {
  PoolArguments pool;
  bool is_json = false;
  bool is_single_report = false;
  bool should_watch = false;
  std::string sort_column = "bytes";
  uint32_t max_row_count = 10;
};

const std::map<std::string, double Traffic::*>& get_sort_columns() {
  static const std::map<std::string, double Traffic::*> columns = {
      {"rate", &Traffic::requests_per_second},
      {"bytes", &Traffic::bytes_per_second},
      {"p99", &Traffic::p99_seconds},
      {"errors", &Traffic::errors_per_second}};
  return columns;
}

std::string format_rate(double rate) { return fmt::format("{:.{}f}", rate, rate < 100 ? 1 : 0); }

std::string format_latency(double seconds) {
  if (seconds == 0) return "-";
  if (seconds < 1e-3) return fmt::format("{:.0f} us", seconds * 1e6);
  return seconds < 1 ? fmt::format("{:.1f} ms", seconds * 1e3) : fmt::format("{:.1f} s", seconds);
}

void print_table(const char* index_title, const char* name_title, std::span<const TrafficRow> rows,
                 size_t max_row_count) {
  if (rows.empty()) return;
  constexpr std::string_view kRow = "{:>6}  {:>10}  {:>10}  {:>8}  {:>8}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, index_title, "REQUESTS/S", "BYTES/S", "P99", "ERRORS/S", name_title);
  for (const auto& [index, name, traffic] : rows.first(std::min(rows.size(), max_row_count))) {
    fmt::print(kRow, index, format_rate(traffic.requests_per_second),
               format_size(std::llround(traffic.bytes_per_second)),
               format_latency(traffic.p99_seconds), format_rate(traffic.errors_per_second),
               escape_control_characters(name));
  }
  if (rows.size() > max_row_count) fmt::print("{:>6}  {} more\n", "", rows.size() - max_row_count);
}

void print_text_report(const TopArguments& arguments, const TrafficReport& report) {
  fmt::print("{}: {} of {} hosts report their last 5 s\n", arguments.pool.location,
             report.hosts.size(), report.hosts.size() + report.silent_hosts.size());
  const size_t max_row_count = arguments.max_row_count;
  print_table("MEMBER", "SERVERS", report.servers, max_row_count);
  print_table("HOST", "MACHINE:PID", report.hosts, max_row_count);
  print_table("TREE", "PATH", report.trees, max_row_count);
  fmt::print("\n");
  for (const top::HostSummary& host :
       std::span(report.silent_hosts).first(std::min(report.silent_hosts.size(), max_row_count))) {
    fmt::print("host {} ({}) is {}, and has sent no current report\n", host.index,
               escape_control_characters(host.name), get_host_state_name(host.record.state));
  }
}

nlohmann::ordered_json make_rows_json(std::span<const TrafficRow> rows) {
  auto result = nlohmann::ordered_json::array();
  for (const auto& [index, name, traffic] : rows) {
    result.push_back({{"index", index},
                      {"name", name},
                      {"requests_per_second", traffic.requests_per_second},
                      {"bytes_per_second", traffic.bytes_per_second},
                      {"p99_seconds", traffic.p99_seconds},
                      {"errors_per_second", traffic.errors_per_second}});
  }
  return result;
}

void add_report_json(const TrafficReport& report, nlohmann::ordered_json& object) {
  object["servers"] = make_rows_json(report.servers);
  object["hosts"] = make_rows_json(report.hosts);
  object["trees"] = make_rows_json(report.trees);
  auto& silent_hosts = object["silent_hosts"] = nlohmann::ordered_json::array();
  for (const top::HostSummary& host : report.silent_hosts) {
    silent_hosts.push_back({{"index", host.index},
                            {"name", host.name},
                            {"state", get_host_state_name(host.record.state)}});
  }
}

// `members` may explain why the report has failed.
void print_report(const TopArguments& arguments, Result<TrafficReport>& report,
                  std::span<const MemberReport> members) {
  std::vector<std::string> warnings = list_member_warnings(members);
  if (report) {
    const auto get_sort_value = [column = get_sort_columns().at(arguments.sort_column)](
                                    const TrafficRow& row) { return row.traffic.*column; };
    for (auto* rows : {&report->servers, &report->hosts, &report->trees})
      std::ranges::stable_sort(*rows, std::greater(), get_sort_value);
    if (members.empty())
      std::ranges::copy(top::list_slow_server_warnings(report->servers),
                        std::back_inserter(warnings));
    std::ranges::copy(SpaceWarnings().update_usage(report->partition_spaces),
                      std::back_inserter(warnings));
  } else {
    warnings.push_back("cannot read the pool: " + describe_error(report.error()));
  }
  if (arguments.is_json) {
    nlohmann::ordered_json object = {{"pool", arguments.pool.location}};
    if (report) add_report_json(*report, object);
    object["warnings"] = warnings;
    return print_json_line(object);
  }
  if (report) print_text_report(arguments, *report);
  for (const std::string& warning : warnings)
    fmt::print("warning: {}\n", escape_control_characters(warning));
}

Result<int> show_traffic(const TopArguments& arguments) {
  const std::string& location = arguments.pool.location;
  const bool is_remote = location.starts_with(kTcpScheme);
  const TokenKey key = TRY(load_token_key(is_remote ? arguments.pool.options.token_file : ""));
  const std::shared_ptr<Pool> pool = TRY(
      is_remote ? open_remote_pool(location, key, {.reconnect_timeout = kCommandReconnectTimeout})
                : open_pool(location));
  const bool is_replicated = is_remote && TRY(fetch_unchecked_superblock(*pool)).is_replicated();
  const bool is_screen = !arguments.is_json && isatty(STDOUT_FILENO) != 0;
  const bool should_repeat = arguments.should_watch || (is_screen && !arguments.is_single_report);
  for (bool is_first = true;; is_first = false) {
    const auto next_time = std::chrono::steady_clock::now() + kMinRefreshInterval;
    Result<TrafficReport> report = top::load_traffic_report(pool);
    // A later error, such as an outage, replaces the tables until it has ended.
    if (!report && is_first) return tl::make_unexpected(report.error());
    std::vector<MemberReport> members;
    if (is_replicated) members = fetch_member_reports(TRY(parse_pool_url(location)), key);
    if (should_repeat && is_screen) std::fputs("\033[H\033[J", stdout);
    print_report(arguments, report, members);
    if (std::fflush(stdout) != 0) return make_system_error("cannot write the report");
    if (!should_repeat) return kExitSuccess;
    std::this_thread::sleep_until(next_time);
  }
}

void define_top(CLI::App& program) {
  auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = add_command(
      program, "top", "Show the requests, bytes, latency and errors by server, host and cache tree",
      "poolfs top /dev/shm/pool\npoolfs top /dev/shm/pool --once --sort p99");
  add_pool_arguments(command, arguments->pool);
  command.add_flag("--json", arguments->is_json, "Print all rows as JSON");
  CLI::Option* once = command.add_flag("--once", arguments->is_single_report,
                                       "Print one report, even on a terminal");
  command
      .add_flag("--watch", arguments->should_watch,
                "Repeat until interrupted, even with --json or without a terminal")
      ->excludes(once);
  command.add_option("--sort", arguments->sort_column, "The column by which each table is sorted")
      ->check(CLI::IsMember({"rate", "bytes", "p99", "errors"}))
      ->capture_default_str();
  add_count_option(command, "--rows", arguments->max_row_count, {1, kMaxCacheTreeCount},
                   "Rows of each table");
  set_action(command, [arguments] { return show_traffic(*arguments); });
}

const CommandRegistration kRegistration(define_top);

}  // namespace
}  // namespace poolfs
