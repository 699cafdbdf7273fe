// Writes and verifies the checksums of file data. A block's checksum belongs to whoever owns the
// block, so the word that validates a copy of the block validates its checksum too (R3).
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// Stages the checksums of `bytes`, which this attempt writes to the blocks from `first_unit` on.
void stage_block_checksums(Context& context, uint64_t first_unit, std::span<const std::byte> bytes);

// Runs `reads` of the blocks of `inode`, which are in file order. Only the first may start inside a
// block, and only the last may end inside one, at `end_offset` of the file. Fails with EIO if one
// of these blocks has a wrong checksum.
Result<void> execute_verified_reads(Context& context, const Inode& inode,
                                    std::span<const PoolOperation> reads, uint64_t end_offset);

}  // namespace poolfs
