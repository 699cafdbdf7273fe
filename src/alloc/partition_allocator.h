// A worker's view of the four bitmap heaps of one partition.
//
// Invariants:
// 1. R7: a unit is free in the bitmap, in one reservation, or owned by one structure. It moves
//    between them only in a transaction.
// 2. A transaction allocates from the worker's reservation and frees into it, so it writes no
//    bitmap word, and workers do not conflict over space. Separate transactions refill and return.
// 3. A unit that an attempt frees is not allocated by the same attempt: staged bytes are written
//    before the commit, while the unit is still reachable.
// 4. R8: only Priority::kEmergency may take the last kEmergencyUnitCounts units of a reservation.
#pragma once

#include <bitset>

#include "txn/transaction.h"

namespace poolfs {

enum class Priority {
  kNormal,
  kEmergency,  // For a transaction that frees at least as many units as it allocates.
};

inline constexpr PerHeap<uint32_t> kMaxBatchSizes = {{256, 1024, 128, 8}};

using HeapSet = PerHeap<bool>;
inline constexpr HeapSet kAllHeaps = {{true, true, true, true}};

struct UnitRange {
  uint64_t first_unit = 0;
  uint32_t count = 0;
};

// Sums the usage words of all workers, for each of `partitions`. Also learns of their growth.
Result<std::vector<PerHeap<Usage>>> load_partition_usage(ReconnectingConnection& connection,
                                                         PartitionSet partitions);
// The sum over all partitions.
Result<PerHeap<Usage>> load_heap_usage(ReconnectingConnection& connection);

class Allocator;

class PartitionAllocator {
 public:
  PartitionAllocator(Allocator& owner, Transaction& txn, PartitionIndex partition);
  PartitionAllocator(const PartitionAllocator&) = delete;
  PartitionAllocator& operator=(const PartitionAllocator&) = delete;
  ~PartitionAllocator();

  // Loads the reservation, unless that has happened.
  Result<void> ensure_loaded() { return is_loaded_ ? Result<void>() : load_reservation(); }
  // The units of the reservation that Priority::kNormal can allocate.
  uint32_t count_available_units(Heap heap) const {
    return held_counts_[heap] - std::min(held_counts_[heap], kEmergencyUnitCounts[heap]);
  }
  uint32_t count_missing_emergency_units(Heap heap) const {
    return kEmergencyUnitCounts[heap] - std::min(held_counts_[heap], kEmergencyUnitCounts[heap]);
  }

  // Makes sure that take_range() can supply `count` units. If the reservation is too small, fails
  // with kReservationEmpty, so that Allocator::run() refills it and repeats the body. Fails with
  // ENOSPC if that refill has found too few.
  Result<void> require(Heap heap, uint32_t count, Priority priority);
  // Predicts that later calls of run() will allocate `count` units, so a refill during this run()
  // takes up to that many more. They become surplus after a run() that makes no prediction.
  void expect_units(Heap heap, uint64_t count);
  // Like require() with Priority::kNormal, but returns false in place of ENOSPC.
  Result<bool> try_require(Heap heap, uint32_t count);
  // Makes take_range() start in the smallest reservation slot that has `count` units, or else in
  // the largest. A small file then has few extents. The choice is deterministic, so a retry gets
  // the blocks that it has already sent.
  void select_best_fit(Heap heap, uint32_t count);
  // Allocates between 1 and `max_count` consecutive units, after require().
  UnitRange take_range(Heap heap, uint32_t max_count);
  Result<uint64_t> allocate_unit(Heap heap, Priority priority);
  // Returns the unit that allocate_unit() would return.
  std::optional<uint64_t> get_next_unit(Heap heap);

  static Heap get_record_heap(size_t size) {
    return size <= kSmallRecordSize ? Heap::kRecord : Heap::kData;
  }
  // Allocates a record and stages `bytes`, whose size is a multiple of 16.
  Result<RecordReference> write_record(std::span<const std::byte> bytes, Priority priority,
                                       Heap heap);
  Result<RecordReference> write_record(std::span<const std::byte> bytes, Priority priority) {
    return write_record(bytes, priority, get_record_heap(bytes.size()));
  }
  uint64_t count_freed_units(Heap heap) const;
  // The heaps that could not supply the latest run().
  const HeapSet& get_exhausted_heaps() const { return is_exhausted_; }

 private:
  friend class Allocator;

  // Consecutive bitmap words, from which the reservation should get `required_count` units.
  struct BitmapProbe {
    Heap heap{};
    uint32_t required_count = 0;
    uint64_t first_index = 0;
    std::vector<Word> words;
  };

