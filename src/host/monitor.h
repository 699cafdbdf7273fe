#pragma once

#include "host/hazards.h"
#include "host/host.h"
#include "host/pool_clock.h"

namespace poolfs {

// Advances one host's heartbeat and watches those of the others.
class Monitor {
 public:
  Monitor(Host& host, PoolClock& clock);

  static std::chrono::nanoseconds get_poll_interval(const Layout& layout);
  // Watching the other hosts reads 48 bytes for each host record, so a remote host does it less
  // often than it sends its heartbeat.
  static uint64_t get_heartbeats_per_watch(const Layout& layout, bool is_remote);

  // Makes this host live again if it has been expired, and fails with kFenced if it has been
  // fenced.
  Result<void> send_heartbeat(HazardTable& hazards);
  // True if this host has found itself expired since the previous call.
  bool take_expiry() { return std::exchange(was_expired_, false); }

  // Expires the hosts whose heartbeat has stood still, and recovers those that are provably dead.
  // Also steers the pool time by the wall clocks of the live hosts.
  Result<void> watch_hosts();

 private:
  struct Observation {
    uint64_t record = 0;
    Word heartbeat;
    std::chrono::nanoseconds still_duration{};
  };

  Result<void> handle_still_host(HostIndex index, const Word& word,
                                 std::chrono::nanoseconds still_duration);
  Result<void> recover_host(HostIndex index);

  Host& host_;
  PoolClock& clock_;
  Channel& channel_;
  Environment& environment_;
  std::chrono::nanoseconds lease_;
  uint8_t beat_count_ = 0;
  bool was_expired_ = false;
  std::chrono::nanoseconds previous_poll_time_;
  std::vector<Observation> observations_;
};

}  // namespace poolfs
