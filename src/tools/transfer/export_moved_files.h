// A file that was both moved and written during an export has no proof for its listed name. It is
// exported last, under its current name. If the stream has another file there, the later entry
// replaces that one, which then needs its current name too.
#pragma once

#include "tools/transfer/export_files.h"

namespace poolfs {

// Exports or reports each inode of the initial table scan that lacks a name in `stream`.
Result<void> export_moved_files(FileSystem& file_system, const SourceNames& source,
                                ExportStream& stream, FileExporter& exporter);

}  // namespace poolfs
