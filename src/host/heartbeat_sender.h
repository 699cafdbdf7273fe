#pragma once

#include "host/clock/pool_clock.h"
#include "host/hazards.h"
#include "host/host.h"

namespace poolfs {

// Advances one host's heartbeat. It accesses only member 0 of a striped pool, so the outage of
// another member expires no host.
class HeartbeatSender {
 public:
  HeartbeatSender(Host& host, PoolClock& clock) : host_(host), clock_(clock) {}

  // Makes this host live again if it has been expired, and fails with kFenced if it has been
  // fenced.
  Result<void> send_heartbeat(HazardTable& hazards);
  // True if this host has found itself expired since the previous call.
  bool take_expiry() { return std::exchange(was_expired_, false); }

 private:
  Result<void> renew_lease(ReconnectingConnection& connection, HazardTable& hazards);

  Host& host_;
  PoolClock& clock_;
  uint8_t beat_count_ = 0;
  bool was_expired_ = false;
};

}  // namespace poolfs
