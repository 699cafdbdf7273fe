#include "tools/top/traffic_report.h"

#include "common/net/socket_address.h"
#include "fs/reclaim/space_usage.h"
#include "fs/usage/tree_records.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs::top {
namespace {

// Far above the round-trip time of the largest request on a local network.
constexpr double kSlowServerP99Seconds = 0.1;

// Returns one of `share_count` equal shares of `entry`.
Traffic decode_entry(const TrafficEntry& entry, double share_count = 1) {
  return {entry.requests_per_second.decode() / share_count,
          entry.bytes_per_second.decode() / share_count,
          entry.errors_per_second.decode() / share_count, entry.p99_microseconds.decode() / 1e6};
}

// With a maximum instead of the median, one slow host would make every server look slow.
Traffic combine_traffic(std::vector<Traffic>& parts) {
  Traffic total;
  for (const Traffic& part : parts) {
    total.requests_per_second += part.requests_per_second;
    total.bytes_per_second += part.bytes_per_second;
    total.errors_per_second += part.errors_per_second;
  }
  std::ranges::sort(parts, {}, &Traffic::p99_seconds);
  double weight = 0;
  for (const Traffic& part : parts) {
    total.p99_seconds = part.p99_seconds;
    weight += part.requests_per_second;
    if (2 * weight > total.requests_per_second) break;
  }
  return total;
}

// Hashing spreads a host's requests, so its unlisted members get equal shares of the remainder.
void add_member_entries(std::span<const TrafficEntry> entries,
                        std::span<std::vector<Traffic>> parts_by_member) {
  const auto remainder =
      std::ranges::find(entries, TrafficEntry::kRemainderKey, &TrafficEntry::key);
  const auto unlisted_count = static_cast<double>(parts_by_member.size() + 1 - entries.size());
  for (size_t index = 0; index < parts_by_member.size(); ++index) {
    const auto entry = std::ranges::find(entries, index + 1, &TrafficEntry::key);
    if (entry != entries.end()) {
      parts_by_member[index].push_back(decode_entry(*entry));
    } else if (remainder != entries.end()) {
      parts_by_member[index].push_back(decode_entry(*remainder, unlisted_count));
    }
  }
}

std::vector<std::string> list_server_names(Pool& pool) {
  std::vector<std::string> names;
  for (const ServerStatus& server : pool.get_server_statuses())
    names.push_back(server.url.substr(kTcpScheme.size()));
  return names;
}

}  // namespace

TrafficReport aggregate_summaries(std::span<const HostSummary> hosts,
                                  std::span<const std::string> server_names,
                                  std::span<const CacheTreeStatus> trees) {
  TrafficReport report;
  std::vector<std::vector<Traffic>> parts_by_member(server_names.size());
  std::map<uint16_t, std::vector<Traffic>> parts_by_tree;
  for (const CacheTreeStatus& tree : trees) parts_by_tree.try_emplace(tree.index);
  for (const HostSummary& host : hosts) {
    if (!host.summary) {
      report.silent_hosts.push_back(host);
      continue;
    }
    report.hosts.push_back({host.index, host.name, decode_entry(host.summary->host)});
    add_member_entries(host.summary->get_members(), parts_by_member);
    for (const TrafficEntry& entry : host.summary->get_trees())
      parts_by_tree[entry.key].push_back(decode_entry(entry));
  }
  for (uint32_t index = 0; index < server_names.size(); ++index)
    report.servers.push_back({index, server_names[index], combine_traffic(parts_by_member[index])});
  for (auto& [index, parts] : parts_by_tree) {
    const auto tree = std::ranges::find(trees, index, &CacheTreeStatus::index);
    const char* fallback_name = index == TrafficEntry::kRemainderKey ? "(others)" : "(removed)";
    report.trees.push_back(
        {index, tree != trees.end() ? tree->label : fallback_name, combine_traffic(parts)});
  }
  return report;
}

Result<TrafficReport> load_traffic_report(const std::shared_ptr<Pool>& pool) {
  const auto pool_context =
      TRY(attach_pool(TRY(isolate_replica_file(pool)), get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  std::vector<SpaceUsage> partition_spaces = TRY(load_partition_spaces(connection));
  TreeIndexCache index_cache;
  const auto txn = std::make_unique<Transaction>(connection, std::nullopt);
  std::vector<CacheTreeStatus> trees;
  for (const CacheTree& tree : TRY(load_cache_trees(*txn, index_cache)))
    trees.push_back(tree.get_status());
  const std::vector<HostSummary> hosts = TRY(collect_summaries(connection));
  TrafficReport report = aggregate_summaries(hosts, list_server_names(*pool), trees);
  report.partition_spaces = std::move(partition_spaces);
  return report;
}

Result<std::vector<TrafficRow>> load_latest_server_rows(const std::shared_ptr<Pool>& pool) {
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  const std::vector<HostSummary> hosts = TRY(load_latest_summaries(connection));
  return aggregate_summaries(hosts, list_server_names(*pool), {}).servers;
}

std::vector<std::string> list_slow_server_warnings(std::span<const TrafficRow> servers) {
  std::vector<std::string> warnings;
  for (const auto& [index, name, traffic] : servers) {
    if (traffic.p99_seconds <= kSlowServerP99Seconds) continue;
    warnings.push_back(
        fmt::format("server {} is slow, and its P99 is {:.0f} ms for the median host", name,
                    traffic.p99_seconds * 1e3));
  }
  return warnings;
}

}  // namespace poolfs::top
