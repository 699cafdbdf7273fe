#include "alloc/allocator.h"

namespace poolfs {

Allocator::Allocator(Transaction& txn)
    : txn_(txn), partitions_(txn.get_layout().get_partition_count()) {}

void Allocator::add_partition(PartitionIndex partition) {
  partitions_[to_integer(partition)] = std::make_unique<PartitionAllocator>(*this, txn_, partition);
  used_partitions_.insert(partition);
}

Result<void> Allocator::load_reservations(PartitionSet partitions) {
  for (const PartitionIndex partition : partitions) TRY(get_partition(partition).take_over());
  return {};
}

// After a commit with an unknown outcome, the mirrored words may differ from the pool. The
// connection resolves that commit before it sends the first load, so the loaded words are final.
Result<void> Allocator::reload_after_abandoned_commit() {
  if (!txn_.has_abandoned_commit()) return {};
  for (const PartitionIndex partition : staged_partitions_)
    TRY(get_partition(partition).reload_reservation());
  txn_.clear_abandoned_commit();
  return {};
}

Result<void> Allocator::update_balance() {
  if (!balance_.is_outdated()) return {};
  ReconnectingConnection& connection = txn_.get_connection();
  auto usages = TRY(load_partition_usage(connection, txn_.get_layout().get_partitions()));
  balance_.update_estimate(std::move(usages), connection.generate_random());
  return {};
}

Result<bool> Allocator::select_overflow_partition() {
  const Layout& layout = txn_.get_layout();
  if (!layout.is_partitioned() || !can_overflow_ || overflow_partition_) return false;
  ReconnectingConnection& connection = txn_.get_connection();
  PartitionUsages usages = TRY(load_partition_usage(connection, layout.get_partitions()));
  // A search for space frees units into this worker's reservations.
  for (const PartitionIndex partition : used_partitions_) {
    for (const Heap heap : kHeaps) {
      uint64_t& used_count = usages[to_integer(partition)][heap].used;
      used_count -= std::min<uint64_t>(
          used_count, partitions_[to_integer(partition)]->count_available_units(heap));
    }
  }
  const auto emptiest = std::ranges::min_element(
      usages, {}, [&](const PerHeap<Usage>& usage) { return compute_fullness(layout, usage); });
  overflow_partition_ = PartitionIndex(emptiest - usages.begin());
  balance_.update_estimate(std::move(usages), connection.generate_random());
  return true;
}

Result<PartitionIndex> Allocator::select_inode_partition(PartitionIndex preferred) {
  can_overflow_ = true;
  const PartitionIndex partition =
      overflow_partition_.value_or(balance_.select_inode_partition(preferred));
  if (!balance_.has_only_record_headroom(partition)) return partition;
  // run() repeats the body with a current estimate.
  if (overflow_partition_) {
    get_partition(partition).is_exhausted_[Heap::kRecord] = true;
    txn_.get_connection().add_count(Counter::kNoRecordSpace);
  }
  return make_error(ENOSPC, "the pool has no free record for a new file");
}

Result<void> Allocator::require_headroom(PartitionIndex partition) {
  if (keeps_surplus_ || !balance_.has_only_headroom(partition)) return {};
  // run() repeats the body with a current estimate.
  can_overflow_ = true;
  if (overflow_partition_) get_partition(partition).is_exhausted_[Heap::kData] = true;
  return make_error(ENOSPC, "partition {} has no free data block for a file with reserved blocks",
                    to_integer(partition));
}

Result<bool> Allocator::prepare_retry(const Error& error) {
  if (error.retry_reason != RetryReason::kReservationEmpty)
    return error.code == ENOSPC ? select_overflow_partition() : false;
  const auto bulk_counts = std::exchange(bulk_counts_, std::nullopt);
  TRY(bulk_counts ? refill_partitions(*bulk_counts)
                  : get_partition(refill_partition_).refill_missing_units());
  TRY(update_balance());
  return true;
}

Result<void> Allocator::begin_run() {
  overflow_partition_.reset();
  can_overflow_ = has_prepared_all_ = false;
  for (const PartitionIndex partition : active_partitions_)
    partitions_[to_integer(partition)]->clear_exhausted_heaps();
  TRY(reload_after_abandoned_commit());
  TRY(return_surplus());
  for (const PartitionIndex partition : std::exchange(active_partitions_, {}))
    partitions_[to_integer(partition)]->clear_expected_units();
  return {};
}

Result<void> Allocator::begin_attempt() {
  end_attempt(false);
  if (txn_.take_rollback()) stale_partitions_ = stale_partitions_ | staged_partitions_;
  for (const PartitionIndex partition : PartitionSet(stale_partitions_)) {
    TRY(partitions_[to_integer(partition)]->reload_transaction_ids());
    stale_partitions_ = stale_partitions_ - PartitionSet::make(partition);
  }
  return {};
}

Result<void> Allocator::stage_reservations() {
  staged_partitions_ = {};
  for (const PartitionIndex partition : active_partitions_) {
    if (TRY(partitions_[to_integer(partition)]->stage_reservation()))
      staged_partitions_.insert(partition);
  }
  return {};
}

void Allocator::end_attempt(bool is_committed) {
  for (const PartitionIndex partition : active_partitions_)
    partitions_[to_integer(partition)]->end_attempt(is_committed);
}

Result<void> Allocator::free_range(Heap heap, uint64_t first_unit, uint64_t count) {
  const Layout& layout = txn_.get_layout();
  const PartitionIndex partition = layout.get_partition(heap, first_unit);
  ReconnectingConnection& connection = txn_.get_connection();
  const bool has_partition = to_integer(partition) < layout.get_partition_count();
  const auto is_in_heap = [&] {
    return has_partition &&
           connection.get_pool_context()
               .get_heap_extent(heap, partition)
               .contains(first_unit - layout.get_first_unit(heap, partition), count);
  };
  // Another host may have learned of a growth first.
  if (has_partition && layout.is_partitioned() && !is_in_heap())
    TRY(load_partition_usage(connection, PartitionSet::make(partition)));
  if (!is_in_heap()) {
    return make_corruption_error("{} {} is outside its heap", kHeapNames[heap],
                                 first_unit + count - 1);
  }
  get_partition(partition).free_range(heap, first_unit, count);
  return {};
}

size_t Allocator::get_freed_slot_count() const {
  size_t count = 0;
  for (const PartitionIndex partition : active_partitions_)
    count += partitions_[to_integer(partition)]->get_freed_slot_count();
  return count;
}

uint64_t Allocator::count_freed_units(Heap heap) const {
  uint64_t count = 0;
  for (const PartitionIndex partition : active_partitions_)
    count += partitions_[to_integer(partition)]->count_freed_units(heap);
  return count;
}

HeapSet Allocator::get_exhausted_heaps() const {
  HeapSet heaps;
  for (const PartitionIndex partition : active_partitions_) {
    for (const Heap heap : kHeaps)
      heaps[heap] |= partitions_[to_integer(partition)]->get_exhausted_heaps()[heap];
  }
  return heaps;
}

PartitionSet Allocator::get_exhausted_partitions() const {
  PartitionSet partitions;
  for (const PartitionIndex partition : active_partitions_) {
    if (partitions_[to_integer(partition)]->get_exhausted_heaps().values != HeapSet{}.values)
      partitions.insert(partition);
  }
  // If even the emptiest partition is exhausted, any other could take its place.
  return overflow_partition_ && partitions.contains(*overflow_partition_)
             ? txn_.get_layout().get_partitions()
             : partitions;
}

Result<void> Allocator::adjust_reservation() {
  if (txn_.has_abandoned_commit()) return {};
  for (const PartitionIndex partition : used_partitions_)
    TRY(get_partition(partition).adjust_reservation());
  return update_balance();
}

bool Allocator::has_returnable_units(const HeapSet& heaps) const {
  for (const PartitionIndex partition : used_partitions_) {
    if (partitions_[to_integer(partition)]->has_returnable_units(heaps)) return true;
  }
  return txn_.has_abandoned_commit();
}

Result<void> Allocator::return_surplus() {
  for (const PartitionIndex partition : PartitionSet(active_partitions_))
    TRY(partitions_[to_integer(partition)]->return_surplus());
  return {};
}

Result<void> Allocator::return_reservation(const HeapSet& heaps) {
  for (const PartitionIndex partition : used_partitions_)
    TRY(get_partition(partition).return_reservation(heaps));
  return {};
}

}  // namespace poolfs
