#pragma once

#include "format/traffic_summary.h"
#include "host/clock/clock_synchronizer.h"
#include "host/hazards.h"
#include "host/host.h"

namespace poolfs {

// Whether a heartbeat also exchanges the pool time.
enum class TimeExchange : uint8_t {
  kNone,
  kWithoutWait,
  kAtTick,  // A host that lags then waits for the next tick of another.
};

// Advances one host's heartbeat and exchanges the pool time, in one batch. It accesses only the
// host's home partition, so another server's outage expires no host.
class HeartbeatSender {
 public:
  HeartbeatSender(Host& host, PoolClock& clock)
      : host_(host),
        clock_(clock),
        time_words_(host.get_pool_context().layout.get_partition_count()) {}

  // Makes this host live again if it has been expired, and fails with kFenced if it has been
  // fenced. The same batch stores `summary`.
  Result<void> send_heartbeat(HazardTable& hazards, TimeExchange time_exchange,
                              const std::optional<TrafficSummary>& summary);
  // True if this host has found itself expired since the previous call. The caller must then
  // update the copies of the host record.
  bool take_expiry() { return std::exchange(was_expired_, false); }

 private:
  Result<void> renew_lease(ReconnectingConnection& connection, TimeExchange time_exchange);
  // Returns false, and stores nothing, if the host record differs from `record_word`.
  Result<bool> store_heartbeat(ReconnectingConnection& connection, const Word& record_word,
                               TimeExchange time_exchange);

  Host& host_;
  PoolClock& clock_;
  std::optional<Word> record_word_;
  std::optional<TrafficSummary> summary_;  // Of the current heartbeat.
  std::vector<TimeWords> time_words_;
  uint8_t beat_count_ = 0;
  bool was_expired_ = false;
};

}  // namespace poolfs
