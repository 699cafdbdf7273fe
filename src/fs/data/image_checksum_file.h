// The checksums of a base image that mkfs wrote without any. They are the content of a regular file
// whose one link is a global word instead of a name.
//
// Invariants:
// 1. The file is an orphan until it is complete, so an interrupted addition leaves nothing.
// 2. Once it is linked, only `fsck --repair` changes it: it rewrites a damaged block, and frees the
//    file if its inode is damaged. Inode numbers are not reused, so the word then counts as empty.
// 3. The extents that a host has loaded at its join may thus have been freed. A mismatch with their
//    content is damage only if the current file confirms it.
#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

// Returns the extents of the file, or none if the pool has no such file.
Result<std::vector<Extent>> load_image_checksum_extents(Volume& volume);

// ImageReader::read_data() with invariant 3.
Result<void> read_image_data(Context& context, PoolOffset offset, std::span<std::byte> output);

// Rewrites each block of the file that fails its block checksum, and returns their count. Skips a
// block unless its content or its block checksum confirms the image data that it covers.
Result<uint64_t> restore_image_checksum_blocks(Volume& volume);

// Computes the checksums, and links their file. Returns false if another host has done that first.
Result<bool> create_image_checksum_file(Volume& volume);

}  // namespace poolfs
