#pragma once

#include <functional>

#include "image/image_plan.h"
#include "pool/pool.h"

namespace poolfs {

struct ImageWriteOptions {
  size_t thread_count = 1;  // 1 starts no thread, and makes the order of pool accesses fixed.
  // Receives the number of bytes written since its last call. Called from any thread.
  std::function<void(uint64_t byte_count)> report_progress{};
};

// Stores `bytes`, which may have any size, at `offset` of an image.
using ImageSink = std::function<Result<void>(uint64_t offset, std::span<const std::byte> bytes)>;

// Writes the inode table, the directories, and last the header.
Result<void> write_image_metadata(const ImagePlan& plan, const ImageSink& sink);

// Writes plan.get_size() bytes to the start of `region`.
Result<void> write_image(const ImagePlan& plan, Pool& pool, Region region,
                         const ImageWriteOptions& options = {});

}  // namespace poolfs
