// The bytes of a file or symbolic link. The caller stores the inode after a change.
//
// Bytes beyond the file's size are undefined, in its last block and in any later one. So shrinking
// writes no data, and works on a full pool (R8). In return, growth must first zero or remove those
// bytes, or it would expose old content (P4). Unwritten extents read as zeros, so they may lie
// beyond the size and survive growth.
#pragma once

#include "fs/data/extent_tree.h"

namespace poolfs {

// Returns the count of bytes read. On an error, `output` holds no byte of the pool.
Result<size_t> read_data(Context& context, const Inode& inode, uint64_t offset,
                         std::span<std::byte> output);
// True if a remote host keeps the content of `inode` in its ContentCache.
bool is_content_cacheable(const Context& context, const Inode& inode);
// Like read_data() at offset 0, through the ContentCache: a miss caches the whole content of
// `inode`. Requires is_content_cacheable().
Result<size_t> read_cacheable_data(Context& context, const Inode& inode,
                                   std::span<std::byte> output);
// How long the bytes of a write stay unchanged.
enum class DataLifetime { kAttempt, kOperation };
// `data` has 1 to kMaxAtomicWriteSize bytes, or to kMaxWholeFileSize in a new file. After a write
// with kOperation, the attempt must not access those blocks again.
Result<void> write_data(Context& context, Inode& inode, uint64_t offset,
                        std::span<const std::byte> data,
                        DataLifetime lifetime = DataLifetime::kAttempt);
// write_data() with kOperation in two steps, for an append at a multiple of kBlockSize. The first
// does not load the inode. The second fails with ErrorKind::kPreconditionFailed unless the file
// ends at `offset`, and has no excess or reserved blocks.
Result<ExtentVector> stage_appended_data(Context& context, InodeNumber number, uint64_t offset,
                                         std::span<const std::byte> data);
Result<void> append_staged_data(Context& context, Inode& inode, uint64_t offset, size_t size,
                                std::span<const Extent> extents);
// Replaces a written block with `data`, which has all its bytes below the size. It reads nothing of
// the old block, and frees it, so it works on a full pool (R8).
Result<void> replace_block(Context& context, Inode& inode, uint64_t block,
                           std::span<const std::byte> data);
Result<void> resize_data(Context& context, Inode& inode, uint64_t size);
// Zeroes the bytes from `offset` up to `end`, as far as one transaction can. Returns where to
// continue.
Result<uint64_t> punch_hole(Context& context, Inode& inode, uint64_t offset, uint64_t end,
                            OldBlocks old_blocks);
// Frees as many blocks beyond the size as one transaction can, and updates kHasExcessBlocks.
Result<void> trim_excess_blocks(Context& context, Inode& inode);

}  // namespace poolfs
