#pragma once

#include "format/records.h"

namespace poolfs {

// Where a key may be. Probe position 0 is the home bucket, 1 is the second choice, and the rest is
// the overflow sequence of the home bucket.
struct KeyHash {
  uint64_t home_bucket = 0;
  uint64_t second_bucket = 0;
  uint64_t fingerprint = 0;
  uint64_t hint_hash = 0;
  PartitionIndex partition{};  // Of every bucket of the key.

  static KeyHash compute(const Layout& layout, const EntryKey& key);

  // The bucket at `distance` after the home bucket. It wraps around within the partition.
  uint64_t get_neighbor(const Layout& layout, uint64_t distance) const {
    const uint64_t count = layout.get_partition_bucket_count();
    return to_integer(partition) * count + (home_bucket + distance) % count;
  }
  uint64_t get_bucket(const Layout& layout, uint32_t position) const {
    if (position < kFirstOverflowPosition) return position == 0 ? home_bucket : second_bucket;
    // With triangular steps, the overflow sequences of neighbouring home buckets rarely coincide.
    // The offset depends only on `position`, so all keys with one position in one bucket have the
    // same home. remove_entry() relies on that.
    return get_neighbor(layout, position * (position - 1) / 2);
  }
};

}  // namespace poolfs
