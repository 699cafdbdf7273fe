#include "host/heartbeat_sender.h"

#include "host/host_table.h"
#include "txn/protocol.h"

namespace poolfs {

// Does not wait for abandoned writes: resolving one needs every member that it was sent to, so the
// outage of another member would expire this host. Only calls must be ordered after such a write,
// and a heartbeat changes no file.
Result<void> HeartbeatSender::send_heartbeat(HazardTable& hazards, TimeExchange time_exchange,
                                             const std::optional<TrafficSummary>& summary) {
  summary_ = summary;
  ReconnectingConnection& connection = host_.get_monitor_connection();
  return connection.run_without_recovery([&]() -> Result<void> {
    TRY(renew_lease(connection, time_exchange));
    const PartitionIndex home = connection.get_layout().get_home_partition(host_.get_index());
    TRY(hazards.clear_slots(connection, PartitionSet::make(home)));
    if (time_exchange != TimeExchange::kAtTick) return {};
    return ClockSynchronizer(clock_, connection).remove_lag();
  });
}

// The comparison also proves that the clock word is not that of a newly formatted pool.
Result<bool> HeartbeatSender::store_heartbeat(ReconnectingConnection& connection,
                                              const Word& record_word, TimeExchange time_exchange) {
  const Layout& layout = connection.get_layout();
  std::vector batch = {
      PoolOperation::make_compare(layout.get_host_word(host_.get_index()), record_word),
      PoolOperation::make_store(layout.get_heartbeat(host_.get_index()),
                                clock_.get_heartbeat().encode(++beat_count_))};
  if (summary_) {
    summary_->checksum = summary_->compute_checksum(host_.get_pool_context().incarnation);
    batch.push_back(PoolOperation::make_write(
        TrafficSummary::get_address(layout, host_.get_index()), get_bytes(*summary_)));
  }
  ClockSynchronizer synchronizer(clock_, connection);
  const PartitionIndex home = layout.get_home_partition(host_.get_index());
  // A raise of the tick's partition would make visit_tick_partition() on every host omit the
  // others.
  if (time_exchange != TimeExchange::kNone &&
      (!layout.is_partitioned() || home != synchronizer.get_tick_partition())) {
    return synchronizer.exchange_time(PartitionSet::make(home), time_words_, std::move(batch));
  }
  TRY(connection.execute_private_writes(batch));
  return batch.front().observed == record_word;
}

Result<void> HeartbeatSender::renew_lease(ReconnectingConnection& connection,
                                          TimeExchange time_exchange) {
  const Layout& layout = connection.get_layout();
  // Read the flag before the loop, which ends with a live record. So take_expiry() reports only an
  // expiry that has ended.
  if (host_.get_pool_context().has_seen_expiry.exchange(false)) was_expired_ = true;
  for (;; record_word_.reset()) {
    if (!record_word_) {
      const Word word = TRY(load_word(connection, layout.get_host_word(host_.get_index())));
      if (!host_.get_pool_context().confirm_membership(word)) {
        return request_retry(RetryReason::kFenced, "this host has been fenced");
      }
      record_word_ = word;
    }
    if (!TRY(store_heartbeat(connection, *record_word_, time_exchange))) continue;
    auto record = HostRecord::decode(record_word_->value);
    if (std::exchange(record.state, HostState::kLive) == HostState::kLive) return {};
    was_expired_ = true;
    TRY(swap_word(connection, layout.get_host_word(host_.get_index()), *record_word_,
                  record.encode()));
  }
}

}  // namespace poolfs
