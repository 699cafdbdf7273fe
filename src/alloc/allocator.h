// Runs the transactions of a worker that allocate or free, with one PartitionAllocator for each
// partition that the worker has used.
#pragma once

#include "alloc/partition_balance.h"

namespace poolfs {

class Allocator {
 public:
  explicit Allocator(Transaction& txn);

  // Takes over the reservations that the worker's previous owner left in `partitions`. Any other
  // one is loaded at its first use, and must hold only the emergency reserve.
  Result<void> load_reservations(PartitionSet partitions);
  // Those in which the worker may hold more than its emergency reserve, or a removed record.
  PartitionSet get_used_partitions() const { return used_partitions_; }

  // Like run_transaction(), for a `body` that allocates or frees.
  template <typename Body>
  auto run(Body&& body) -> decltype(body()) {
    TRY(begin_run());
    while (true) {
      auto result = run_with_reservations(body);
      if (result) return result;
      const ConflictHistory history = txn_.get_history();
      if (!TRY(prepare_retry(result.error()))) return result;
      txn_.resume_history(history);
    }
  }

  // The result may be used until the next call of run().
  PartitionAllocator& get_partition(PartitionIndex partition) {
    if (!used_partitions_.contains(partition)) [[unlikely]]
      add_partition(partition);
    active_partitions_.insert(partition);
    return *partitions_[to_integer(partition)];
  }

  // For new blocks and inodes, which can be in any partition. Both return `preferred` unless it is
  // overfull. If the body then fails with ENOSPC, run() repeats it with the emptiest partition.
  PartitionIndex select_block_partition(PartitionIndex preferred) {
    can_overflow_ = true;
    return overflow_partition_.value_or(balance_.select_block_partition(preferred));
  }
  // Fails with ENOSPC if only the headroom of the selected partition's records is left.
  Result<PartitionIndex> select_inode_partition(PartitionIndex preferred);

  // True if a name that belongs to `preferred` should go to its only `alternative`.
  bool should_move_name(PartitionIndex preferred, PartitionIndex alternative) {
    can_overflow_ = true;
    return overflow_partition_ ? balance_.has_fewer_entries(alternative, preferred)
                               : has_excess_entries(preferred) && !has_excess_entries(alternative);
  }
  bool has_excess_blocks(PartitionIndex partition) const {
    return balance_.select_block_partition(partition) != partition;
  }
  bool has_excess_entries(PartitionIndex partition) const {
    return balance_.has_excess_entries(partition);
  }

  PartitionIndex avoid_headroom(PartitionIndex partition, uint64_t block_count) const {
    return balance_.avoid_headroom(partition, block_count);
  }

  // Precedes calls of require() for `counts` units in every partition, which would otherwise take
  // several round trips for each. Once in a run(), it may fail with kReservationEmpty, and run()
  // then refills all partitions together. That may leave some with too few units.
  Result<void> prepare_all_partitions(const PerHeap<uint32_t>& counts);

  // For file data that must be in `partition`. Fails with ENOSPC if only its headroom is left.
  Result<void> require_headroom(PartitionIndex partition);

  static Heap get_record_heap(size_t size) { return PartitionAllocator::get_record_heap(size); }
  // The units go to the reservation in their own partition.
  Result<void> free_range(Heap heap, uint64_t first_unit, uint64_t count);
  Result<void> free_record(RecordReference record) {
    return free_range(record.get_heap(), record.get_unit(), 1);
  }
  // The reservation slots that this attempt's frees may need.
  size_t get_freed_slot_count() const;
  uint64_t count_freed_units(Heap heap) const;

  // While set, no surplus returns to the bitmaps, where another host could take it. So the
  // units that one run() frees are available to the next.
  void set_keeps_surplus(bool keeps_surplus) { keeps_surplus_ = keeps_surplus; }
  bool keeps_surplus() const { return keeps_surplus_; }
  // While set, a heap with few free units counts as exhausted if random probes find none of them.
  void set_skips_full_scan(bool skips_full_scan) { skips_full_scan_ = skips_full_scan; }
  bool skips_full_scan() const { return skips_full_scan_; }

  // The heaps that could not supply the latest run(), and the partitions in which freeing units
  // would help.
  HeapSet get_exhausted_heaps() const;
  PartitionSet get_exhausted_partitions() const;

  // Called periodically on a remote host, where a refill or a return would add two round trips to
  // an operation. Does both in advance, and sizes the reservations by the recent allocations.
  Result<void> adjust_reservation();
  bool has_returnable_units(const HeapSet& heaps) const;
  // Returns most of each reservation that the frees of the latest run() have made large.
  Result<void> return_surplus();
  // Returns everything but the emergency reserves to the bitmaps.
  Result<void> return_reservation(const HeapSet& heaps = kAllHeaps);

 private:
  friend class PartitionAllocator;

  template <typename Body>
  auto run_with_reservations(Body&& body) -> decltype(body()) {
    auto result = run_transaction(txn_, [&]() -> decltype(body()) {
      TRY(begin_attempt());
      auto body_result = body();
      if (body_result) TRY(stage_reservations());
      return body_result;
    });
    end_attempt(result.has_value());
    return result;
  }

  void add_partition(PartitionIndex partition);
  // Returns false if `error` is the result of run().
  Result<bool> prepare_retry(const Error& error);
  Result<void> refill_partitions(const PerHeap<uint32_t>& counts);
  Result<void> take_in_partitions(PartitionSet partitions, const PerHeap<uint32_t>& counts);
  PartitionSet find_short_partitions(const PerHeap<uint32_t>& counts);
  Result<bool> select_overflow_partition();
  Result<void> update_balance();
  Result<void> reload_after_abandoned_commit();
  Result<void> begin_run();
  Result<void> begin_attempt();
  Result<void> stage_reservations();
  void end_attempt(bool is_committed);

  Transaction& txn_;
  std::vector<std::unique_ptr<PartitionAllocator>> partitions_;
  PartitionSet used_partitions_;    // Those with an element in `partitions_`.
  PartitionSet active_partitions_;  // Requested since the latest run() began.
  PartitionSet staged_partitions_;  // Their reservations are in the latest commit.
  PartitionSet stale_partitions_;   // A rollback may have changed their transaction IDs.
  PartitionIndex refill_partition_{};
  PartitionBalance balance_{txn_.get_layout()};
  std::optional<PartitionIndex> overflow_partition_;  // Of the latest run().
  bool can_overflow_ = false;                         // The same.
  bool has_prepared_all_ = false;                     // The same.
  std::optional<PerHeap<uint32_t>> bulk_counts_;      // Requested by prepare_all_partitions().
  bool keeps_surplus_ = false;
  bool skips_full_scan_ = false;
};

}  // namespace poolfs
