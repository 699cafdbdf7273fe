// The steps that add and remove a file's reserved blocks within a transaction. See
// reserved_blocks.h.
#pragma once

#include "fs/data/extent_tree.h"

namespace poolfs {

inline constexpr uint64_t kBlocksPerTransaction = kMaxAtomicWriteSize / kBlockSize;
// A file's spare blocks let a full pool overwrite this many blocks at once.
inline constexpr uint64_t kOverwriteBlockCount = 8;
// The blocks for copying one root-to-leaf path of extent nodes, if each node splits.
inline constexpr uint64_t kNodeBlockCount = 8;
inline constexpr uint64_t kMinSpareBlockCount = kOverwriteBlockCount + kNodeBlockCount;

// Returns the spare blocks that a file with `block_count` reserved blocks needs. In the worst case
// each block becomes an extent of its own, and each leaf is half full. Counting two entries less
// per leaf covers the index nodes. Reserved overwrites also need the copy of one atomic write.
BlockRange get_spare_range(const Layout& layout, uint64_t block_count, bool covers_overwrites);

struct ReservationStep {
  // The base image extent that was copied, or with `target` 0 the hole that was filled. The range
  // continues at its end, also if it is empty.
  Extent replaced;
  bool has_skipped_unwritten_blocks = false;
  bool has_written_blocks = false;  // Skipped or copied.
  bool has_moved_blocks = false;    // From another partition. `replaced` is then empty.
};

// Handles the first hole of `range`, or extent that is not in the inode's partition, as far as
// `max_count` blocks go. The caller stores the inode.
Result<ReservationStep> reserve_first_hole(Context& context, Inode& inode, BlockRange range,
                                           uint64_t max_count);
// Frees up to `max_count` blocks of the last unwritten extent in `range`, and returns them.
Result<BlockRange> free_unwritten_blocks(Context& context, Inode& inode, BlockRange range,
                                         uint64_t max_count);

struct BlockUsage {
  uint64_t file_count = 0;
  uint64_t worker_count = 0;  // The data blocks that the worker's reservation has after the commit.
};

BlockUsage get_block_usage(Context& context, const Inode& inode);
// For a write that began with `old_usage`. If the file has spare blocks, adds those for its new
// blocks, since an overwrite of any block can turn one into an extent node. Also replaces those
// that had become nodes which the write has freed. The caller stores the inode.
Result<void> extend_spare_blocks(Context& context, Inode& inode, const BlockUsage& old_usage);

}  // namespace poolfs