  // Allocator describes most of these.
  Result<void> take_over();
  Result<void> load_reservation();
  Result<void> reload_reservation();
  Result<void> reload_transaction_ids();
  void clear_exhausted_heaps() { is_exhausted_ = {}; }
  void clear_expected_units() { expected_counts_ = {}; }
  void free_range(Heap heap, uint64_t first_unit, uint64_t count);
  size_t get_freed_slot_count() const { return freed_.size(); }
  // Returns false if the attempt has not changed the reservation.
  Result<bool> stage_reservation();
  void end_attempt(bool is_committed);
  Result<void> refill_missing_units();
  Result<void> adjust_reservation();
  bool has_returnable_units(const HeapSet& heaps) const {
    return !select_surplus({}, heaps).empty();
  }
  Result<void> return_surplus() {
    return has_surplus() ? return_units(batch_sizes_, kAllHeaps) : Result<void>();
  }
  Result<void> return_reservation(const HeapSet& heaps) { return return_units({}, heaps); }

  void update_reserved_count(Heap heap, uint32_t count);
  // False if the reservations would take too much of the free space with more than the default.
  bool allows_large_batches(Heap heap) const;
  Result<void> adopt_loaded_words();
  void set_slot(uint32_t slot, uint64_t value);
  Result<uint32_t> add_units(const Reservation& units);
  uint32_t find_slot(Heap heap);

  bool has_surplus(uint32_t slot_margin = 0) const;
  HeapExtent get_extent(Heap heap) const {
    return txn_.get_connection().get_pool_context().get_heap_extent(heap, partition_);
  }
  // The words of the bitmap in this partition.
  uint64_t get_bitmap_word_count(Heap heap) const {
    return get_extent(heap).get_end() / kUnitsPerBitmapWord;
  }
  void prefetch_usage_words(Heap first_heap, uint32_t count);
  Result<void> refill(Heap heap, uint32_t missing_count);
  bool is_running_low(Heap heap) const;
  Result<void> refill_low_heaps();
  BitmapProbe make_probe(Heap heap, uint32_t required_count, uint64_t word_count) const;
  Result<uint64_t> take_loaded_units(const BitmapProbe& probe);
  Result<void> take_from_probes(std::span<BitmapProbe> probes);
  void record_usage(const PerHeap<Usage>& usage);
  Result<void> take_from_bitmap(Heap heap, uint32_t required_count, uint64_t word_count);
  Result<void> return_units(const PerHeap<uint32_t>& kept_counts, const HeapSet& heaps);
  std::vector<std::pair<uint32_t, uint32_t>> select_surplus(const PerHeap<uint32_t>& kept_counts,
                                                            const HeapSet& heaps) const;
  Result<void> add_usage(Heap heap, int64_t unit_count);

  Allocator& owner_;
  Transaction& txn_;
  const Layout& layout_;
  const PartitionIndex partition_;
  const WorkerIndex area_;
  PerHeap<uint32_t> min_batch_sizes_;
  PerHeap<uint32_t> batch_sizes_;
  PerHeap<uint32_t> allocated_counts_;  // Since adjust_reservation().
  PerHeap<uint32_t> period_counts_;     // The same for its current period.
  uint32_t adjustment_count_ = 0;
  PerHeap<uint32_t> expected_counts_;

  // `words_` mirrors the reservation words in the pool, which only this worker changes. `values_`
  // has their values within the current attempt, without check codes. `freed_` joins `values_` only
  // when the body has returned (invariant 3).
  std::array<Word, kReservationSlotCount> words_{};
  std::array<uint64_t, kReservationSlotCount> values_{};
  std::bitset<kReservationSlotCount> is_changed_;
  std::vector<uint32_t> changed_slots_;
  std::vector<Reservation> freed_;
  uint32_t slot_limit_ = 0;    // Every slot from here on is empty.
  uint32_t staged_limit_ = 0;  // `slot_limit_` at the latest stage_reservation().
  bool is_loaded_ = false;
  bool has_check_codes_ = true;
  uint32_t used_slot_count_ = 0;
  PerHeap<uint32_t> held_counts_;
  PerHeap<uint32_t> current_slots_;
  // This reservation's part of PoolContext::reserved_unit_counts, and the error that it may have.
  PerHeap<uint32_t> published_counts_;
  PerHeap<uint32_t> max_count_errors_;

  PerHeap<std::optional<uint64_t>> cursors_;  // Where a refill starts, within the partition.
  HeapSet is_nearly_full_;                    // At the latest refill that loaded the usage.
  HeapSet has_few_units_;                     // The same.
  bool has_few_records_ = false;              // The same.
  HeapSet is_exhausted_;
  Heap exhausted_heap_{};
  uint32_t missing_unit_count_ = 0;
};

}  // namespace poolfs
