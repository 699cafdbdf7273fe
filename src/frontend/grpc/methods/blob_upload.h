#pragma once

#include "frontend/cache/buffered_upload.h"
#include "frontend/grpc/protocol/compression.h"

namespace poolfs::rpc {

// An upload whose content must have the size, and the hash in the request's path.
class BlobUpload {
 public:
  BlobUpload(CacheRequest request, uint64_t size, bool is_compressed)
      : upload_(std::move(request), size, {}), size_(size) {
    if (is_compressed) decompressor_.emplace(size);
  }

  Result<void> append_data(std::string_view data) {
    const auto append_content = [this](std::span<const std::byte> content) -> Result<void> {
      if (content.size() > size_ - content_size_)
        return make_error(EINVAL, "the data exceeds the digest's size, {}", size_);
      content_size_ += content.size();
      return upload_.append_data(content);
    };
    TRY(upload_.check_space(size_));
    return decompressor_ ? decompressor_->decompress_part(data, append_content)
                         : append_content(std::as_bytes(std::span(data)));
  }

  Result<void> commit_object() {
    if (decompressor_) TRY(decompressor_->check_end());
    if (content_size_ == size_) return upload_.commit_object();
    return make_error(EINVAL, "the data has {} bytes, and the digest's size is {}", content_size_,
                      size_);
  }

 private:
  BufferedUpload upload_;
  const uint64_t size_;
  uint64_t content_size_ = 0;
  std::optional<Decompressor> decompressor_;
};

}  // namespace poolfs::rpc
