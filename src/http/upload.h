#pragma once

#include <future>

#include "http/request.h"

namespace poolfs::http {

// Returns the directory of the first `depth` components of the path, which must be in a cache tree.
// Creates those that are missing, each with its parent's mode, since a client sends no umask.
Result<Attributes> make_directories(const Request& request, size_t depth);

// The body of a PUT. Before publish_object(), it changes no directory.
class Upload {
 public:
  explicit Upload(Request request) : request_(std::move(request)) {}

  Result<void> append_data(std::span<const std::byte> data);
  Result<void> publish_object();

 private:
  Result<void> start_write();
  Result<void> finish_write() { return write_.valid() ? write_.get() : Result<void>(); }

  Request request_;
  std::vector<std::byte> buffer_;        // At most kMaxAtomicWriteSize bytes, which follow `file_`.
  std::vector<std::byte> write_buffer_;  // Of `write_`.
  std::optional<File> file_;             // Unnamed. A body that fits into `buffer_` needs none.
  // Runs while the next buffer is received. Its destructor waits, so it is the last member.
  std::future<Result<void>> write_;
};

}  // namespace poolfs::http
