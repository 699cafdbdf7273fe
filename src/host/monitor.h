#pragma once

#include "host/clock/pool_clock.h"
#include "host/heartbeat_table.h"
#include "host/host.h"

namespace poolfs {

// Watches the heartbeats of the other hosts.
//
// A mapped host watches every record. A remote host watches the records that follow its own, up to
// the third running remote host, so each record has three watchers that can fence its owner. At
// random, it instead takes a *census*: it watches every record, counts the votes of the wall
// clocks, and publishes the result. All hosts together load the table 4.5 times in an interval.
class Monitor {
 public:
  Monitor(const PoolContext& pool_context, PoolClock& clock,
          Host::BlockTransferHandler complete_block_transfer);

  static std::chrono::nanoseconds get_watch_interval(const Layout& layout, bool is_remote);

  // Expires the hosts whose heartbeat has not changed for a lease, and recovers those that are
  // provably dead. Also adjusts the pool time to the wall clocks of the live hosts.
  Result<void> watch_hosts(ReconnectingConnection& connection);
  // The number of live hosts at the latest census, and at least 1.
  uint32_t get_host_count() const { return host_count_; }

 private:
  struct Observation {
    HostRecord record{};
    Word heartbeat{};
    std::chrono::nanoseconds duration{};  // For which this monitor has seen no change.
    // An operation has ended the host's expiry, and no heartbeat has followed yet.
    bool is_renewed = false;
  };

  // Returns how many records, from `first` on, it has loaded into `table_`.
  Result<uint32_t> load_watched_records(ReconnectingConnection& connection, uint32_t first,
                                        Timestamp time);
  Result<void> take_census(ReconnectingConnection& connection);
  void follow_census(const Word& word);
  // Finishes the update of a copy whose author has stopped. Each call checks one partition.
  Result<void> check_record_copies(ReconnectingConnection& connection, uint32_t first);
  Result<void> observe_host(ReconnectingConnection& connection, HostIndex index, Timestamp time,
                            std::chrono::nanoseconds interval);
  Result<std::chrono::nanoseconds> load_heartbeat_age(ReconnectingConnection& connection,
                                                      HostIndex index, Timestamp time);
  Result<void> handle_missed_heartbeat(ReconnectingConnection& connection, HostIndex index,
                                       const Word& word, std::chrono::nanoseconds heartbeat_age);

  PoolClock& clock_;
  const Host::BlockTransferHandler complete_block_transfer_;
  Environment& environment_;
  std::chrono::nanoseconds lease_;
  std::chrono::nanoseconds previous_poll_time_;
  HeartbeatTable table_;
  std::optional<Word> followed_census_;
  bool needs_step_ = false;  // The latest census has said so.
  uint32_t checked_partition_;
  uint32_t following_count_;  // The records up to the third running host.
  std::vector<Observation> observations_;
  uint32_t host_count_ = 1;
};

// Returns the hosts whose heartbeat changes within several poll intervals, for which it waits.
Result<std::vector<HostIndex>> list_heartbeat_senders(ReconnectingConnection& connection);

}  // namespace poolfs
