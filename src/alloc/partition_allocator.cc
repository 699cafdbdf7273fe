// Allocation from a reservation, within a transaction.
#include "alloc/partition_allocator.h"

#include <algorithm>
#include <bit>

#include "alloc/allocator.h"
#include "alloc/reservation_check.h"

namespace poolfs {
namespace {

// By default, one refill for each worker of the pool adds up to 1 / kReservedFraction of a heap.
constexpr uint64_t kReservedFraction = 32;
// A worker keeps no spare unit of a heap that has fewer for each worker in the partition.
constexpr uint64_t kMinUnitsPerWorker = 2;
// expect_units() adds at most 1 / kExpectedFraction of a heap to one reservation.
constexpr uint64_t kExpectedFraction = 256;
// PoolContext::reserved_unit_counts of all hosts are exact to 1 / kCountErrorFraction of a heap.
// In a large pool, few transactions then write those shared counters.
constexpr uint64_t kCountErrorFraction = 256;
// From this fraction of a heap on, the workers of a host take only batches of the default size.
constexpr int64_t kLargeReservationFraction = 32;
constexpr PerHeap<Counter> kNoSpaceCounters = {
    {Counter::kNoRecordSpace, Counter::kNoDataSpace, Counter::kNoWordSpace, Counter::kNoWordSpace}};

}  // namespace

PartitionAllocator::PartitionAllocator(Allocator& owner, Transaction& txn, PartitionIndex partition)
    : owner_(owner),
      txn_(txn),
      layout_(txn.get_layout()),
      partition_(partition),
      area_(txn.get_worker_area(partition)) {
  for (const Heap heap : kHeaps) {
    uint64_t capacity = layout_.get_partition_capacity(heap);
    // PartitionBalance counts reserved records as entries of the table.
    if (heap == Heap::kRecord && layout_.is_partitioned())
      capacity = std::min(capacity, layout_.get_partition_bucket_count() * kSlotsPerBucket);
    batch_sizes_[heap] = std::min<uint64_t>(
        capacity / (layout_.get_worker_count() * kReservedFraction) + 1, kMaxBatchSizes[heap]);
    if (layout_.is_partitioned() && capacity < kMinUnitsPerWorker * layout_.get_worker_count())
      batch_sizes_[heap] = 0;
    max_count_errors_[heap] = capacity / (layout_.get_worker_count() * kCountErrorFraction);
  }
  min_batch_sizes_ = batch_sizes_;
}

PartitionAllocator::~PartitionAllocator() {
  for (const Heap heap : kHeaps) update_reserved_count(heap, 0);
}

void PartitionAllocator::update_reserved_count(Heap heap, uint32_t count) {
  txn_.get_connection().get_pool_context().reserved_unit_counts[heap] +=
      int64_t{count} - std::exchange(published_counts_[heap], count);
}

bool PartitionAllocator::allows_large_batches(Heap heap) const {
  if (is_nearly_full_[heap] || has_few_units_[heap]) return false;
  const int64_t count = txn_.get_connection().get_pool_context().reserved_unit_counts[heap];
  return std::cmp_less_equal(count * kLargeReservationFraction,
                             get_extent(heap).get_capacity() * layout_.get_partition_count());
}

// May run within an attempt, which can have freed units already.
Result<void> PartitionAllocator::load_reservation() {
  TRY(load_words(txn_.get_connection(), layout_.get_reservation_word(area_, 0), words_));
  return adopt_loaded_words();
}

Result<void> PartitionAllocator::adopt_loaded_words() {
  has_check_codes_ =
      TRY(check_reservation(txn_.get_connection(), words_, txn_.get_transaction_id()));
  for (uint32_t slot = 0; slot < kReservationSlotCount; ++slot) {
    if (words_[slot].value != 0) set_slot(slot, remove_check_code(words_[slot].value));
  }
  changed_slots_.clear();
  is_changed_.reset();
  is_loaded_ = true;
  return {};
}

Result<void> PartitionAllocator::take_over() {
  TRY(load_reservation());
  if (has_check_codes_) return {};
  return owner_.run_with_reservations([this]() -> Result<void> {
    for (uint32_t slot = 0; slot < slot_limit_; ++slot) {
      if (values_[slot] != 0) set_slot(slot, values_[slot]);
    }
    return {};
  });
}

Result<void> PartitionAllocator::reload_reservation() {
  for (uint32_t slot = 0; slot < slot_limit_; ++slot) set_slot(slot, 0);
  return load_reservation();
}

void PartitionAllocator::set_slot(uint32_t slot, uint64_t value) {
  const auto old_units = Reservation::decode(values_[slot]);
  const auto new_units = Reservation::decode(value);
  held_counts_[old_units.heap] -= std::popcount(old_units.mask);
  held_counts_[new_units.heap] += std::popcount(new_units.mask);
  used_slot_count_ += int{value != 0} - int{values_[slot] != 0};
  values_[slot] = value;
  slot_limit_ = std::max(slot_limit_, slot + 1);
  if (!is_changed_[slot]) changed_slots_.push_back(slot);
  is_changed_[slot] = true;
}

Result<void> PartitionAllocator::reload_transaction_ids() {
  // A rollback keeps the values of the reservation words but changes their transaction IDs, which
  // the next CAS must expect. They are loaded into a copy, so that a failed load leaves `words_`
  // clean.
  std::vector<Word> words(staged_limit_);
  TRY(load_words(txn_.get_connection(), layout_.get_reservation_word(area_, 0), words));
  if (!std::ranges::equal(words, std::span(words_).first(words.size()), {}, &Word::value,
                          &Word::value)) {
    // Only this worker changes the values, so they are damaged. End the incarnation: the host joins
    // again, and the recovery of this record reports the damage.
    txn_.get_connection().get_pool_context().is_fenced = true;
    return request_retry(RetryReason::kFenced);
  }
  std::ranges::copy(words, words_.begin());
  return {};
}

void PartitionAllocator::end_attempt(bool is_committed) {
  for (const uint32_t slot : changed_slots_) {
    if (is_committed) {
      words_[slot] =
          make_word(add_check_code(values_[slot]), txn_.get_transaction_id(), WordState::kClean);
    } else {
      set_slot(slot, remove_check_code(words_[slot].value));
    }
    is_changed_[slot] = false;
  }
  for (const Heap heap : is_committed ? std::span(kHeaps) : std::span<const Heap>()) {
    const uint32_t count = count_available_units(heap);
    if (std::abs(int64_t{count} - published_counts_[heap]) > max_count_errors_[heap])
      update_reserved_count(heap, count);
  }
  changed_slots_.clear();
  freed_.clear();
  while (slot_limit_ > 0 && values_[slot_limit_ - 1] == 0) --slot_limit_;
}

Result<bool> PartitionAllocator::stage_reservation() {
  if (!freed_.empty()) TRY(ensure_loaded());
  for (const Reservation& units : freed_) {
    const uint32_t slot = TRY(add_units(units));
    // Allocate the next record from the same slot. It is then still in the CPU cache, and the next
    // transaction writes one reservation word instead of two.
    if (units.heap == Heap::kRecord) current_slots_[Heap::kRecord] = slot;
  }
  staged_limit_ = slot_limit_;
  for (const uint32_t slot : changed_slots_) {
    txn_.store_private(layout_.get_reservation_word(area_, slot), words_[slot],
                       add_check_code(values_[slot]));
  }
  if (changed_slots_.size() > kMaxTransactionWords / 2 &&
      txn_.get_write_set_size() > kMaxTransactionWords) {
    return make_error(ENOSPC, "the free blocks are too scattered for one transaction");
  }
  return !changed_slots_.empty();
}

// Merges `units` into the reservation slot of the same bitmap word, or else takes an empty slot.
// Returns that slot.
Result<uint32_t> PartitionAllocator::add_units(const Reservation& units) {
  const uint64_t value = units.encode();
  const auto has_same_word = [value](uint64_t other) {
    return (other ^ value) >> kUnitsPerBitmapWord == 0 && other != 0;
  };
  const auto values = std::span(values_).first(slot_limit_);
  uint32_t slot = current_slots_[units.heap];
  if (!has_same_word(values_[slot]))
    slot = std::find_if(values.begin(), values.end(), has_same_word) - values.begin();
  if (slot < slot_limit_) {
    if ((values_[slot] & units.mask) != 0) {
      return make_corruption_error("a {} of bitmap word {} has two owners", kHeapNames[units.heap],
                                   units.bitmap_index);
    }
    set_slot(slot, values_[slot] | units.mask);
    return slot;
  }
  // Prefer a slot that this attempt has emptied: its word is already in the write set.
  const auto written_slot =
      std::ranges::find_if(changed_slots_, [this](uint32_t index) { return values_[index] == 0; });
  const uint32_t empty_slot = written_slot != changed_slots_.end()
                                  ? *written_slot
                                  : std::ranges::find(values, 0U) - values.begin();
  if (empty_slot == kReservationSlotCount) {
    return make_error(EIO, "a transaction needs more than {} reservations", kReservationSlotCount);
  }
  set_slot(empty_slot, value);
  return empty_slot;
}

Result<void> PartitionAllocator::require(Heap heap, uint32_t count, Priority priority) {
  const uint32_t required_count =
      count + (priority == Priority::kNormal ? kEmergencyUnitCounts[heap] : 0);
  TRY(ensure_loaded());
  if (held_counts_[heap] >= required_count) return {};
  if (is_exhausted_[heap]) {
    txn_.get_connection().add_count(kNoSpaceCounters[heap]);
    return make_error(ENOSPC, "the pool has no free {}", kHeapNames[heap]);
  }
  owner_.refill_partition_ = partition_;
  exhausted_heap_ = heap;
  missing_unit_count_ = required_count - held_counts_[heap];
  return request_retry(RetryReason::kReservationEmpty);
}

void PartitionAllocator::expect_units(Heap heap, uint64_t count) {
  if (!allows_large_batches(heap)) return;
  expected_counts_[heap] = std::min(count, get_extent(heap).get_capacity() / kExpectedFraction);
}

Result<bool> PartitionAllocator::try_require(Heap heap, uint32_t count) {
  if (is_exhausted_[heap]) return false;
  TRY(require(heap, count, Priority::kNormal));
  return true;
}

// Returns a reservation slot with a unit of `heap`. Requires that one exists.
uint32_t PartitionAllocator::find_slot(Heap heap) {
  uint32_t& slot = current_slots_[heap];
  while (values_[slot] == 0 || Reservation::decode(values_[slot]).heap != heap) {
    slot = slot + 1 < slot_limit_ ? slot + 1 : 0;
  }
  return slot;
}

void PartitionAllocator::select_best_fit(Heap heap, uint32_t count) {
  const auto current_units = Reservation::decode(values_[find_slot(heap)]);
  if (static_cast<uint32_t>(std::popcount(current_units.mask)) >= count) return;
  uint32_t best_cost = UINT32_MAX;
  for (uint32_t slot = 0; slot < slot_limit_; ++slot) {
    const auto units = Reservation::decode(values_[slot]);
    const uint32_t size = std::popcount(units.mask);
    const uint32_t cost = size >= count ? size : 2 * kUnitsPerBitmapWord + 1 - size;
    if (size == 0 || units.heap != heap || cost >= best_cost) continue;
    best_cost = cost;
    current_slots_[heap] = slot;
  }
}

UnitRange PartitionAllocator::take_range(Heap heap, uint32_t max_count) {
  const uint32_t slot = find_slot(heap);
  auto units = Reservation::decode(values_[slot]);
  const int first_bit = std::countr_zero(units.mask);
  const auto count = std::min<uint32_t>(std::countr_one(units.mask >> first_bit), max_count);
  units.mask &= ~(make_mask(count) << first_bit);
  allocated_counts_[heap] += count;
  set_slot(slot, units.encode());
  return {uint64_t{units.bitmap_index} * kUnitsPerBitmapWord + first_bit, count};
}

Result<uint64_t> PartitionAllocator::allocate_unit(Heap heap, Priority priority) {
  TRY(require(heap, 1, priority));
  return take_range(heap, 1).first_unit;
}

std::optional<uint64_t> PartitionAllocator::get_next_unit(Heap heap) {
  if (held_counts_[heap] == 0) return std::nullopt;
  const auto units = Reservation::decode(values_[find_slot(heap)]);
  return uint64_t{units.bitmap_index} * kUnitsPerBitmapWord + std::countr_zero(units.mask);
}

void PartitionAllocator::free_range(Heap heap, uint64_t first_unit, uint64_t count) {
  const uint64_t end_unit = first_unit + count;
  for (uint64_t unit = first_unit; unit < end_unit;) {
    const uint32_t first_bit = unit % kUnitsPerBitmapWord;
    const auto bit_count = std::min<uint64_t>(end_unit - unit, kUnitsPerBitmapWord - first_bit);
    const Reservation units{heap, static_cast<uint32_t>(unit / kUnitsPerBitmapWord),
                            static_cast<uint32_t>(make_mask(bit_count) << first_bit)};
    // An overlap is a double free. Merging would hide it, so it gets an element of its own, for
    // which add_units() fails with EIO.
    if (!freed_.empty() && freed_.back().heap == heap &&
        freed_.back().bitmap_index == units.bitmap_index &&
        (freed_.back().mask & units.mask) == 0) {
      freed_.back().mask |= units.mask;
    } else {
      freed_.push_back(units);
    }
    unit += bit_count;
  }
}

uint64_t PartitionAllocator::count_freed_units(Heap heap) const {
  uint64_t count = 0;
  for (const Reservation& units : freed_)
    count += units.heap == heap ? std::popcount(units.mask) : 0;
  return count;
}

Result<RecordReference> PartitionAllocator::write_record(std::span<const std::byte> bytes,
                                                         Priority priority, Heap heap) {
  // A deletion that shrinks a record to kSmallRecordSize frees a block but takes a record, and so
  // can use up the emergency records. The record then goes into a block (R8).
  if (priority == Priority::kEmergency && held_counts_[heap] == 0 && is_exhausted_[heap]) {
    heap = Heap::kData;
  }
  const uint64_t unit = TRY(allocate_unit(heap, priority));
  txn_.stage_write(layout_.get_unit(heap, unit), bytes);
  return RecordReference(heap, unit, bytes.size());
}

}  // namespace poolfs
