#pragma once

#include "poolfs/file_system.h"

namespace poolfs {

struct ExportReport {
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;
  uint64_t sealed_count = 0;  // Omitted subtrees and files.
  // Files that were omitted because they changed during every attempt to read them.
  std::vector<std::string> unstable_paths;
};

// Writes the files of a pool to `descriptor`, while other hosts may change them.
Result<ExportReport> export_pool(FileSystem& file_system, int descriptor, bool includes_sealed);

}  // namespace poolfs
