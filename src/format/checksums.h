// The checksums of a pool with kChecksumFeature. Each is written with the bytes that it covers, and
// is immutable while they are (R1). A mismatch means damage only in a validated copy (R3).
//
// For a `layout` without checksums, the functions that take one add nothing and accept anything.
#pragma once

#include "format/records.h"

namespace poolfs {

// A record of the table contains its own checksum.
void set_record_checksum(const Layout& layout, std::span<std::byte> record);
Result<void> verify_record(const Layout& layout, std::span<const std::byte> record);

// The checksum of an extent node or a shard table is in the `reference` that leads to it.
uint64_t make_checked_reference(const Layout& layout, RecordReference reference,
                                std::span<const std::byte> record);
Result<void> verify_referenced_record(const Layout& layout, uint64_t reference,
                                      std::span<const std::byte> record);

// Each undoes one flipped bit of `record` or its checksum. They return false, with `record`
// unchanged, unless exactly one bit explains the mismatch.
bool correct_record(std::span<std::byte> record);
bool correct_referenced_record(uint64_t reference, std::span<std::byte> record);

// {hash: 51, size: 13}, of the first `size` bytes of a data block, which are those that were
// written.
enum class BlockChecksum : uint64_t {};
static_assert(sizeof(BlockChecksum) == kBlockChecksumSize);

BlockChecksum compute_block_checksum(std::span<const std::byte> bytes);
size_t get_covered_size(BlockChecksum checksum);
// `bytes` start at the block, and may exceed the covered size.
bool matches_checksum(std::span<const std::byte> bytes, BlockChecksum checksum);

}  // namespace poolfs
