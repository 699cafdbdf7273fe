#pragma once

#include <deque>
#include <future>

#include "frontend/cache/buffer_budget.h"
#include "frontend/cache/cache_request.h"
#include "frontend/cache/digest_verifier.h"

namespace poolfs {

// An Upload that takes data in pieces of any size, and stores each part while the next arrives. It
// verifies the digest of a Bazel blob, and holds slots of the queue only while it uses the pool.
// See journal/cache/pipelined-uploads.md.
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
  using WriteResult = std::shared_future<Result<void>>;
  struct Write {
    BufferBudget::Buffer buffer;
    WriteResult result;  // Is ready only after those of all earlier writes.
  };

  std::span<const std::byte> get_buffered_data() const {
    return buffer_.get_bytes().first(buffered_size_);
  }
  Result<void> start_write();
  Result<void> write_part(uint64_t offset, std::span<const std::byte> data,
                          const WriteResult& predecessor, bool is_pipelined);
  // Waits until at most `remaining_count` writes are in progress.
  Result<void> finish_writes(size_t remaining_count = 0);

  CacheRequest request_;
  std::optional<DigestVerifier> verifier_;
  std::optional<Upload> upload_;  // Empty only in the destructor.
  const std::optional<uint64_t> declared_size_;
  uint64_t received_size_ = 0;
  BufferBudget::Buffer buffer_;  // At most kMaxWholeFileSize bytes.
  size_t buffered_size_ = 0;
  std::deque<Write> writes_;  // In the order of their parts.
};

}  // namespace poolfs
