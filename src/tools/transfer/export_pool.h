#pragma once

#include "poolfs/file_system.h"

namespace poolfs {

struct ExportReport {
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;
  uint64_t sealed_count = 0;  // Omitted subtrees and files.
  // For each object that the stream lacks although it should have it: its name and the cause.
  std::vector<std::string> omissions;
};

// Writes the files of a pool to `descriptor`, while other hosts may change them.
Result<ExportReport> export_pool(FileSystem& file_system, int descriptor, bool includes_sealed);

}  // namespace poolfs
