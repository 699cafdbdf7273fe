// A worker's view of the four bitmap heaps.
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

// Sums the usage words of all workers.
Result<PerHeap<Usage>> load_heap_usage(ReconnectingConnection& connection);

class Allocator {
 public:
  explicit Allocator(Transaction& txn);

  // Takes over the reservation that the worker's previous owner left.
  Result<void> load_reservation();

  // Like run_transaction(), for a `body` that allocates or frees.
  template <typename Body>
  auto run(Body&& body) -> decltype(body()) {
    is_exhausted_ = {};
    if (txn_.has_abandoned_commit()) TRY(reload_reservation());
    TRY(return_surplus());
    expected_counts_ = {};
    while (true) {
      auto result = run_with_reservation(body);
      if (get_retry_reason(result) != RetryReason::kReservationEmpty) return result;
      const ConflictHistory history = txn_.get_history();
      TRY(refill(exhausted_heap_, missing_unit_count_));
      txn_.resume_history(history);
    }
  }

  // While set, no surplus returns to the bitmaps, where another host could take it. So the
  // units that one run() frees are available to the next.
  void set_keeps_surplus(bool keeps_surplus) { keeps_surplus_ = keeps_surplus; }
  bool keeps_surplus() const { return keeps_surplus_; }
  // While set, a heap counts as exhausted if a few random probes of its bitmap find nothing.
  void set_skips_full_scan(bool skips_full_scan) { skips_full_scan_ = skips_full_scan; }
  bool skips_full_scan() const { return skips_full_scan_; }
  // The units of the reservation that Priority::kNormal can allocate.
  uint32_t count_available_units(Heap heap) const {
    return held_counts_[heap] - std::min(held_counts_[heap], kEmergencyUnitCounts[heap]);
  }
  uint32_t count_missing_emergency_units(Heap heap) const {
    return kEmergencyUnitCounts[heap] - std::min(held_counts_[heap], kEmergencyUnitCounts[heap]);
  }

  // Makes sure that take_range() can supply `count` units. If the reservation is too small, fails
  // with kReservationEmpty, so that run() refills it and repeats the body. Fails with ENOSPC if
  // that refill has found too few.
  Result<void> require(Heap heap, uint32_t count, Priority priority);
  // Predicts that later calls of run() will allocate `count` units, so a refill during this run()
  // takes up to that many more. They become surplus after a run() that makes no prediction.
  void expect_units(Heap heap, uint64_t count);
  // Like require() with Priority::kNormal, but returns false in place of ENOSPC.
  Result<bool> try_require(Heap heap, uint32_t count);
  // Makes take_range() start in the smallest reservation slot that has `count` units, or else in
  // the largest. The blocks of one slot are on one member of a striped pool, so a small file then
  // needs only that member. The choice is deterministic, so a retry gets the blocks that it has
  // already sent.
  void select_best_fit(Heap heap, uint32_t count);
  // Allocates between 1 and `max_count` consecutive units, after require().
  UnitRange take_range(Heap heap, uint32_t max_count);
  Result<uint64_t> allocate_unit(Heap heap, Priority priority);
  // Returns the unit that allocate_unit() would return.
  std::optional<uint64_t> get_next_unit(Heap heap);
  Result<void> free_range(Heap heap, uint64_t first_unit, uint64_t count);

  static Heap get_record_heap(size_t size) {
    return size <= kSmallRecordSize ? Heap::kRecord : Heap::kData;
  }
  // Allocates a record and stages `bytes`, whose size is a multiple of 16.
  Result<RecordReference> write_record(std::span<const std::byte> bytes, Priority priority,
                                       Heap heap);
  Result<RecordReference> write_record(std::span<const std::byte> bytes, Priority priority) {
    return write_record(bytes, priority, get_record_heap(bytes.size()));
  }
  Result<void> free_record(RecordReference record) {
    return free_range(record.get_heap(), record.get_unit(), 1);
  }
  // The reservation slots that this attempt's frees may need.
  size_t get_freed_slot_count() const { return freed_.size(); }
  uint64_t count_freed_units(Heap heap) const;

  // Called periodically on a remote host, where a refill or a return would add two round trips to
  // an operation. Does both in advance, and sizes the reservation by the recent allocations.
  Result<void> adjust_reservation();
  // Fills the emergency reserve of a new pool's worker.
  Result<void> fill_emergency_reserve();
  // The heaps that could not supply the latest run().
  const HeapSet& get_exhausted_heaps() const { return is_exhausted_; }
  bool has_returnable_units(const HeapSet& heaps) const {
    return txn_.has_abandoned_commit() || !select_surplus({}, heaps).empty();
  }
  // Returns most of a reservation that frees have made large.
  Result<void> return_surplus() {
    return has_surplus() ? return_units(batch_sizes_, select_returned_heaps()) : Result<void>();
  }
  // Returns everything but the emergency reserve to the bitmaps.
  Result<void> return_reservation(const HeapSet& heaps = kAllHeaps) {
    return return_units({}, heaps);
  }

 private:
  template <typename Body>
  auto run_with_reservation(Body&& body) -> decltype(body()) {
    auto result = run_transaction(txn_, [&]() -> decltype(body()) {
      TRY(begin_attempt());
      auto body_result = body();
      if (body_result) TRY(stage_reservation());
      return body_result;
    });
    end_attempt(result.has_value());
    return result;
  }

  Result<void> reload_reservation();
  Result<void> begin_attempt();
  void end_attempt(bool is_committed);
  Result<void> stage_reservation();
  void set_slot(uint32_t slot, uint64_t value);
  Result<uint32_t> add_units(const Reservation& units);
  uint32_t find_slot(Heap heap);

  bool has_surplus(uint32_t slot_margin = 0) const;
  HeapSet select_returned_heaps() const;
  Result<void> refill(Heap heap, uint32_t missing_count);
  Result<void> take_from_bitmap(Heap heap, uint32_t required_count, uint64_t word_count);
  Result<void> return_units(const PerHeap<uint32_t>& kept_counts, const HeapSet& heaps);
  std::vector<std::pair<uint32_t, uint32_t>> select_surplus(const PerHeap<uint32_t>& kept_counts,
                                                            const HeapSet& heaps) const;
  Result<void> add_usage(Heap heap, int64_t unit_count);

  Transaction& txn_;
  const Layout& layout_;
  const WorkerIndex worker_;
  PerHeap<uint32_t> min_batch_sizes_;
  PerHeap<uint32_t> batch_sizes_;
  PerHeap<uint32_t> allocated_counts_;  // Since adjust_reservation().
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
  bool needs_reload_ = false;
  bool keeps_surplus_ = false;
  bool skips_full_scan_ = false;
  uint32_t used_slot_count_ = 0;
  PerHeap<uint32_t> held_counts_;
  PerHeap<uint32_t> current_slots_;

  PerHeap<std::optional<uint64_t>> cursors_;  // The bitmap word at which a refill starts.
  HeapSet is_nearly_full_;                    // At the latest refill that loaded the usage.
  HeapSet is_exhausted_;
  Heap exhausted_heap_{};
  uint32_t missing_unit_count_ = 0;
};

}  // namespace poolfs
