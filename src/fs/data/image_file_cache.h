#pragma once

#include "format/image_record.h"
#include "fs/runtime/context.h"
#include "image/chunk_cache.h"

namespace poolfs {

// The bytes of the files of all attached images. An index is never reused, so the chunks of a
// removed image need no invalidation. Thread-safe.
class ImageFileCache {
 public:
  // Metadata has half of `capacity` to itself, so that reading a large file evicts no directory.
  explicit ImageFileCache(size_t capacity)
      : metadata_cache_(kRegion, capacity / 2), data_cache_(kRegion, capacity / 2) {}

  // Fails with ESTALE if it needs the file, and that has been freed. Bytes beyond the file's size
  // read as zeros.
  Result<void> read_bytes(Context& context, const ImageRecord& image, uint64_t offset,
                          std::span<std::byte> output);

 private:
  static constexpr Region kRegion{PoolOffset{0}, kMaxFileSize};

  ChunkCache metadata_cache_;
  ChunkCache data_cache_;
};

}  // namespace poolfs
