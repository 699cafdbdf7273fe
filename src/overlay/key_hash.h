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

  static KeyHash compute(const Geometry& geometry, const EntryKey& key);

  uint64_t get_bucket(const Geometry& geometry, uint32_t position) const {
    if (position < kFirstOverflowPosition) return position == 0 ? home_bucket : second_bucket;
    // With triangular steps, the overflow sequences of neighbouring home buckets rarely coincide.
    // The offset depends only on `position`, so all keys with one position in one bucket have the
    // same home. remove_entry() relies on that.
    return (home_bucket + position * (position - 1) / 2) % geometry.bucket_count;
  }
};

}  // namespace poolfs
