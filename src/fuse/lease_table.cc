#include "fuse/lease_table.h"

#include <algorithm>

#include "fuse/transport/thread_status.h"

namespace poolfs::fuse {
namespace {

// More than a thread needs to process a reply.
constexpr std::chrono::milliseconds kMaxDeliveryRunTime{2};

}  // namespace

void LeaseTable::restart_lease(const Delivery& delivery) {
  leases_[delivery.node_id] = {delivery.epoch, kNameLeaseDuration / kTickInterval + 1};
  oldest_epoch_ = std::min<uint32_t>(oldest_epoch_, delivery.epoch);
}

void LeaseTable::add_lease(uint32_t thread_id, uint64_t node_id, uint32_t epoch) {
  const std::scoped_lock lock(mutex_);
  restart_lease(deliveries_[thread_id] = {node_id, epoch});
  has_deliveries_ = true;
}

void LeaseTable::confirm_delivery(uint32_t thread_id) {
  if (!has_deliveries_) return;
  const std::scoped_lock lock(mutex_);
  if (const auto delivery = deliveries_.extract(thread_id)) restart_lease(delivery.mapped());
  has_deliveries_ = !deliveries_.empty();
}

bool LeaseTable::has_lease(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  return leases_.contains(node_id);
}

std::optional<uint32_t> LeaseTable::get_oldest_epoch() const {
  const uint32_t epoch = oldest_epoch_;
  return epoch != kNoEpoch ? std::optional(epoch) : std::nullopt;
}

void LeaseTable::advance_tick() {
  const std::scoped_lock lock(mutex_);
  for (auto position = deliveries_.begin(); position != deliveries_.end();) {
    auto& [thread_id, delivery] = *position;
    restart_lease(delivery);
    const std::chrono::nanoseconds run_time = read_run_time(thread_id);
    if (!delivery.run_time) delivery.run_time = run_time;
    const bool is_pending =
        run_time - *delivery.run_time < kMaxDeliveryRunTime && may_await_reply(thread_id);
    position = is_pending ? std::next(position) : deliveries_.erase(position);
  }
  has_deliveries_ = !deliveries_.empty();

  uint32_t oldest_epoch = kNoEpoch;
  for (auto& [node_id, lease] : leases_) {
    if (--lease.remaining_tick_count > 0) oldest_epoch = std::min(oldest_epoch, lease.epoch);
  }
  std::erase_if(leases_, [](const auto& entry) { return entry.second.remaining_tick_count == 0; });
  oldest_epoch_ = oldest_epoch;
}

}  // namespace poolfs::fuse
