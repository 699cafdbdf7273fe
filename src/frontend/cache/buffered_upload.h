#pragma once

#include <future>

#include "frontend/cache/buffer_budget.h"
#include "frontend/cache/cache_request.h"
#include "frontend/cache/digest_verifier.h"

namespace poolfs {

// An Upload that takes data in pieces of any size, and stores each part while the next arrives. It
// verifies the digest of a Bazel blob, and holds a slot of the queue only while it uses the pool.
class BufferedUpload {
 public:
  // See UploadOptions for `size` and `signature`.
  BufferedUpload(CacheRequest request, std::optional<uint64_t> size, std::string signature);
  BufferedUpload(const BufferedUpload&) = delete;
  BufferedUpload& operator=(const BufferedUpload&) = delete;
  ~BufferedUpload();

  // See Upload for these two.
  Result<void> check_condition();
  Result<void> check_space(uint64_t size);

  // Returns where the next bytes save a copy if append_data() gets them there. It may be empty.
  std::span<std::byte> get_append_buffer();
  Result<void> append_data(std::span<const std::byte> data);
  Result<void> commit_object();

 private:
  std::span<const std::byte> get_buffered_data() const {
    return buffer_.get_bytes().first(buffered_size_);
  }
  Result<void> start_write();
  Result<void> finish_write() { return write_.valid() ? write_.get() : Result<void>(); }

  CacheRequest request_;
  std::optional<DigestVerifier> verifier_;
  std::optional<Upload> upload_;  // Empty only in the destructor.
  const std::optional<uint64_t> declared_size_;
  uint64_t received_size_ = 0;
  BufferBudget::Buffer buffer_;  // At most kMaxWholeFileSize bytes.
  size_t buffered_size_ = 0;
  BufferBudget::Buffer write_buffer_;  // Of `write_`.
  // Runs while the next buffer is received. Its destructor waits, so it is the last member.
  std::future<Result<void>> write_;
};

}  // namespace poolfs
