// A host sets a mount mark on each directory that has one of its mounts at or below it. Its kernel
// would detach those mounts if the directory lost its name.
//
// R2: setting a mark has the directory's table slot in its write set, and so has each rename and
// removal of the directory.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

enum class MarkOwner : uint8_t { kOtherHost, kAnyHost };

// Lets a remote host fetch the marks of `inode`, if it is a directory, with its next batch.
void prefetch_mount_marks(Context& context, const Inode& inode);
// Fails with EBUSY if `inode` is a directory with the mark of a live `owner`. A mount checks its
// own renames against its mount tables, which are newer than its marks.
Result<void> check_no_mount_mark(Context& context, const Inode& inode,
                                 MarkOwner owner = MarkOwner::kOtherHost);

}  // namespace poolfs
