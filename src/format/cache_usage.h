// The pool state from which hosts decide what to evict. Only the amount depends on it: a wrong
// value never causes the removal of anything but a cache entry. See fs/eviction/evictor.h.
#pragma once

#include <algorithm>

#include "format/records.h"
#include "poolfs/cache_status.h"

namespace poolfs {

// Of the named regular files and symbolic links in a cache tree, or a change of that.
struct TreeUsage {
  int64_t block_count = 0;
  int64_t file_count = 0;

  bool operator==(const TreeUsage&) const = default;
  TreeUsage operator+(const TreeUsage& other) const {
    return {block_count + other.block_count, file_count + other.file_count};
  }
  TreeUsage operator-(const TreeUsage& other) const {
    return {block_count - other.block_count, file_count - other.file_count};
  }
  bool has_positive_count() const { return block_count > 0 || file_count > 0; }
  // Each result is above the exact quotient, so it is positive unless the count is negative.
  TreeUsage divide_counts(int64_t divisor) const {
    return {block_count / divisor + 1, file_count / divisor + 1};
  }
  // Moves each count into the range between those of the bounds, which may be in either order.
  TreeUsage clamp_counts(const TreeUsage& bound, const TreeUsage& other_bound) const {
    const auto clamp_count = [&](int64_t TreeUsage::*count) {
      const auto [minimum, maximum] = std::minmax(bound.*count, other_bound.*count);
      return std::clamp(this->*count, minimum, maximum);
    };
    return {clamp_count(&TreeUsage::block_count), clamp_count(&TreeUsage::file_count)};
  }
};
// More than any pool holds.
inline constexpr TreeUsage kUnlimitedUsage{UINT32_MAX, UINT32_MAX};

// The fields of an inode record from which its tree's usage follows.
struct StoredUsage {
  uint32_t block_count = 0;
  uint16_t tree = 0;
  bool is_counted = false;
  bool is_orphan = false;

  // Removing a file of the base image frees nothing.
  static StoredUsage make(const InodeRecord& record) {
    return {record.block_count, record.cache_tree,
            (S_ISREG(record.mode) || S_ISLNK(record.mode)) && record.link_count > 0 &&
                !is_base_inode(record.number),
            record.is_orphan()};
  }
  TreeUsage get_tree_usage() const { return is_counted ? TreeUsage{block_count, 1} : TreeUsage{}; }
};

// A last-use time that about a quarter of a tree's entries did not exceed when the tree had
// `file_count` files. Evictions, uses and new entries only lower that fraction.
struct EvictionCutoff {
  Timestamp time = 0;
  uint32_t file_count = 0;

  // Returns 0 if the pool time has stepped back, or if the tree has lost a fifth of its files,
  // which may have been the newest.
  Timestamp get_valid_time(Timestamp now, int64_t current_file_count) const {
    return time <= now && 5 * current_file_count >= 4 * int64_t{file_count} ? time : 0;
  }
};

// Has the key of its tree's CacheTreeRecord, but with the name kName.
struct CacheUsageRecord {
  static constexpr std::string_view kName = "u";

  CacheTreeRecord header{.name_length = kName.size()};  // Has the cutoff's time for a budget.
  std::array<char, 4> name{kName[0]};
  uint32_t cutoff_file_count = 0;
  Timestamp recount_start_time = 0;  // Of the latest recount that a round has started.
  // Lacks what the hosts have not reported yet, so a count can be negative.
  TreeUsage usage{};
  Timestamp recount_time = 0;  // The end of the latest recount.
  // The next recount is due when counts[kCacheEvictions] reaches this.
  uint64_t recount_threshold = 0;
  CacheCounts counts{};
  std::array<char, 48> label{};  // Padded with NUL.

  EvictionCutoff get_cutoff() const {
    return {static_cast<Timestamp>(header.max_block_count), cutoff_file_count};
  }
  void set_cutoff(const EvictionCutoff& cutoff) {
    header.max_block_count = cutoff.time;
    cutoff_file_count = cutoff.file_count;
  }
  // Returns the sum, unless a recount has followed `change_time`, the host's latest change. A
  // recount after `now` is from before the pool time stepped back.
  TreeUsage add_unreported_usage(const TreeUsage& unreported_usage, Timestamp change_time,
                                 Timestamp now) const {
    return change_time < recount_time && recount_time <= now ? usage : usage + unreported_usage;
  }
};
static_assert(sizeof(CacheUsageRecord) == kSmallRecordSize &&
              offsetof(CacheUsageRecord, usage) == 48 && offsetof(CacheUsageRecord, counts) == 80);

// Two global words, which are swapped without a descriptor.
struct PressureWords {
  Word poll_time;  // The pool time at which a host last loaded the free space.
  Word limit;      // The complement of {file count: 32, block count: 32}, so that 0 is no limit.

  static PoolOffset get_address(const Layout& layout) { return layout.get_global_word(1); }
  static uint64_t encode_limit(const TreeUsage& usage) {
    return ~(static_cast<uint64_t>(usage.file_count) << 32 |
             static_cast<uint64_t>(usage.block_count));
  }
  TreeUsage get_limit() const {
    return {static_cast<uint32_t>(~limit.value), static_cast<uint32_t>(~limit.value >> 32)};
  }
};

}  // namespace poolfs
