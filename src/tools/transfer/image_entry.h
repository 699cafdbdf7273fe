// An attached image is one sparse entry of an export, with the content of the image's file.
#pragma once

#include "tools/transfer/export_stream.h"

namespace poolfs {

// `root` is the root of an image. Writes nothing if that has been removed.
Result<void> export_image(FileSystem& file_system, const SourceDirectory& root,
                          ExportStream& stream);
// Pins `directory`. Idempotent. Fails with EISDIR if the name is anything but an equal image.
Result<void> import_image(FileSystem& file_system, InodeNumber directory,
                          const ArchiveEntry& entry);

}  // namespace poolfs
