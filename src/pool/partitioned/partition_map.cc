#include "pool/partitioned/partition_map.h"

#include <algorithm>

namespace poolfs {

uint64_t PartitionMap::get_pool_size() const {
  const Region& last = regions[region_count - 1].region;
  return to_integer(last.offset) + last.size;
}

std::optional<PartitionPiece> PartitionMap::locate_offset(PoolOffset offset) const {
  // Most accesses are to the last regions, so a search from the end is the shortest.
  size_t index = region_count - 1;
  while (regions[index].region.offset > offset) --index;
  const auto& [region, member_offset, stripe_size] = regions[index];
  const uint64_t distance = to_integer(offset) - to_integer(region.offset);
  if (distance >= region.size) return std::nullopt;
  const auto stripe = static_cast<uint32_t>(distance / stripe_size);
  const uint64_t start = distance % stripe_size;
  return PartitionPiece{PartitionIndex{stripe % partition_count},
                        {member_offset + (stripe / partition_count * stripe_size + start),
                         std::min(stripe_size - start, region.size - distance)}};
}

PartitionIndex PartitionMap::get_partition(PoolOffset offset) const {
  return locate_offset(offset).value_or(PartitionPiece{}).partition;
}

PartitionSet PartitionMap::find_partitions(std::span<const PoolOperation> batch) const {
  PartitionSet partitions;
  for (const PoolOperation& operation : batch) {
    if (!operation.has_fixed_range()) continue;  // A dependent one follows its source.
    const uint64_t length = is_divisible(operation) ? operation.length : 1;
    for (uint64_t start = 0; start < length;) {
      const auto piece = locate_offset(operation.offset + start);
      if (!piece) break;
      partitions.insert(piece->partition);
      start += piece->region.size;
    }
  }
  return partitions;
}

std::optional<PoolOffset> PartitionMap::find_pool_offset(PartitionIndex partition,
                                                         PoolOffset member_offset) const {
  size_t index = region_count - 1;
  while (regions[index].member_offset > member_offset) --index;
  const auto& [region, first_offset, stripe_size] = regions[index];
  const uint64_t member_distance = to_integer(member_offset) - to_integer(first_offset);
  const uint64_t stripe = member_distance / stripe_size * partition_count + to_integer(partition);
  const uint64_t distance = stripe * stripe_size + member_distance % stripe_size;
  return distance < region.size ? std::optional(region.offset + distance) : std::nullopt;
}

}  // namespace poolfs
