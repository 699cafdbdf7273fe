// The pool state by which writers keep removed name records for a listing. See
// fs/directory/retained_names.h.
#pragma once

#include <algorithm>

#include "format/records.h"

namespace poolfs {

inline constexpr std::chrono::nanoseconds kMaxRetentionTime = std::chrono::seconds(60);

// A `deadline` that is too far ahead of `now` is from before the pool time stepped back.
constexpr bool has_retention_expired(Timestamp deadline, Timestamp now) {
  return deadline <= now || deadline > now + 2 * kMaxRetentionTime.count();
}

// {deadline / 2^20: 43, directory mask: 21}, swapped without a descriptor.
struct RetentionRequest {
  static constexpr unsigned kMaskBits = 21;
  static constexpr unsigned kTimeShift = 20;

  Timestamp deadline = 0;       // In pool time.
  uint64_t directory_mask = 0;  // Has the bit of each directory that is being listed.

  // Follows the ClockWord, so that a remote host refreshes both with one load.
  static PoolOffset get_address(const Layout& layout, PartitionIndex partition = {}) {
    return layout.get_global_word(5, partition);
  }
  static uint64_t compute_mask(InodeNumber directory) {
    return uint64_t{1} << ((to_integer(directory) * 0x9e3779b97f4a7c15) >> 32) % kMaskBits;
  }
  bool has_directory(InodeNumber directory) const {
    return (directory_mask & compute_mask(directory)) != 0;
  }
  static RetentionRequest decode(uint64_t value) {
    return {static_cast<Timestamp>(value >> kMaskBits << kTimeShift),
            extract_bits(value, 0, kMaskBits)};
  }
  uint64_t encode() const {
    return static_cast<uint64_t>(std::max<Timestamp>(deadline, 0)) >> kTimeShift << kMaskBits |
           directory_mask;
  }
};

// Marks a leaf slot of an overflow tree that holds a RecordReference.
inline constexpr uint64_t kHasRetainedName = uint64_t{1} << 61;

// Begins the record of such a slot, and is followed by the bytes of the removed name record.
struct RetainedHeader {
  ShardVersion remove_version;
  Timestamp deadline = 0;
};
static_assert(sizeof(RetainedHeader) == RecordReference::kSizeGranularity &&
              offsetof(RetainedHeader, deadline) == 8);

}  // namespace poolfs
