#pragma once

#include <future>

#include "frontend/http/bazel/digest_verifier.h"
#include "frontend/http/methods/request.h"

namespace poolfs::http {

// Returns the directory of the first `depth` components of the path, which must be in a cache tree.
// Creates those that are missing, each with its parent's mode, since a client sends no umask.
Result<Attributes> make_directories(const Request& request, size_t depth);

// The body of a PUT. Before publish_object(), it changes no directory.
class Upload {
 public:
  explicit Upload(Request request);
  Upload(const Upload&) = delete;
  Upload& operator=(const Upload&) = delete;
  ~Upload();

  // Fails with ENOSPC if an object of `size` bytes needs more than the pool had free when the
  // upload became large. Otherwise `prune` would make room for it until the cache is empty.
  // A tree with a budget makes room, and has its own limit for a file (EFBIG).
  Result<void> check_space(uint64_t size);
  Result<void> append_data(std::span<const std::byte> data);
  Result<void> publish_object();

 private:
  Result<void> start_write();
  Result<void> finish_write() { return write_.valid() ? write_.get() : Result<void>(); }

  Request request_;
  std::optional<DigestVerifier> verifier_;
  std::optional<uint64_t> max_size_;
  uint64_t written_size_ = 0;            // With `write_buffer_`.
  std::vector<std::byte> buffer_;        // At most kMaxWholeFileSize bytes, which follow `file_`.
  std::vector<std::byte> write_buffer_;  // Of `write_`.
  std::optional<File> file_;             // Unnamed. A body that fits into `buffer_` needs none.
  // Runs while the next buffer is received. Its destructor waits, so it is the last member.
  std::future<Result<void>> write_;
};

}  // namespace poolfs::http
