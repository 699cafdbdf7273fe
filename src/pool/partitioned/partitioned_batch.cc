#include "pool/partitioned/partitioned_batch.h"

#include <algorithm>

namespace poolfs {

Result<PartitionSet> PartitionedBatch::divide_batch(std::span<PoolOperation> batch) {
  for (const PartitionIndex partition : std::exchange(partitions_, {})) {
    parts_[to_integer(partition)].operations.clear();
    parts_[to_integer(partition)].batch_indices.clear();
  }
  dependencies_.clear();
  latest_partition_.reset();
  for (size_t index = 0; index < batch.size(); ++index) {
    PoolOperation& operation = batch[index];
    if (operation.is_dependent()) {
      add_dependent_operation(operation, index);
    } else if (operation.has_fixed_range()) {
      TRY(add_pieces(operation, index));
    } else if (operation.kind == PoolOperation::Kind::kFence && latest_partition_) {
      add_operation({*latest_partition_, {}}, operation, index);
    }
  }
  return partitions_;
}

PoolOperation& PartitionedBatch::add_operation(const PartitionPiece& piece,
                                               const PoolOperation& operation, size_t batch_index) {
  partitions_.insert(piece.partition);
  latest_partition_ = piece.partition;
  Part& part = parts_[to_integer(piece.partition)];
  part.batch_indices.push_back(static_cast<uint32_t>(batch_index));
  PoolOperation& copy = part.operations.emplace_back(operation);
  copy.offset = piece.region.offset;
  return copy;
}

Result<void> PartitionedBatch::add_pieces(const PoolOperation& operation, size_t batch_index) {
  const uint64_t length = is_divisible(operation) ? operation.length : 1;
  for (uint64_t start = 0; start < length;) {
    const auto piece = map_.locate_offset(operation.offset + start);
    if (!piece) {
      return make_error(EFAULT, "offset {} is in no partition",
                        to_integer(operation.offset + start));
    }
    PoolOperation& copy = add_operation(*piece, operation, batch_index);
    if (!is_divisible(operation)) break;
    copy.length = std::min(length - start, piece->region.size);
    if (copy.output != nullptr) copy.output = static_cast<std::byte*>(copy.output) + start;
    if (copy.input != nullptr) copy.input = static_cast<const std::byte*>(copy.input) + start;
    start += copy.length;
  }
  return {};
}

// Skips `operation` unless its source is in the same part.
void PartitionedBatch::add_dependent_operation(PoolOperation& operation, size_t batch_index) {
  operation.set_resolved_range({});
  const auto piece = map_.locate_offset(operation.offset);
  if (!piece) return;
  Dependency dependency = *static_cast<const Dependency*>(operation.input);
  const std::vector<uint32_t>& indices = parts_[to_integer(piece->partition)].batch_indices;
  const size_t source_index = batch_index - dependency.source_distance;
  const auto source = std::ranges::lower_bound(indices, source_index);
  if (source == indices.end() || *source != source_index) return;
  dependency.source_distance = static_cast<uint16_t>(indices.end() - source);
  add_operation(*piece, operation, batch_index).input = &dependencies_.emplace_back(dependency);
}

void PartitionedBatch::insert_prefix(PartitionIndex partition,
                                     std::span<const PoolOperation> prefix) {
  std::vector<PoolOperation>& operations = parts_[to_integer(partition)].operations;
  operations.insert(operations.begin(), prefix.begin(), prefix.end());
}

size_t PartitionedBatch::copy_results(PartitionIndex partition, size_t failed_index,
                                      std::span<PoolOperation> batch) const {
  const auto& [operations, batch_indices] = parts_[to_integer(partition)];
  const size_t prefix_size = get_prefix_size(partition);
  for (size_t index = 0; index < batch_indices.size(); ++index) {
    const PoolOperation& copy = operations[prefix_size + index];
    PoolOperation& operation = batch[batch_indices[index]];
    operation.observed = copy.observed;
    if (const Region range = copy.get_resolved_range(); copy.is_dependent() && range.size != 0) {
      operation.set_resolved_range(
          {operation.offset + (to_integer(range.offset) - to_integer(copy.offset)), range.size});
    }
  }
  return failed_index < operations.size() ? batch_indices[failed_index - prefix_size]
                                          : batch.size();
}

}  // namespace poolfs
