// Collects the summaries that the hosts of a pool store with their heartbeats.
#pragma once

#include <map>

#include "format/traffic_summary.h"
#include "session/reconnecting_connection.h"

namespace poolfs::top {

struct HostSummary {
  uint32_t index = 0;
  HostRecord record;
  std::string name;  // MACHINE:PID, or empty.
  std::optional<TrafficSummary> summary{};
};

// Decides which summaries are current, without any clock. A host computes a summary only after it
// has sent the previous one. So after two changes, the summary is younger than the first
// observation, however long a pause or an outage has delayed its store.
class SummaryTracker {
 public:
  // `summary` may be torn, or another incarnation's.
  void observe_summary(uint64_t incarnation, const TrafficSummary& summary);
  std::optional<TrafficSummary> find_current_summary(uint64_t incarnation) const;
  std::optional<TrafficSummary> find_latest_summary(uint64_t incarnation) const;

 private:
  struct Observation {
    std::optional<TrafficSummary> summary;
    uint32_t change_count = 0;
  };

  std::map<uint64_t, Observation> observations_;  // By incarnation.
};

// Returns each host whose record is not free. Waits about 2 s for a current summary of each live
// host, and leaves it empty for a host that has sent none after 5 s.
Result<std::vector<HostSummary>> collect_summaries(ReconnectingConnection& connection);
// The same without a wait. The summary of a paused host can be as old as the lease.
Result<std::vector<HostSummary>> load_latest_summaries(ReconnectingConnection& connection);

}  // namespace poolfs::top
