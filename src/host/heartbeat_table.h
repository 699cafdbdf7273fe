#pragma once

#include "host/clock/time_words.h"

namespace poolfs {

// The records and heartbeats of all hosts, of which any range can be loaded.
struct HeartbeatTable {
  explicit HeartbeatTable(const Layout& layout)
      : hosts(layout.get_geometry().max_hosts),
        heartbeats(hosts.size()),
        time_words(layout.get_partition_count()) {}

  // Loads `count` hosts from index `first` on, which wraps around, and the time words of their home
  // partitions, in one batch. Each record is loaded before its heartbeat.
  Result<void> load_range(ReconnectingConnection& connection, uint32_t first, uint32_t count);
  uint32_t get_size() const { return static_cast<uint32_t>(hosts.size()); }
  const TimeWords& get_time_words(const Layout& layout, uint32_t host) const {
    return time_words[to_integer(layout.get_home_partition(HostIndex{host}))];
  }

  std::vector<HostWords> hosts;
  std::vector<Word> heartbeats;
  std::vector<TimeWords> time_words;  // By partition.
};

}  // namespace poolfs
