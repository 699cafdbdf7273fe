#pragma once

#include "frontend/http/methods/request.h"

namespace poolfs::http {

// True if FileSystem::read_file() or use_files() has found no regular file in a cache tree.
bool is_missing_object(const Error& error);

// One version of a regular file in a directory of a cache tree.
class ObjectReader {
 public:
  // Reads up to `prefix_size` bytes, and records the use. Gives ENOENT for any other inode. With a
  // `prefix_size` of 0, only get_size() may be called.
  static Result<ObjectReader> open(const Request& request, std::string_view path,
                                   size_t prefix_size = kMaxWholeFileSize);

  uint64_t get_size() const { return content_.attributes.size; }
  std::span<std::byte> get_prefix() const { return {prefix_.get(), content_.read_size}; }
  // Returns a copy of the whole file. read_part() then gives the same bytes, or fails.
  Result<std::string> read_all(const Request& request);
  // For increasing offsets. Frees the prefix once `offset` is beyond it.
  Result<size_t> read_part(const Request& request, uint64_t offset, std::span<std::byte> output);

 private:
  struct PartDigest {
    uint64_t offset;
    size_t size;
    std::array<uint64_t, 2> hash;
  };

  Result<size_t> read_open_file(const Request& request, uint64_t offset,
                                std::span<std::byte> output);
  Result<void> check_attributes(const Request& request);
  Result<void> check_digests(const Request& request);

  FileContent content_;
  std::unique_ptr<std::byte[]> prefix_;  // The first `content_.read_size` bytes.
  std::optional<File> file_;             // For the rest.
  std::vector<PartDigest> digests_;      // Of everything read from a mutable `file_`.
  bool has_new_version_ = false;         // Since the first of `digests_` was computed or checked.
};

}  // namespace poolfs::http
