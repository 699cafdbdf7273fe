#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "admin/tree_placement.h"
#include "cli/cache_output.h"
#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/replication_output.h"
#include "cli/report_output.h"
#include "common/net/socket_address.h"
#include "common/os/environment.h"
#include "common/units.h"
#include "format/open_pool.h"
#include "format/superblock.h"
#include "metrics/space_resources.h"
#include "poolfs/admin.h"
#include "session/reconnecting_connection.h"
#include "tools/top/traffic_report.h"

namespace poolfs {
namespace {

struct StatusArguments {
  PoolArguments pool;
  bool is_json = false;
  bool should_watch = false;
  bool should_wait_for_redundancy = false;
  std::chrono::milliseconds timeout{};
  std::chrono::milliseconds interval = std::chrono::seconds(2);
};

// Far above the error of clocks that NTP synchronizes.
constexpr std::chrono::milliseconds kMaxClockSkew{500};

bool is_clock_skewed(const HostStatus& host) { return abs(host.clock_skew) > kMaxClockSkew; }

double get_clock_skew_seconds(const HostStatus& host) {
  return std::chrono::duration<double>(host.clock_skew).count();
}

// The published pool time stands still while all hosts do. This machine's clock then gives the age,
// measured from the host's wall time or its pool time, whichever is later.
double get_heartbeat_age_seconds(const PoolStatus& status, const HostStatus& host) {
  const Timestamp pool_time = host.heartbeat_time - host.clock_skew.count();
  const Timestamp now = get_system_environment().get_wall_time();
  return static_cast<double>(std::max({Timestamp{0}, status.time - pool_time,
                                       now - std::max(pool_time, host.heartbeat_time)})) /
         1e9;
}

// A miss reads both candidate buckets, which is element 0 of the histogram.
constexpr size_t kMinProbeLength = 2;

double get_mean_probe_length(const std::vector<uint64_t>& histogram) {
  uint64_t sample_count = 0;
  uint64_t overflow_count = 0;
  for (size_t index = 0; index < histogram.size(); ++index) {
    sample_count += histogram[index];
    overflow_count += histogram[index] * index;
  }
  return kMinProbeLength + static_cast<double>(overflow_count) /
                               static_cast<double>(std::max<uint64_t>(sample_count, 1));
}

size_t get_max_probe_length(const std::vector<uint64_t>& histogram) {
  size_t length = kMinProbeLength;
  for (size_t index = 0; index < histogram.size(); ++index) {
    if (histogram[index] != 0) length = kMinProbeLength + index;
  }
  return length;
}

nlohmann::ordered_json make_space_json(const SpaceUsage& space) {
  nlohmann::ordered_json result;
  for (const SpaceResource& resource : kSpaceResources) {
    const Usage& usage = space.*resource.usage;
    result[resource.name] = {{"capacity", usage.capacity}, {"used", usage.used}};
  }
  return result;
}

// Of the member of a partition: its address, or those of its two replicas.
std::string get_server_list(const ServerStatus& server) {
  return server.url.substr(kTcpScheme.size());
}

void print_json_status(const std::string& location, const PoolStatus& status,
                       std::span<const ServerStatus> servers, std::span<const MemberReport> members,
                       std::string_view storage_kind) {
  auto hosts = nlohmann::ordered_json::array();
  for (const HostStatus& host : status.hosts) {
    hosts.push_back({{"index", host.index},
                     {"state", get_host_state_name(host.state)},
                     {"is_remote", host.is_remote},
                     // A string, because many JSON readers round 64-bit numbers.
                     {"incarnation", fmt::format("{:016x}", host.incarnation)},
                     {"highest_level", host.highest_level},
                     {"host_name", host.host_name},
                     {"pid", host.pid},
                     {"description", host.description},
                     {"heartbeat_age_seconds", get_heartbeat_age_seconds(status, host)},
                     {"clock_skew_seconds", get_clock_skew_seconds(host)},
                     {"is_clock_skewed", is_clock_skewed(host)},
                     {"writer_count", host.writer_count},
                     {"reserved_bytes", host.reserved_bytes},
                     {"open_file_count", host.open_file_count}});
  }
  nlohmann::ordered_json report(
      {{"pool", location},
       {"format_version", status.format_version},
       {"active_level", status.active_level},
       {"storage", storage_kind},
       {"pool_size", status.pool_size},
       {"image_size", status.image_size},
       {"block_size", kBlockSize},
       {"max_hosts", status.max_hosts},
       {"lease_seconds", std::chrono::duration<double>(status.lease).count()},
       {"pool_time_seconds", static_cast<double>(status.time) / 1e9},
       {"space", make_space_json(status.space)},
       {"probe_length",
        {{"mean", get_mean_probe_length(status.probe_length_histogram)},
         {"max", get_max_probe_length(status.probe_length_histogram)},
         {"histogram", status.probe_length_histogram}}},
       {"orphan_count", status.orphan_count},
       {"attached_images",
        {{"count", status.attached_image_count}, {"size", status.attached_image_size}}},
       {"cache_trees", make_cache_trees_json(status.cache_trees)},
       {"hosts", hosts}});
  for (size_t index = 0; index < status.partition_spaces.size(); ++index) {
    report["partitions"].push_back({{"index", index},
                                    {"servers", get_server_list(servers[index])},
                                    {"space", make_space_json(status.partition_spaces[index])}});
  }
  if (!members.empty()) report["members"] = make_members_json(members);
  print_json_line(report);
}

void print_host_table(const PoolStatus& status) {
  constexpr std::string_view kRow = "{:>4}  {:<7}  {:<6}  {:>9}  {:>10}  {:>6}  {:<24}  {}\n";
  fmt::print(kRow, "HOST", "STATE", "ACCESS", "HEARTBEAT", "RESERVED", "OPEN", "MACHINE:PID",
             "DESCRIPTION");
  for (const HostStatus& host : status.hosts) {
    fmt::print(kRow, host.index, get_host_state_name(host.state),
               host.is_remote ? "remote" : "mapped",
               fmt::format("{:.1f} s", get_heartbeat_age_seconds(status, host)),
               format_size(host.reserved_bytes), host.open_file_count,
               fmt::format("{}:{}", escape_control_characters(host.host_name), host.pid),
               escape_control_characters(host.description));
  }
  for (const HostStatus& host : status.hosts) {
    if (host.state != HostState::kExpired || host.is_remote) continue;
    fmt::print(
        "warning: host {0} ({1}) has expired, and keeps its record in case it resumes; if its "
        "machine has lost power or rebooted, run `poolfs fence POOL {0} --powered-off`\n",
        host.index, escape_control_characters(host.host_name));
  }
  for (const HostStatus& host : status.hosts) {
    if (!is_clock_skewed(host)) continue;
    const double skew = get_clock_skew_seconds(host);
    fmt::print(
        "warning: clock skew: host {} ({}) is {:.1f} s {} the pool time; synchronize the clocks of "
        "all hosts\n",
        host.index, escape_control_characters(host.host_name), std::abs(skew),
        skew > 0 ? "ahead of" : "behind");
  }
}

void print_partition_table(std::span<const SpaceUsage> spaces,
                           std::span<const ServerStatus> servers) {
  if (spaces.empty()) return;
  fmt::print("\nPARTITION");
  for (const SpaceResource& resource : kSpaceResources) fmt::print("  {:>13}", resource.name);
  fmt::print("  SERVERS\n");
  for (size_t index = 0; index < spaces.size(); ++index) {
    fmt::print("{:>9}", index);
    for (const SpaceResource& resource : kSpaceResources)
      fmt::print("  {:>12.1f}%", get_used_percent(spaces[index].*resource.usage));
    fmt::print("  {}\n", escape_control_characters(get_server_list(servers[index])));
  }
}

void print_text_status(const std::string& location, const PoolStatus& status,
                       std::string_view storage_kind) {
  fmt::print("{}: format version {}, size {}, base image {}, lease {} s\nstorage: {}\n\n", location,
             status.format_version, format_size(status.pool_size), format_size(status.image_size),
             std::chrono::duration<double>(status.lease).count(), storage_kind);
  fmt::print("{:<14} {:>12} {:>12} {:>7}\n", "RESOURCE", "USED", "CAPACITY", "USE");
  for (const SpaceResource& resource : kSpaceResources) {
    const Usage& usage = status.space.*resource.usage;
    fmt::print("{:<14} {:>12} {:>12} {:>6.1f}%", resource.name, usage.used, usage.capacity,
               get_used_percent(usage));
    if (resource.usage == &SpaceUsage::data_blocks) {
      fmt::print("  {} of {}", format_size(usage.used * kBlockSize),
                 format_size(usage.capacity * kBlockSize));
    }
    fmt::print("\n");
  }
  if (status.attached_image_count != 0) {
    fmt::print("\nimages: {}, with {}; `poolfs image list` shows them", status.attached_image_count,
               format_size(status.attached_image_size));
  }
  fmt::print("\nbuckets per miss: mean {:.2f}, max {}\norphans: {}\nhosts: {} of {}\n",
             get_mean_probe_length(status.probe_length_histogram),
             get_max_probe_length(status.probe_length_histogram), status.orphan_count,
             status.hosts.size(), status.max_hosts);
  if (!status.hosts.empty()) print_host_table(status);
  const auto upgraded_count = std::ranges::count_if(status.hosts, [&](const HostStatus& host) {
    return host.highest_level > status.active_level;
  });
  if (upgraded_count == 0) return;
  fmt::print(
      "level {} is active, and {} of {} hosts support a later one; see `poolfs upgrade --help`\n",
      status.active_level, upgraded_count, status.hosts.size());
}

// The rest of the status is valid without these warnings, so an error only omits them.
void print_slow_server_warnings(const std::shared_ptr<Pool>& pool) {
  const auto servers = top::load_latest_server_rows(pool);
  if (!servers) return;
  for (const std::string& warning : top::list_slow_server_warnings(*servers))
    fmt::print("warning: {}\n", escape_control_characters(warning));
}

// Opens `pool` if it is null. Prints the replicas even if the pool is unreadable.
Result<void> print_status(const StatusArguments& arguments, const TokenKey& key,
                          std::shared_ptr<Pool>& pool, CacheTreeTable& tree_table) {
  const std::string& location = arguments.pool.location;
  std::vector<MemberReport> members;
  const bool is_remote = location.starts_with(kTcpScheme);
  bool is_replicated = is_remote && location.find('+') != std::string::npos;
  const auto status = [&]() -> Result<PoolStatus> {
    if (!pool) {
      pool = TRY(is_remote ? open_remote_pool(location, key,
                                              {.reconnect_timeout = kCommandReconnectTimeout})
                           : open_pool(location));
    }
    is_replicated = pool->is_remote() && TRY(fetch_unchecked_superblock(*pool)).is_replicated();
    return read_pool_status(pool);
  }();
  if (is_replicated || (is_remote && status))
    members = fetch_member_reports(TRY(parse_pool_url(location)), key);
  const std::string_view storage_kind = is_remote ? get_storage_kind(members) : "mapped";
  if (!is_replicated) members.clear();
  if (!arguments.is_json) {
    if (arguments.should_watch) std::fputs(isatty(STDOUT_FILENO) ? "\033[H\033[J" : "\n", stdout);
    if (status) {
      print_text_status(location, *status, storage_kind);
      print_partition_table(status->partition_spaces, pool->get_server_statuses());
      tree_table.print_trees(status->cache_trees);
      for (const CacheTreeStatus& tree : status->cache_trees) {
        if (!status->partition_spaces.empty() && !tree.is_damaged &&
            needs_fixed_partition(pool, tree.root).value_or(false))
          fmt::print("{}", format_placement_warning(tree.label));
      }
      if (is_remote && !is_replicated) print_slow_server_warnings(pool);
    }
    print_member_table(members);
  } else if (status) {
    print_json_status(location, *status, pool->get_server_statuses(), members, storage_kind);
  } else if (!members.empty()) {
    print_json_line({{"pool", location}, {"members", make_members_json(members)}});
  }
  if (status && !arguments.should_watch &&
      std::ranges::any_of(status->cache_trees, &CacheTreeStatus::is_damaged)) {
    return make_error(
        EIO,
        "{}: a cache tree has a damaged record, whose values show as 0; run `poolfs fsck --repair`",
        location);
  }
  // A watch continues through an outage.
  if (status || (arguments.should_watch && pool && is_replicated)) return {};
  return tl::make_unexpected(status.error());
}

Result<void> wait_for_redundancy(const StatusArguments& arguments, const TokenKey& key) {
  constexpr std::chrono::milliseconds kPollPeriod{200};
  const std::string& location = arguments.pool.location;
  const auto make_single_copy_error = [&] {
    return make_error(EINVAL, "{}: --wait-redundant needs the URL of a replicated pool", location);
  };
  if (!location.starts_with(kTcpScheme)) return make_single_copy_error();
  const PoolUrl url = TRY(parse_pool_url(location));
  const auto deadline = std::chrono::steady_clock::now() + arguments.timeout;
  ProgressLine progress;
  for (;; std::this_thread::sleep_for(kPollPeriod)) {
    const std::vector<MemberReport> members = fetch_member_reports(url, key);
    std::vector<std::string> warnings = list_member_warnings(members);
    if (std::ranges::all_of(members, &MemberReport::is_redundant)) {
      const auto layout = open_pool_with_timeout(arguments.pool).and_then([](const auto& pool) {
        return fetch_layout(*pool);
      });
      if (layout || layout.error().code != EAGAIN) break;
      warnings = {"the pool is not formatted yet"};
    }
    // No wait changes these two answers.
    const Result<ReplicaStatus>& status = members.front().replicas.front().status;
    if (!status && status.error().code == EACCES)
      return add_error_context(location, status.error());
    if (status && status->role == ReplicaRole::kUnreplicated && !url.is_ring())
      return make_single_copy_error();
    if (arguments.timeout.count() != 0 && std::chrono::steady_clock::now() > deadline) {
      progress.clear_line();
      return make_error(ETIMEDOUT, "{}: is not redundant after --timeout: {}", location,
                        fmt::join(warnings, "; "));
    }
    progress.show_text("waiting, since " + warnings.back());
  }
  progress.clear_line();
  return {};
}

Result<int> show_status(const StatusArguments& arguments) {
  const bool is_remote = arguments.pool.location.starts_with(kTcpScheme);
  const TokenKey key = TRY(load_token_key(is_remote ? arguments.pool.options.token_file : ""));
  if (arguments.should_wait_for_redundancy) TRY(wait_for_redundancy(arguments, key));
  std::shared_ptr<Pool> pool;
  CacheTreeTable tree_table;
  while (true) {
    TRY(print_status(arguments, key, pool, tree_table));
    if (std::fflush(stdout) != 0) return make_system_error("cannot write the status");
    if (!arguments.should_watch) return kExitSuccess;
    std::this_thread::sleep_for(arguments.interval);
  }
}

void define_status(CLI::App& program) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command =
      add_command(program, "status", "Show the space, the hosts and the cache trees of a pool",
                  "poolfs status /dev/shm/pool --watch");
  add_pool_arguments(command, arguments->pool);
  command.add_flag("--json", arguments->is_json, "Print one JSON object per line");
  CLI::Option* watch =
      command.add_flag("--watch", arguments->should_watch, "Repeat until interrupted");
  add_duration_option(command, "--interval", arguments->interval, "Time between two reports")
      ->needs(watch);
  CLI::Option* wait =
      command.add_flag("--wait-redundant", arguments->should_wait_for_redundancy,
                       "First wait until the pool survives the failure of any one machine");
  add_duration_option(command, "--timeout", arguments->timeout,
                      "Fail if that takes longer (default: no limit)")
      ->needs(wait);
  set_action(command, [arguments] { return show_status(*arguments); });
}

const CommandRegistration kRegistration(define_status);

}  // namespace
}  // namespace poolfs
