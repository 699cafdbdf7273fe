#pragma once

#include "frontend/cache/buffered_upload.h"
#include "frontend/grpc/protocol/compression.h"

namespace poolfs::rpc {

// An upload whose content must have the size, and the hash in the request's path. It fails with
// EFBIG only if a retry cannot succeed.
class BlobUpload {
 public:
  BlobUpload(CacheRequest request, uint64_t size, bool is_compressed);

  Result<void> append_data(std::string_view data);
  Result<void> commit_object();

 private:
  Result<void> append_content(std::span<const std::byte> content);
  Result<void> convert_size_error(Result<void> result) const;

  const CacheRequest request_;
  BufferedUpload upload_;
  const uint64_t size_;
  uint64_t content_size_ = 0;
  std::optional<Decompressor> decompressor_;
};

}  // namespace poolfs::rpc
