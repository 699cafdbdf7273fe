#include "alloc/partition_balance.h"

#include <algorithm>
#include <numeric>

namespace poolfs {
namespace {

// A partition is overfull from this fraction on, if it also exceeds the mean by kMaxExcess.
constexpr double kMinOverfullFraction = 0.5;
constexpr double kMaxExcess = 1.0 / 16;
// Names cannot avoid a partition, so its last entries must remain for them.
constexpr double kMaxEntryFreeShare = 1.0 / 4;
// A greater change in the fullness of a heap outdates the estimate.
constexpr double kMaxChange = 1.0 / 64;
// A worker refills nothing in an overfull partition, and so does not see it become emptier.
constexpr uint32_t kMaxRefillCountWhileOverfull = 16;

double compute_fraction(uint64_t count, uint64_t capacity) {
  return static_cast<double>(count) / static_cast<double>(capacity);
}

double compute_heap_fullness(const Usage& usage) {
  return compute_fraction(usage.used, usage.capacity);
}

bool is_in_headroom(const PerHeap<Usage>& usage) {
  return compute_heap_fullness(usage[Heap::kData]) > 1 - 1.0 / kHeadroomDivisor;
}

bool is_in_record_headroom(const PerHeap<Usage>& usage) {
  return compute_heap_fullness(usage[Heap::kRecord]) > 1 - 1.0 / kRecordHeadroomDivisor;
}

// Nothing counts the table's entries, but nearly each has a record.
double compute_table_fullness(const Layout& layout, const PerHeap<Usage>& usage) {
  return compute_fraction(usage[Heap::kRecord].used,
                          layout.get_partition_bucket_count() * kSlotsPerBucket);
}

}  // namespace

double compute_entry_fullness(const Layout& layout, const PerHeap<Usage>& usage) {
  return std::max(
      {compute_heap_fullness(usage[Heap::kRecord]), compute_heap_fullness(usage[Heap::kLine]),
       compute_heap_fullness(usage[Heap::kPage]), compute_table_fullness(layout, usage)});
}

double compute_fullness(const Layout& layout, const PerHeap<Usage>& usage) {
  return std::max(compute_entry_fullness(layout, usage), compute_heap_fullness(usage[Heap::kData]));
}

// An inode follows its blocks, so that a new file is in one partition, and can reserve blocks.
PartitionIndex PartitionBalance::select_inode_partition(PartitionIndex preferred) const {
  const PartitionIndex partition = select_block_partition(preferred);
  if (!entries_.overfull.contains(partition)) return partition;
  return entries_.overfull.contains(preferred) ? entries_.alternative : preferred;
}

bool PartitionBalance::has_fewer_entries(PartitionIndex partition, PartitionIndex other) const {
  return compute_entry_fullness(layout_, usages_[to_integer(partition)]) <
         compute_entry_fullness(layout_, usages_[to_integer(other)]);
}

bool PartitionBalance::has_only_headroom(PartitionIndex partition) const {
  return blocks_.overfull.contains(partition) && is_in_headroom(usages_[to_integer(partition)]);
}

bool PartitionBalance::has_only_record_headroom(PartitionIndex partition) const {
  return !usages_.empty() && is_in_record_headroom(usages_[to_integer(partition)]);
}

PartitionIndex PartitionBalance::avoid_headroom(PartitionIndex partition,
                                                uint64_t block_count) const {
  if (usages_.empty() || !is_in_headroom(usages_[to_integer(partition)])) return partition;
  PartitionIndex selected = partition;
  uint64_t min_free_count = block_count;
  for (const PartitionIndex other : layout_.get_partitions() - PartitionSet::make(partition)) {
    const Usage& usage = usages_[to_integer(other)][Heap::kData];
    if (usage.capacity - usage.used < min_free_count) continue;
    selected = other;
    min_free_count = usage.capacity - usage.used;
  }
  return selected;
}

void PartitionBalance::record_refill(PartitionIndex partition, const PerHeap<Usage>& usage) {
  const bool has_changed =
      usages_.empty() || is_in_record_headroom(usage) != has_only_record_headroom(partition) ||
      std::abs(compute_table_fullness(layout_, usage) -
               compute_table_fullness(layout_, usages_[to_integer(partition)])) > kMaxChange ||
      std::ranges::any_of(kHeaps, [&](Heap heap) {
        return std::abs(compute_heap_fullness(usage[heap]) -
                        compute_heap_fullness(usages_[to_integer(partition)][heap])) > kMaxChange;
      });
  const bool has_overfull_partition = !(blocks_.overfull | entries_.overfull).empty();
  is_outdated_ |= (has_changed && compute_fullness(layout_, usage) >= kMinOverfullFraction) ||
                  (has_overfull_partition && ++refill_count_ >= kMaxRefillCountWhileOverfull);
}

PartitionBalance::Placement PartitionBalance::compute_placement(const auto& get_fullness,
                                                                double max_free_share,
                                                                uint64_t random_number) const {
  std::vector<double> fractions;
  std::ranges::transform(usages_, std::back_inserter(fractions), get_fullness);
  // Rounding can make the mean of equal fractions less than each.
  const double mean =
      std::max(std::ranges::min(fractions), std::reduce(fractions.begin(), fractions.end()) /
                                                static_cast<double>(fractions.size()));
  const double max_excess = std::min(kMaxExcess, (1 - mean) * max_free_share);
  Placement placement;
  std::vector<PartitionIndex> alternatives;
  for (const PartitionIndex partition : layout_.get_partitions()) {
    const double fraction = fractions[to_integer(partition)];
    if (fraction >= std::max(kMinOverfullFraction, mean + max_excess))
      placement.overfull.insert(partition);
    if (fraction <= mean) alternatives.push_back(partition);
  }
  // The choice is random, since other workers decide at the same time.
  placement.alternative = alternatives[random_number % alternatives.size()];
  return placement;
}

void PartitionBalance::update_estimate(PartitionUsages usages, uint64_t random_number) {
  usages_ = std::move(usages);
  blocks_ = compute_placement(
      [](const PerHeap<Usage>& usage) { return compute_heap_fullness(usage[Heap::kData]); },
      /*max_free_share=*/1, random_number);
  entries_ = compute_placement(
      [this](const PerHeap<Usage>& usage) { return compute_entry_fullness(layout_, usage); },
      kMaxEntryFreeShare, random_number);
  refill_count_ = 0;
  is_outdated_ = false;
}

}  // namespace poolfs
