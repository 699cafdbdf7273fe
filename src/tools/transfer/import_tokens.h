// An import never replaces a token table, which would undo the pool's own tokens and revocations.
#pragma once

#include "tools/transfer/import_directories.h"

namespace poolfs {

// True if the pool has its token table at the stream's `path`.
Result<bool> is_token_table(FileSystem& file_system, std::string_view path);
// Merges the table `entry` into the pool's, and reports the changes to `directories`.
Result<void> import_tokens(FileSystem& file_system, ImportDirectories& directories,
                           const ArchiveEntry& entry);

}  // namespace poolfs
