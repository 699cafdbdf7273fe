// A worker's estimate of which partitions are much fuller than the pool as a whole. New inodes and
// blocks avoid those, so that the rest of their space remains for what cannot be elsewhere: names,
// extent nodes and reserved blocks. An outdated estimate changes no result, since Allocator::run()
// loads a new one before it refuses an operation.
#pragma once

#include "alloc/partition_allocator.h"

namespace poolfs {

// Reserved blocks leave 1 / kHeadroomDivisor of an overfull partition free.
inline constexpr uint64_t kHeadroomDivisor = 16;
// New inodes leave 1 / kRecordHeadroomDivisor of each partition's records free, even if all are
// that full, since removals may free only other partitions. See
// journal/partitions/record-headroom.md.
inline constexpr uint64_t kRecordHeadroomDivisor = 32;

using PartitionUsages = std::vector<PerHeap<Usage>>;

// The greatest fraction in use of the table, or of a heap other than the data heap.
double compute_entry_fullness(const Layout& layout, const PerHeap<Usage>& usage);
// The greatest fraction in use of any heap, or of the table.
double compute_fullness(const Layout& layout, const PerHeap<Usage>& usage);

class PartitionBalance {
 public:
  explicit PartitionBalance(const Layout& layout) : layout_(layout) {}

  // Both return `preferred` unless it is overfull.
  PartitionIndex select_block_partition(PartitionIndex preferred) const {
    return blocks_.overfull.contains(preferred) ? blocks_.alternative : preferred;
  }
  PartitionIndex select_inode_partition(PartitionIndex preferred) const;
  // True if the table or a metadata heap of `partition` is overfull.
  bool has_excess_entries(PartitionIndex partition) const {
    return entries_.overfull.contains(partition);
  }
  // Requires an estimate.
  bool has_fewer_entries(PartitionIndex partition, PartitionIndex other) const;
  // True if `partition` is overfull, and its last blocks should remain for names and extent nodes.
  bool has_only_headroom(PartitionIndex partition) const;
  // True if the last records of `partition` should remain for what cannot be elsewhere.
  bool has_only_record_headroom(PartitionIndex partition) const;
  // Returns the emptiest other partition if `partition` has no more free blocks than its headroom,
  // and the other has `block_count`. Otherwise returns `partition`.
  PartitionIndex avoid_headroom(PartitionIndex partition, uint64_t block_count) const;

  // Each refill loads the usage of its own partition anyway.
  void record_refill(PartitionIndex partition, const PerHeap<Usage>& usage);
  bool is_outdated() const { return is_outdated_; }
  // `usages` has all partitions.
  void update_estimate(PartitionUsages usages, uint64_t random_number);

 private:
  struct Placement {
    PartitionSet overfull;
    PartitionIndex alternative{};
  };

  // `max_free_share` limits a partition's excess to that fraction of the mean free space.
  Placement compute_placement(const auto& get_fullness, double max_free_share,
                              uint64_t random_number) const;

  const Layout& layout_;
  PartitionUsages usages_;
  Placement blocks_;
  Placement entries_;
  uint32_t refill_count_ = 0;  // Since update_estimate().
  bool is_outdated_ = false;
};

}  // namespace poolfs
