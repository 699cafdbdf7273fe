// Reads one version of a file, while other hosts may write to it.
#pragma once

#include "tools/transfer/archive_entry.h"

namespace poolfs {

inline constexpr size_t kMaxReadAttemptCount = 20;

// Completes `entry` for the inode of `entry.attributes`, which is no directory. If the file has
// changed since those attributes were loaded, they are replaced by those of the version that was
// read. Returns false if the file changed during every attempt.
Result<bool> read_inode(FileSystem& file_system, ArchiveEntry& entry);

}  // namespace poolfs
