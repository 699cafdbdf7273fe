#pragma once

#include <deque>
#include <vector>

#include "pool/partitioned/partition_map.h"

namespace poolfs {

// The parts of one batch that each partition executes, with the offsets of its member.
class PartitionedBatch {
 public:
  explicit PartitionedBatch(const PartitionMap& map) : map_(map), parts_(map.partition_count) {}

  // Replaces the parts, and returns the partitions that have one. Fails with EFAULT for an access
  // outside the regions.
  Result<PartitionSet> divide_batch(std::span<PoolOperation> batch);
  std::span<PoolOperation> get_part(PartitionIndex partition) {
    return parts_[to_integer(partition)].operations;
  }
  // Starts a part with operations that are not in the batch. Once for each division.
  void insert_prefix(PartitionIndex partition, std::span<const PoolOperation> prefix);
  size_t get_prefix_size(PartitionIndex partition) const {
    const Part& part = parts_[to_integer(partition)];
    return part.operations.size() - part.batch_indices.size();
  }
  // Copies the results of an executed part to `batch`. Converts `failed_index` from an index into
  // the part, beyond its prefix, to one into `batch`.
  size_t copy_results(PartitionIndex partition, size_t failed_index,
                      std::span<PoolOperation> batch) const;

 private:
  struct Part {
    std::vector<PoolOperation> operations;
    std::vector<uint32_t> batch_indices;  // Of each operation after the prefix.
  };

  PoolOperation& add_operation(const PartitionPiece& piece, const PoolOperation& operation,
                               size_t batch_index);
  Result<void> add_pieces(const PoolOperation& operation, size_t batch_index);
  void add_dependent_operation(PoolOperation& operation, size_t batch_index);

  const PartitionMap& map_;
  std::vector<Part> parts_;
  PartitionSet partitions_;
  std::optional<PartitionIndex> latest_partition_;
  std::deque<Dependency> dependencies_;
};

}  // namespace poolfs
