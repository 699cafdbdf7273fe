// The transactions that move units between the bitmaps and a reservation.
#include <algorithm>
#include <bit>

#include "alloc/allocator.h"
#include "common/thread/atomic_maximum.h"
#include "txn/damaged_intents.h"
#include "txn/worker_words.h"

namespace poolfs {
namespace {

// A reservation with more than kMaxUsedSlots slots in use is shrunk before the next transaction, to
// at most kMaxKeptSlots for each heap. From kMaxUsedSlotsAfterBatch on, a refill takes only the
// required units. So a transaction always has enough empty slots for what it frees.
constexpr uint32_t kMaxUsedSlots = 96;
constexpr uint32_t kMaxUsedSlotsAfterBatch = 64;
constexpr PerHeap<uint32_t> kMaxKeptSlots = {{12, 32, 6, 4}};
// adjust_reservation() shrinks a reservation this many slots below kMaxUsedSlots, so that no
// operation has to.
constexpr uint32_t kBackgroundSlotMargin = 16;
// Per transaction, in which each slot and its bitmap word are two words of the write set.
constexpr size_t kMaxReturnedSlots = 128;
constexpr size_t kMaxTakenSlots = 128;

constexpr uint64_t kProbeWordCount = 64;
constexpr uint64_t kScanWordCount = 4096;
constexpr int kRandomProbeCount = 4;
// A heap is nearly full if at most 1 / kNearlyFullDivisor of it is free. A random probe then finds
// at most 4 units on average, so a refill skips the probes and scans.
constexpr uint64_t kNearlyFullDivisor = kProbeWordCount * kUnitsPerBitmapWord / 4;
// With over 1 / kScannedFreeDivisor of a heap free, the probes have missed adjacent free units, so
// even `skips_full_scan_` does not skip the scan.
constexpr uint64_t kScannedFreeDivisor = 32;
// With less than 1 / kFewUnitsDivisor of a heap free, batches keep their default size. Eviction
// does not make room for reservations, so larger ones would take the rest.
constexpr uint64_t kFewUnitsDivisor = 12;

// Returns the lowest `count` set bits of `mask`.
uint32_t select_low_bits(uint32_t mask, uint32_t count) {
  if (count >= static_cast<uint32_t>(std::popcount(mask))) return mask;
  uint32_t high_bits = mask;
  for (; count > 0; --count) high_bits &= high_bits - 1;
  return mask ^ high_bits;
}

// `words` are those of `partition`.
PerHeap<Usage> sum_usage_words(const PoolContext& pool_context, PartitionIndex partition,
                               std::span<const Word> words) {
  PerHeap<Usage> usage;
  for (size_t index = 0; index < words.size(); ++index)
    usage.values[index % kHeaps.size()].used += words[index].value;
  for (const Heap heap : kHeaps) {
    // The usage words are loaded one after another. If units move between two workers meanwhile,
    // the sum can be negative or exceed the capacity.
    usage[heap].capacity = pool_context.get_heap_extent(heap, partition).get_capacity();
    usage[heap].used = std::clamp<int64_t>(static_cast<int64_t>(usage[heap].used), 0,
                                           static_cast<int64_t>(usage[heap].capacity));
  }
  return usage;
}

}  // namespace

Result<std::vector<PerHeap<Usage>>> load_partition_usage(ReconnectingConnection& connection,
                                                         PartitionSet partitions) {
  const Layout& layout = connection.get_layout();
  const size_t word_count =
      (layout.is_partitioned() ? kUsageLineCount : layout.get_worker_count()) * kHeaps.size();
  std::vector<Word> words(word_count * partitions.size());
  const GrowthLayout growth(layout);
  std::array<Word, kMaxPartitionCount> size_words;
  std::vector<PoolOperation> loads;
  if (layout.is_partitioned()) {
    for (const PartitionIndex partition : partitions) {
      loads.push_back(PoolOperation::make_load(
          layout.get_usage_lines(partition),
          std::span(words).subspan(loads.size() * word_count, word_count)));
    }
    // They come last, so that the capacity includes every counted block.
    for (const PartitionIndex partition : partitions) {
      loads.push_back(PoolOperation::make_load(growth.get_size_word(partition),
                                               {&size_words[to_integer(partition)], 1}));
    }
  } else {
    loads = make_worker_loads(
        words, [&](WorkerIndex worker) { return layout.get_usage_word(worker, Heap{}); },
        kHeaps.size());
  }
  TRY(load_batch_or_damage(connection, loads));
  std::vector<PerHeap<Usage>> usages;
  PoolContext& pool_context = connection.get_pool_context();
  for (const PartitionIndex partition : partitions) {
    if (const uint64_t size = decode_size_word(size_words[to_integer(partition)]).value_or(0))
      raise_maximum((*pool_context.added_block_counts)[to_integer(partition)],
                    growth.compute_added_count(size));
    usages.push_back(sum_usage_words(
        pool_context, partition, std::span(words).subspan(usages.size() * word_count, word_count)));
  }
  return usages;
}

Result<PerHeap<Usage>> load_heap_usage(ReconnectingConnection& connection) {
  PerHeap<Usage> total;
  for (const PerHeap<Usage>& usage :
       TRY(load_partition_usage(connection, connection.get_layout().get_partitions()))) {
    for (const Heap heap : kHeaps) {
      total[heap].capacity += usage[heap].capacity;
      total[heap].used += usage[heap].used;
    }
  }
  return total;
}

// In a partitioned pool, other workers change them too.
void PartitionAllocator::prefetch_usage_words(Heap first_heap, uint32_t count) {
  const PoolOffset address = layout_.get_usage_word(area_, first_heap);
  layout_.is_partitioned() ? txn_.refresh(address, count) : txn_.prefetch(address, count);
}

Result<void> PartitionAllocator::add_usage(Heap heap, int64_t unit_count) {
  const PoolOffset address = layout_.get_usage_word(area_, heap);
  return txn_.store(address, TRY(txn_.load(address)) + unit_count);
}

// Prepares the load of `word_count` bitmap words at the cursor.
PartitionAllocator::BitmapProbe PartitionAllocator::make_probe(Heap heap, uint32_t required_count,
                                                               uint64_t word_count) const {
  const uint64_t cursor = cursors_[heap].value_or(0);
  return {heap, required_count,
          layout_.get_first_unit(heap, partition_) / kUnitsPerBitmapWord + cursor,
          std::vector<Word>(std::min(word_count, get_bitmap_word_count(heap) - cursor))};
}

// Returns the number of the loaded words that a later probe can skip.
Result<uint64_t> PartitionAllocator::take_loaded_units(const BitmapProbe& probe) {
  const Heap heap = probe.heap;
  // See format/growth.h.
  const uint64_t gap_index =
      (layout_.get_first_unit(heap, partition_) + layout_.get_partition_capacity(heap)) /
      kUnitsPerBitmapWord;
  for (size_t index = 0; index < probe.words.size(); ++index) {
    const uint32_t target_count =
        probe.required_count + (used_slot_count_ < kMaxUsedSlotsAfterBatch
                                    ? std::max(batch_sizes_[heap], 1U) - 1 + expected_counts_[heap]
                                    : 0);
    if (held_counts_[heap] >= target_count) return index - std::min<size_t>(index, 1);
    if (changed_slots_.size() >= kMaxTakenSlots) return index;
    if (probe.first_index + index == gap_index) continue;
    const PoolOffset address = layout_.get_bitmap_word(heap, probe.first_index + index);
    const Word word = TRY(txn_.resolve(address, probe.words[index]));
    const uint32_t mask =
        select_low_bits(~static_cast<uint32_t>(word.value), target_count - held_counts_[heap]);
    if (mask == 0) continue;
    TRY(txn_.add_to_read_set(address, word));
    TRY(txn_.store(address, word.value | mask));
    TRY(add_units({heap, static_cast<uint32_t>(probe.first_index + index), mask}));
    TRY(add_usage(heap, std::popcount(mask)));
  }
  return probe.words.size();
}

// Takes free units from all `probes` in one transaction, and moves their cursors on.
Result<void> PartitionAllocator::take_from_probes(std::span<BitmapProbe> probes) {
  std::array<Word, kUsageLineCount * kHeaps.size()> usage_words;
  std::vector<PoolOperation> loads;
  for (BitmapProbe& probe : probes) {
    loads.push_back(PoolOperation::make_load(layout_.get_bitmap_word(probe.heap, probe.first_index),
                                             probe.words));
  }
  if (layout_.is_partitioned())
    loads.push_back(PoolOperation::make_load(layout_.get_usage_lines(partition_), usage_words));
  PerHeap<uint64_t> skipped_counts;
  TRY(owner_.run_with_reservations([&]() -> Result<void> {
    for (const BitmapProbe& probe : probes) prefetch_usage_words(probe.heap, 1);
    TRY(txn_.execute_loads(loads));
    for (const BitmapProbe& probe : probes)
      skipped_counts[probe.heap] = TRY(take_loaded_units(probe));
    return {};
  }));
  for (BitmapProbe& probe : probes) {
    const Heap heap = probe.heap;
    cursors_[heap] =
        (cursors_[heap].value_or(0) + skipped_counts[heap]) % get_bitmap_word_count(heap);
    probe.first_index += skipped_counts[heap];
    probe.words.resize(probe.words.size() - skipped_counts[heap]);
  }
  if (layout_.is_partitioned()) {
    const PoolContext& pool_context = txn_.get_connection().get_pool_context();
    record_usage(sum_usage_words(pool_context, partition_, usage_words));
  }
  return {};
}

// Otherwise the reservations of a small pool would hold more records than its headroom.
void PartitionAllocator::record_usage(const PerHeap<Usage>& usage) {
  owner_.balance_.record_refill(partition_, usage);
  for (const Heap heap : kHeaps)
    has_few_units_[heap] =
        usage[heap].capacity - usage[heap].used < usage[heap].capacity / kFewUnitsDivisor;
  const Usage& records = usage[Heap::kRecord];
  has_few_records_ =
      records.capacity - records.used < 3 * records.capacity / kRecordHeadroomDivisor;
  const uint32_t min_size = min_batch_sizes_[Heap::kRecord];
  batch_sizes_[Heap::kRecord] =
      has_few_records_ ? min_size / 4 + 1 : std::max(batch_sizes_[Heap::kRecord], min_size);
}

// Takes free units from the `word_count` bitmap words at the cursor.
Result<void> PartitionAllocator::take_from_bitmap(Heap heap, uint32_t required_count,
                                                  uint64_t word_count) {
  BitmapProbe probe = make_probe(heap, required_count, word_count);
  do {
    TRY(take_from_probes({&probe, 1}));
  } while (!probe.words.empty() && held_counts_[heap] < required_count);
  return {};
}

bool PartitionAllocator::is_running_low(Heap heap) const {
  return !is_nearly_full_[heap] && !is_exhausted_[heap] &&
         2 * count_available_units(heap) < batch_sizes_[heap];
}

// A worker of a partitioned pool has a small reservation in each partition, and so refills often.
// One transaction therefore probes every heap that is running low.
Result<void> PartitionAllocator::refill_low_heaps() {
  if (!layout_.is_partitioned()) return {};
  std::vector<BitmapProbe> probes;
  for (const Heap heap : kHeaps) {
    if (!is_running_low(heap)) continue;
    if (!cursors_[heap])
      cursors_[heap] = txn_.get_connection().generate_random() % get_bitmap_word_count(heap);
    probes.push_back(make_probe(heap, std::max(held_counts_[heap], kEmergencyUnitCounts[heap]) + 1,
                                kProbeWordCount));
  }
  if (probes.size() < 2) return {};
  TRY(take_from_probes(probes));
  for (const BitmapProbe& probe : probes) {
    if (probe.words.empty() || txn_.get_conflict_count() > 0) cursors_[probe.heap].reset();
  }
  return {};
}

Result<void> PartitionAllocator::refill_missing_units() {
  const uint32_t required_count = held_counts_[exhausted_heap_] + missing_unit_count_;
  TRY(refill_low_heaps());
  if (held_counts_[exhausted_heap_] >= required_count) return {};
  return refill(exhausted_heap_, required_count - held_counts_[exhausted_heap_]);
}

// Free units are spread over a heap in use, so a few random probes find some unless it is nearly
// full or they are adjacent. Only then is the whole bitmap scanned.
Result<void> PartitionAllocator::refill(Heap heap, uint32_t missing_count) {
  const uint32_t required_count = held_counts_[heap] + missing_count;
  ReconnectingConnection& connection = txn_.get_connection();
  for (int failed_count = 0;
       failed_count < kRandomProbeCount && (owner_.skips_full_scan_ || !is_nearly_full_[heap]);) {
    if (!cursors_[heap])
      cursors_[heap] = connection.generate_random() % get_bitmap_word_count(heap);
    const uint32_t previous_count = held_counts_[heap];
    TRY(take_from_bitmap(heap, required_count, kProbeWordCount));
    const bool has_failed = held_counts_[heap] == previous_count;
    // Continue at a random word if this region is full, or if a conflict shows that another worker
    // refills from it too.
    if (has_failed || txn_.get_conflict_count() > 0) cursors_[heap].reset();
    if (held_counts_[heap] >= required_count) return {};
    failed_count += has_failed ? 1 : 0;
  }

  const Usage usage =
      TRY(load_partition_usage(connection, PartitionSet::make(partition_))).front()[heap];
  const uint64_t free_count = usage.capacity - usage.used;
  if (owner_.skips_full_scan_ && free_count <= usage.capacity / kScannedFreeDivisor) {
    is_exhausted_[heap] = true;
    return {};
  }
  is_nearly_full_[heap] = free_count <= usage.capacity / kNearlyFullDivisor;
  if (free_count >= required_count - held_counts_[heap]) {
    // Start the scan near the cursor, where the previous refill may have left free units.
    const uint64_t first_step =
        cursors_[heap].value_or(connection.generate_random()) / kScanWordCount;
    const uint64_t step_count = divide_up(get_bitmap_word_count(heap), kScanWordCount);
    for (uint64_t step = 0; step < step_count; ++step) {
      cursors_[heap] = (first_step + step) % step_count * kScanWordCount;
      TRY(take_from_bitmap(heap, required_count, kScanWordCount));
      if (held_counts_[heap] >= required_count) return {};
    }
  }
  is_exhausted_[heap] = true;
  return {};
}

// Sets `batch_sizes_`, the units per refill, to four times the allocations of the current period,
// and lets it decay by 1/16 per period. A period is one call for each partition, since a worker
// uses each that much more rarely. The limit is the default size times the workers per host, since
// a host's other workers are mostly idle.
Result<void> PartitionAllocator::adjust_reservation() {
  const PerHeap<uint32_t> allocated_counts = std::exchange(allocated_counts_, {});
  const bool is_new_period = adjustment_count_++ % layout_.get_partition_count() == 0;
  if (is_new_period) period_counts_ = {};
  for (const Heap heap : kHeaps) {
    period_counts_[heap] += allocated_counts[heap];
    if (heap == Heap::kRecord && has_few_records_) continue;
    const uint32_t min_size = min_batch_sizes_[heap];
    const uint32_t factor =
        allows_large_batches(heap) ? layout_.get_geometry().workers_per_host : 1;
    const uint32_t old_size = is_new_period ? batch_sizes_[heap] * 15 / 16 : batch_sizes_[heap];
    batch_sizes_[heap] = std::clamp(std::max(4 * period_counts_[heap], old_size), min_size,
                                    std::min(factor * min_size, kMaxBatchSizes[heap]));
  }
  if (has_surplus(kBackgroundSlotMargin)) TRY(return_units(batch_sizes_, kAllHeaps));
  const auto needs_refill = [&](Heap heap) {
    return allocated_counts[heap] > 0 && !is_nearly_full_[heap] &&
           2 * count_available_units(heap) < batch_sizes_[heap];
  };
  if (std::ranges::any_of(kHeaps, needs_refill)) TRY(refill_low_heaps());
  for (const Heap heap : kHeaps) {
    if (needs_refill(heap)) {
      const bool skipped_full_scan = std::exchange(owner_.skips_full_scan_, true);
      const Result<void> result = refill(heap, 1);
      owner_.skips_full_scan_ = skipped_full_scan;
      TRY(result);
    }
  }
  return {};
}

bool PartitionAllocator::has_surplus(uint32_t slot_margin) const {
  return used_slot_count_ + slot_margin > kMaxUsedSlots ||
         std::ranges::any_of(kHeaps, [this](Heap heap) {
           return held_counts_[heap] >
                  kEmergencyUnitCounts[heap] + 3 * batch_sizes_[heap] + expected_counts_[heap];
         });
}

// Returns pairs of a slot and the mask to return from it. The densest slots are kept.
std::vector<std::pair<uint32_t, uint32_t>> PartitionAllocator::select_surplus(
    const PerHeap<uint32_t>& kept_counts, const HeapSet& heaps) const {
  std::vector<std::pair<uint32_t, uint32_t>> slots;
  for (uint32_t slot = 0; slot < slot_limit_; ++slot) {
    const auto units = Reservation::decode(values_[slot]);
    if (units.mask != 0 && heaps[units.heap]) slots.emplace_back(slot, units.mask);
  }
  std::ranges::stable_sort(slots, std::greater(),
                           [](const auto& slot) { return std::popcount(slot.second); });
  PerHeap<uint32_t> unit_counts;
  PerHeap<uint32_t> slot_counts;
  for (auto& [slot, mask] : slots) {
    const Heap heap = Reservation::decode(values_[slot]).heap;
    if (slot_counts[heap]++ >= kMaxKeptSlots[heap]) continue;
    const uint32_t kept_mask =
        select_low_bits(mask, kEmergencyUnitCounts[heap] + kept_counts[heap] - unit_counts[heap]);
    unit_counts[heap] += std::popcount(kept_mask);
    mask ^= kept_mask;
  }
  std::erase_if(slots, [](const auto& slot) { return slot.second == 0; });
  return slots;
}

Result<void> PartitionAllocator::return_units(const PerHeap<uint32_t>& kept_counts,
                                              const HeapSet& heaps) {
  TRY(owner_.reload_after_abandoned_commit());
  if (owner_.keeps_surplus_) return {};
  const auto surplus = select_surplus(kept_counts, heaps);
  for (size_t start = 0; start < surplus.size(); start += kMaxReturnedSlots) {
    const auto part =
        std::span(surplus).subspan(start, std::min(surplus.size() - start, kMaxReturnedSlots));
    TRY(owner_.run_with_reservations([&]() -> Result<void> {
      prefetch_usage_words(Heap{}, kHeaps.size());
      for (const auto& [slot, mask] : part) {
        const auto units = Reservation::decode(values_[slot]);
        txn_.refresh(layout_.get_bitmap_word(units.heap, units.bitmap_index));
      }
      for (const auto& [slot, mask] : part) {
        auto units = Reservation::decode(values_[slot]);
        const PoolOffset address = layout_.get_bitmap_word(units.heap, units.bitmap_index);
        const uint64_t bits = TRY(txn_.load(address));
        if ((bits & mask) != mask) {
          return make_corruption_error("a {} of bitmap word {} is both reserved and free",
                                       kHeapNames[units.heap], units.bitmap_index);
        }
        TRY(txn_.store(address, bits ^ mask));
        TRY(add_usage(units.heap, -std::popcount(mask)));
        units.mask ^= mask;
        set_slot(slot, units.encode());
      }
      return {};
    }));
  }
  return {};
}

}  // namespace poolfs
