#include "host/hazards.h"

#include <algorithm>

namespace poolfs {

Result<HazardSlot*> HazardTable::acquire_slot(PartitionIndex partition) {
  const std::scoped_lock lock(mutex_);
  auto& [slots, free_slots, clearing_count] = partitions_[to_integer(partition)];
  if (!free_slots.empty()) {
    HazardSlot* slot = free_slots.back();
    free_slots.pop_back();
    return slot;
  }
  if (slots.size() == capacity_) {
    if (clearing_count > 0) return request_retry(RetryReason::kConflict);
    return make_error(ENFILE, "this host has {} files{} open, which is the pool's limit", capacity_,
                      partitions_.size() > 1 ? " of one partition" : "");
  }
  HazardSlot& slot = slots.emplace_back();
  slot.partition = partition;
  slot.index = static_cast<uint32_t>(slots.size() - 1);
  return &slot;
}

void HazardTable::release_slot(HazardSlot& slot) {
  const std::scoped_lock lock(mutex_);
  slot.is_uncleared = false;
  partitions_[to_integer(slot.partition)].free_slots.push_back(&slot);
}

void HazardTable::release_uncleared_slot(HazardSlot& slot) {
  const std::scoped_lock lock(mutex_);
  slot.is_uncleared = true;
  partitions_[to_integer(slot.partition)].free_slots.push_back(&slot);
}

// The slots leave `free_slots` while they are being cleared. Otherwise an open could take one and
// set it, and the clearing write could arrive later and remove that protection.
Result<void> HazardTable::clear_slots(ReconnectingConnection& connection, PartitionSet partitions) {
  static constexpr InodeNumber kEmptySlot{};
  std::unique_lock lock(mutex_);
  // An abandoned batch may still set a slot. A heartbeat does not wait for such batches, so its
  // clearing write could come first, and the slot would stay set for ever.
  const bool can_clear = connection.get_pool_context().abandoned_writes->is_empty();
  std::vector<HazardSlot*> slots;
  for (const PartitionIndex index : partitions) {
    Partition& partition = partitions_[to_integer(index)];
    const auto uncleared_range = std::ranges::partition(
        partition.free_slots,
        [&](const HazardSlot* slot) { return !(can_clear && slot->is_uncleared); });
    slots.insert(slots.end(), uncleared_range.begin(), uncleared_range.end());
    partition.clearing_count += uncleared_range.size();
    partition.free_slots.erase(uncleared_range.begin(), uncleared_range.end());
  }
  lock.unlock();
  const HostIndex host = connection.get_pool_context().host.value_or(HostIndex{});
  std::vector<PoolOperation> batch;
  batch.reserve(slots.size());
  for (const HazardSlot* slot : slots) {
    batch.push_back(PoolOperation::make_write(
        connection.get_layout().get_hazard_slot(host, slot->index, slot->partition),
        get_bytes(kEmptySlot)));
  }
  Result<void> result;
  for (size_t start = 0; result && start < batch.size(); start += kMaxBatchOperations) {
    result = connection.execute_private_writes(
        std::span(batch).subspan(start, std::min(batch.size() - start, kMaxBatchOperations)));
  }
  for (HazardSlot* slot : slots) result ? release_slot(*slot) : release_uncleared_slot(*slot);
  lock.lock();
  for (const HazardSlot* slot : slots) --partitions_[to_integer(slot->partition)].clearing_count;
  return result;
}

std::vector<InodeNumber> HazardTable::copy_slots(PartitionIndex partition) {
  const std::scoped_lock lock(mutex_);
  std::vector<InodeNumber> inodes;
  const std::deque<HazardSlot>& slots = partitions_[to_integer(partition)].slots;
  inodes.reserve(slots.size());
  for (const HazardSlot& slot : slots) inodes.push_back(slot.inode);
  return inodes;
}

Result<std::vector<InodeNumber>> read_hazard_slots(
    ReconnectingConnection& connection, PartitionIndex partition, std::span<const HostWords> hosts,
    const std::function<bool(uint32_t)>& is_selected) {
  const Layout& layout = connection.get_layout();
  const auto get_count = [&](uint32_t host) -> uint64_t {
    if (!is_selected(host)) return 0;
    return std::min<uint64_t>(hosts[host].hazard_count.value,
                              layout.get_geometry().hazard_slots_per_host);
  };
  uint64_t total_count = 0;
  for (uint32_t host = 0; host < hosts.size(); ++host) total_count += get_count(host);
  std::vector<InodeNumber> inodes(total_count);
  std::vector<PoolOperation> reads;
  std::span<InodeNumber> output = inodes;
  for (uint32_t host = 0; host < hosts.size(); ++host) {
    const uint64_t count = get_count(host);
    if (count == 0) continue;
    reads.push_back(PoolOperation::make_read(layout.get_hazard_slot(HostIndex{host}, 0, partition),
                                             std::as_writable_bytes(output.first(count))));
    output = output.subspan(count);
  }
  TRY(connection.execute_reads(reads));
  std::erase(inodes, InodeNumber{});
  return inodes;
}

// A hazard slot that is being written can be read torn, which hides its inode. That is safe (R9):
// the opener validates the inode's table slot afterwards, finds an orphan, and invalidates that
// slot, which fails the caller's transaction.
Result<std::vector<InodeNumber>> load_protected_inodes(ReconnectingConnection& connection,
                                                       HazardTable& own_hazards,
                                                       PartitionSet partitions) {
  TRY(own_hazards.clear_slots(connection, partitions));
  std::vector<InodeNumber> inodes;
  for (const PartitionIndex partition : partitions) {
    const auto hosts = TRY(load_partition_hosts(connection, partition));
    const auto part = TRY(read_hazard_slots(connection, partition, hosts, [&](uint32_t host) {
      return hosts[host].get_record().state == HostState::kLive;
    }));
    inodes.insert(inodes.end(), part.begin(), part.end());
  }
  std::ranges::sort(inodes);
  return inodes;
}

}  // namespace poolfs
