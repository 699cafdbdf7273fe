// The copy-on-write B-tree that maps a file's blocks. Its root is part of the inode record, so
// freeing any node changes the inode's table slot. A copy of a node is therefore valid if that slot
// is unchanged after the copy (R3).
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

using ExtentVector = std::pmr::vector<Extent>;

struct BlockRange {
  uint64_t first = 0;
  uint64_t end = 0;
};

// The blocks beyond the maximum file size. See reserved_blocks.h.
inline constexpr BlockRange kSpareBlocks{kMaxFileBlocks, kMaxExtentBlocks};

// The blocks that the bytes from `offset` up to `end` touch.
constexpr BlockRange get_block_range(uint64_t offset, uint64_t end) {
  return {offset / kBlockSize, divide_up(end, kBlockSize)};
}

// Returns the extents that overlap `range`, unclipped and in order.
Result<ExtentVector> find_extents(Context& context, const Inode& inode, BlockRange range);
// Returns the first extent that ends after `block`.
Result<std::optional<Extent>> find_next_extent(Context& context, const Inode& inode,
                                               uint64_t block);
// Returns the extents of the last leaf.
Result<std::span<const Extent>> load_last_leaf(Context& context, const Inode& inode);
Result<bool> has_spare_blocks(Context& context, const Inode& inode);
// Returns the extents of the last few leaves that overlap `range`, clipped to it.
Result<ExtentVector> find_last_extents(Context& context, const Inode& inode, BlockRange range);

enum class OldBlocks : uint8_t { kFree, kKeep };

// Frees the blocks in `range`, and maps `new_extents`, which lie inside it. The caller keeps the
// range small enough for one transaction, and stores the inode.
Result<void> replace_extents(Context& context, Inode& inode, BlockRange range,
                             std::span<const Extent> new_extents,
                             OldBlocks old_blocks = OldBlocks::kFree);
// Makes the blocks in `range` read as zeros, and keeps them reserved.
Result<void> mark_extents_unwritten(Context& context, Inode& inode, BlockRange range);

}  // namespace poolfs
