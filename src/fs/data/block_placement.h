// Which partition gets the blocks of a write. A file's extent nodes and reserved blocks are always
// in its inode's partition, so R8 and block transfers need only that one.
#pragma once

#include "fs/data/extent_tree.h"

namespace poolfs {

// From this block on, the stripes of a file rotate over all partitions.
inline constexpr uint64_t kFirstRotatedBlock = 2 * kMaxAtomicWriteSize / kBlockSize;

Result<PartitionIndex> select_block_partition(Context& context, const Inode& inode,
                                              BlockRange range);

// False for an extent of the base image, and for one in another partition than the inode.
bool is_in_inode_partition(const Layout& layout, const Inode& inode, const Extent& extent);

}  // namespace poolfs
