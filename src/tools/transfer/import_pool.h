#pragma once

#include "poolfs/restorer.h"

namespace poolfs {

struct ImportReport {
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;
  uint64_t oversized_count = 0;  // Cache entries that were dropped, since they did not fit.
  // For each file that could not take its name: the path and the cause.
  std::vector<std::string> omissions;
  // The changes of this pool's own directories, cache trees and tokens.
  std::vector<std::string> notices;
};

// Reads a stream of export_pool() from `descriptor`. Both hosts belong to the target pool. If the
// stream is truncated or damaged, the files before that offset are imported.
Result<ImportReport> import_pool(FileSystem& file_system, Restorer& restorer, int descriptor);

}  // namespace poolfs
