// The checksums of a base image that mkfs wrote without any. They are the content of a regular file
// whose one link is a global word instead of a name.
//
// Invariants:
// 1. The file is an orphan until it is complete, so an interrupted addition leaves nothing.
// 2. Once it is linked, it never changes, and only `fsck --repair` frees it, if it is damaged.
// Inode
//    numbers are not reused, so the word then refers to no inode, and counts as empty.
#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

// Returns the extents of the file, or none if the pool has no such file.
Result<std::vector<Extent>> load_image_checksum_extents(Volume& volume);

// Computes the checksums, and links their file. Returns false if another host has done that first.
Result<bool> create_image_checksum_file(Volume& volume);

}  // namespace poolfs
