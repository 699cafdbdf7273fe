#include "host/heartbeat_sender.h"

#include "host/host_table.h"
#include "txn/protocol.h"

namespace poolfs {

// Does not wait for abandoned writes: resolving one needs every member that it was sent to, so the
// outage of a data member would expire this host. Only calls must be ordered after such a write,
// and a heartbeat changes no file.
Result<void> HeartbeatSender::send_heartbeat(HazardTable& hazards) {
  ReconnectingConnection& connection = host_.get_monitor_connection();
  return connection.run_without_recovery([&] { return renew_lease(connection, hazards); });
}

Result<void> HeartbeatSender::renew_lease(ReconnectingConnection& connection,
                                          HazardTable& hazards) {
  const Layout& layout = connection.get_layout();
  // Read the flag before the loop, which ends with a live record. So take_expiry() reports only an
  // expiry that has ended.
  if (host_.get_pool_context().has_seen_expiry.exchange(false)) was_expired_ = true;
  while (true) {
    const Word word = TRY(load_word(connection, layout.get_host_word(host_.get_index())));
    if (!host_.get_pool_context().confirm_membership(word)) {
      return request_retry(RetryReason::kFenced, "this host has been fenced");
    }
    if (HostRecord::decode(word.value).state == HostState::kLive) break;
    was_expired_ = true;
    TRY(change_host_state(connection, host_.get_index(), word, HostState::kLive));
  }
  const auto store = PoolOperation::make_store(layout.get_heartbeat(host_.get_index()),
                                               clock_.get_heartbeat().encode(++beat_count_));
  return hazards.clear_slots(connection, layout.get_partitions(), {store});
}

}  // namespace poolfs
