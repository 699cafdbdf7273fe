#pragma once

#include "image/image_stream.h"

namespace poolfs {

// Reads a tar stream, which may be compressed with gzip, bzip2, xz, zstd or lz4, up to the end of
// `descriptor`. A truncated stream is an error, also if it ends between two entries. After an error
// `sink` has received no header.
Result<ImageHeader> stream_tar_image(int descriptor, const ImageSink& sink);

}  // namespace poolfs
