#pragma once

#include "host/clock/pool_clock.h"
#include "host/host.h"

namespace poolfs {

// Watches the heartbeats of the other hosts.
class Monitor {
 public:
  Monitor(const PoolContext& pool_context, PoolClock& clock, Host::LoanHandler complete_loan);

  static std::chrono::nanoseconds get_poll_interval(const Layout& layout);
  // Watching the other hosts reads 48 bytes for each host record, so a remote host does it less
  // often than it sends its heartbeat.
  static std::chrono::nanoseconds get_watch_interval(const Layout& layout, bool is_remote);

  // Expires the hosts whose heartbeat has not changed for a lease, and recovers those that are
  // provably dead. Also adjusts the pool time to the wall clocks of the live hosts.
  Result<void> watch_hosts(ReconnectingConnection& connection);

 private:
  struct Observation {
    uint64_t record = 0;
    Word heartbeat;
    std::chrono::nanoseconds heartbeat_age{};
  };

  Result<void> handle_missed_heartbeat(ReconnectingConnection& connection, HostIndex index,
                                       const Word& word, std::chrono::nanoseconds heartbeat_age);

  PoolClock& clock_;
  const Host::LoanHandler complete_loan_;
  Environment& environment_;
  std::chrono::nanoseconds lease_;
  std::chrono::nanoseconds previous_poll_time_;
  std::vector<Observation> observations_;
};

// Returns the hosts whose heartbeat changes within several poll intervals, for which it waits.
Result<std::vector<HostIndex>> list_heartbeat_senders(ReconnectingConnection& connection);

}  // namespace poolfs
