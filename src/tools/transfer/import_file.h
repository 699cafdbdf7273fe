#pragma once

#include "tools/transfer/import_directories.h"

namespace poolfs {

// An inode of any type but a directory.
struct LinkedFile {
  ArchiveEntry entry;
  std::vector<std::string> link_paths{};
};

// True if `file` is a cache entry with no other name, so that a smaller pool may lack it.
Result<bool> is_droppable(Restorer& restorer, ImportDirectories& directories,
                          const LinkedFile& file);

// True if the pool has something else under a name, and must keep it.
inline bool is_name_conflict(const Result<void>& result) {
  return !result && (result.error().code == EISDIR || result.error().code == EROFS);
}

// Gives `file` each of its names, and replaces what has them. Adds each conflict to the omissions.
// Fails with EFBIG for a file above the pool's capacity, and for a cache entry that exceeds both
// the limit of its tree and the free space. Thread-safe.
Result<void> import_file(FileSystem& file_system, Restorer& restorer,
                         ImportDirectories& directories, const LinkedFile& file);

}  // namespace poolfs
