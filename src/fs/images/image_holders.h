// The kernels that may have cached the name of an image. specs/image_removal.pml models them.
//
// Invariants:
// 1. A mount calls hold_image() and then add_image_holder(), before it returns an inode of the
//    image. It reverts both, in the opposite order, after its kernel has forgotten all of them.
// 2. The recovery of a host clears its hazard slot, but leaves its holder, which is then *lost*.
// 3. The name is removed only while the image has no holder. If all its holders are lost, a removal
//    *revokes* the image instead: it frees the file, and keeps the record and the name.
// 4. A removal has every shard of the holders in its write set (R2).
#pragma once

#include "fs/images/image_attachment.h"

namespace poolfs {

// Idempotent. This host then answers from its cache of the image without a round trip. Fails with
// ESTALE if the image has been removed or revoked.
Result<void> add_image_holder(FileSystem& file_system, const Caller& caller, uint32_t image_index,
                              const ImageHolder& holder);
// For a mount that releases an image which a job may still use. A removal then waits for its idle
// time from now. It is the access time of the image's file, which no reader changes.
Result<void> store_image_use(FileSystem& file_system, const Caller& caller, uint32_t image_index);
// Reverts add_image_holder() of this host. Idempotent.
Result<void> release_image_holder(FileSystem& file_system, const Caller& caller,
                                  uint32_t image_index, const ImageHolder& holder);
// For a `holder` whose superblock is gone. Idempotent. Completes the removal of a revoked image
// that has no other holder.
Result<void> remove_image_holder(FileSystem& file_system, const Caller& caller,
                                 uint32_t image_index, const ImageHolder& holder);
Result<std::vector<ImageHolder>> list_image_holders(FileSystem& file_system, const Caller& caller,
                                                    uint32_t image_index);
// Removes each holder of the image for which is_holder_gone() is true.
Result<void> remove_gone_holders(FileSystem& file_system, const Caller& caller,
                                 uint32_t image_index);

}  // namespace poolfs
