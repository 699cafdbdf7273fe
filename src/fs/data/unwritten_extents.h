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
inline constexpr BlockRange kSpareBlocks{kMaxFileBlocks, kMaxExtentBlocks};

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
};

// Handles the first hole or base image extent of `range`, as far as `max_count` blocks go. The
// caller stores the inode.
Result<ReservationStep> reserve_first_hole(Context& context, Inode& inode, BlockRange range,
                                           uint64_t max_count);
// Frees up to `max_count` blocks of the last unwritten extent in `range`, and returns them.
Result<BlockRange> free_unwritten_blocks(Context& context, Inode& inode, BlockRange range,
                                         uint64_t max_count);
// For a write that has added blocks to a file with `old_block_count`. If the file has spare blocks,
// adds those for the new blocks: an overwrite of any block can turn one into an extent node. The
// caller stores the inode.
Result<void> extend_spare_blocks(Context& context, Inode& inode, uint64_t old_block_count);

}  // namespace poolfs
