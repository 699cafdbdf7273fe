// The traffic of a pool by server, host and cache tree.
#pragma once

#include "poolfs/cache_status.h"
#include "tools/top/summary_reader.h"

namespace poolfs::top {

struct Traffic {
  double requests_per_second = 0;
  double bytes_per_second = 0;
  double errors_per_second = 0;
  // Of several hosts, the median of their values, weighted by their requests.
  double p99_seconds = 0;
};

struct TrafficRow {
  uint32_t index = 0;  // Of the member, host or tree. Tree 0 is the sum of the unlisted trees.
  std::string name;
  Traffic traffic{};
};

struct TrafficReport {
  std::vector<TrafficRow> servers;
  std::vector<TrafficRow> hosts;
  std::vector<TrafficRow> trees;
  std::vector<HostSummary> silent_hosts;  // Those without a current summary.
  std::vector<SpaceUsage> partition_spaces;
};

// `server_names` has an element for each member. Leaves `partition_spaces` empty.
TrafficReport aggregate_summaries(std::span<const HostSummary> hosts,
                                  std::span<const std::string> server_names,
                                  std::span<const CacheTreeStatus> trees);
// Does not join the pool. Takes as long as collect_summaries().
Result<TrafficReport> load_traffic_report(const std::shared_ptr<Pool>& pool);
// TrafficReport::servers, from load_latest_summaries().
Result<std::vector<TrafficRow>> load_latest_server_rows(const std::shared_ptr<Pool>& pool);
// For a pool with one copy, whose servers have no partner that would report them.
std::vector<std::string> list_slow_server_warnings(std::span<const TrafficRow> servers);

}  // namespace poolfs::top
