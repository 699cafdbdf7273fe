// Where the bytes of a partitioned pool are. Each region of the pool is divided into stripes, which
// the partitions hold in rotation. Every region but the base image has one stripe in each
// partition, so an index into a region determines the partition.
#pragma once

#include <array>
#include <optional>

#include "pool/pool.h"

namespace poolfs {

struct PartitionedRegion {
  Region region;               // The pool offsets.
  PoolOffset member_offset{};  // Of the first stripe in each member.
  uint64_t stripe_size = 0;

  bool operator==(const PartitionedRegion&) const = default;
};

// The part of a stripe from some pool offset to the stripe's end.
struct PartitionPiece {
  PartitionIndex partition{};
  Region region;  // In the member.
};

// Zero in a pool that is not partitioned.
struct PartitionMap {
  static constexpr size_t kMaxRegionCount = 20;

  uint32_t partition_count = 0;
  uint32_t region_count = 0;
  uint64_t member_size = 0;        // Up to the last data block that exists.
  PoolOffset verified_run_word{};  // In each member. See pool/partitioned/run_verifier.h.
  std::array<PartitionedRegion, kMaxRegionCount> regions{};  // In ascending order.

  bool operator==(const PartitionMap&) const = default;

  // Includes the offsets of the data blocks that the pool can gain.
  uint64_t get_pool_size() const;
  // Returns nothing for an offset outside all regions.
  std::optional<PartitionPiece> locate_offset(PoolOffset offset) const;
  // Returns partition 0 for an offset outside all regions.
  PartitionIndex get_partition(PoolOffset offset) const;
  // The partitions that the operations access.
  PartitionSet find_partitions(std::span<const PoolOperation> batch) const;
  // The inverse of locate_offset(). Returns nothing for an offset outside all regions.
  std::optional<PoolOffset> find_pool_offset(PartitionIndex partition,
                                             PoolOffset member_offset) const;
};

// True if `operation` has a range that may extend over several stripes.
inline bool is_divisible(const PoolOperation& operation) {
  return operation.kind <= PoolOperation::Kind::kLoad;
}

}  // namespace poolfs
