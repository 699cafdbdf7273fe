// Refills the reservations of many partitions in one transaction.
#include <deque>

#include "alloc/allocator.h"

namespace poolfs {
namespace {

constexpr uint64_t kProbeWordCount = 64;

}  // namespace

PartitionSet Allocator::find_short_partitions(const PerHeap<uint32_t>& counts) {
  PartitionSet partitions;
  for (const PartitionIndex partition : txn_.get_layout().get_partitions()) {
    for (const Heap heap : kHeaps) {
      if (get_partition(partition).count_available_units(heap) < counts[heap])
        partitions.insert(partition);
    }
  }
  return partitions;
}

Result<void> Allocator::prepare_all_partitions(const PerHeap<uint32_t>& counts) {
  const Layout& layout = txn_.get_layout();
  std::vector<PartitionAllocator*> unloaded_allocators;
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : layout.get_partitions()) {
    PartitionAllocator& allocator = get_partition(partition);
    if (allocator.is_loaded_) continue;
    unloaded_allocators.push_back(&allocator);
    loads.push_back(PoolOperation::make_load(layout.get_reservation_word(allocator.area_, 0),
                                             allocator.words_));
  }
  TRY(load_batch(txn_.get_connection(), loads));
  for (PartitionAllocator* allocator : unloaded_allocators) TRY(allocator->adopt_loaded_words());
  if (has_prepared_all_ || find_short_partitions(counts).size() < 2) return {};
  has_prepared_all_ = true;
  bulk_counts_ = counts;
  return request_retry(RetryReason::kReservationEmpty);
}

// Probes each heap that has fewer than `counts` available units once, at a random word.
Result<void> Allocator::take_in_partitions(PartitionSet partitions,
                                           const PerHeap<uint32_t>& counts) {
  const Layout& layout = txn_.get_layout();
  std::deque<std::pair<PartitionAllocator*, PartitionAllocator::BitmapProbe>> probes;
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : partitions) {
    PartitionAllocator& allocator = get_partition(partition);
    allocator.prefetch_usage_words(Heap{}, kHeaps.size());
    for (const Heap heap : kHeaps) {
      if (allocator.count_available_units(heap) >= counts[heap]) continue;
      const uint64_t bitmap_word_count = allocator.get_bitmap_word_count(heap);
      const uint64_t word_count = std::min(kProbeWordCount, bitmap_word_count);
      const uint64_t first_index =
          layout.get_first_unit(heap, partition) / kUnitsPerBitmapWord +
          txn_.get_connection().generate_random() % (bitmap_word_count - word_count + 1);
      probes.push_back({&allocator,
                        {heap, counts[heap] + kEmergencyUnitCounts[heap], first_index,
                         std::vector<Word>(word_count)}});
      loads.push_back(PoolOperation::make_load(layout.get_bitmap_word(heap, first_index),
                                               probes.back().second.words));
    }
  }
  TRY(txn_.execute_loads(loads));
  for (const auto& [allocator, probe] : probes) TRY(allocator->take_loaded_units(probe));
  return {};
}

// Other workers change the same usage words, so a transaction in many partitions can starve. Each
// conflict therefore halves the number of partitions in a transaction.
Result<void> Allocator::refill_partitions(const PerHeap<uint32_t>& counts) {
  PartitionSet remaining_partitions = find_short_partitions(counts);
  size_t group_size = remaining_partitions.size();
  while (!remaining_partitions.empty()) {
    PartitionSet group;
    TRY(run_with_reservations([&] {
      if (txn_.get_conflict_count() > 0) group_size = divide_up(group_size, 2);
      group = {};
      for (const PartitionIndex partition : remaining_partitions) {
        if (group.size() < group_size) group.insert(partition);
      }
      return take_in_partitions(group, counts);
    }));
    remaining_partitions = remaining_partitions - group;
  }
  return {};
}

}  // namespace poolfs
