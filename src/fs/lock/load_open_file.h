// Loads the inode of an open file, and checks the locks of its handle.
#pragma once

#include "fs/inode/open_file.h"

namespace poolfs {

// Fails unless the inode is a regular file, and the locks that `file` has set are intact.
Result<Inode> load_open_file(Context& context, OpenFile& file);
// Like load_open_file(), for an attempt that changes the file's size, bytes or blocks.
Result<Inode> load_mutable_file(Context& context, OpenFile& file);

}  // namespace poolfs
