#pragma once

#include <array>
#include <map>

#include "poolfs/file_system.h"

namespace poolfs {

// One version of an object. A read fails with ESTALE once a mutable file has been written. Used by
// one thread at a time.
class ObjectReader {
 public:
  // See CacheStore::open_object().
  static Result<ObjectReader> open(FileSystem& file_system, const Caller& caller,
                                   std::string_view path, size_t prefix_size);
  static Result<ObjectReader> open(FileSystem& file_system, const Caller& caller,
                                   std::string_view path, std::span<std::byte> prefix_buffer);

  const Attributes& get_attributes() const { return content_.attributes; }
  uint64_t get_size() const { return content_.attributes.size; }
  // Objects with equal tags have equal content, on every host. Has only hexadecimal digits and "-".
  std::string format_version_tag() const;
  // Makes read_part() end at `end_offset`, which is at most get_size(). The caller combines the
  // bytes with others of the same tag, so a read fails after any change of the tag.
  void limit_to_range(uint64_t end_offset) { range_end_ = end_offset; }
  // Hashes a range of a mutable file in advance, so that only a change of its bytes fails a read.
  // read_part() must then start at `offset`, with buffers of the size of `buffer`. Discards the
  // prefix, and fails with ESTALE if the tag has changed by the end of the call.
  Result<void> hash_range(const Caller& caller, uint64_t offset, uint64_t end_offset,
                          std::span<std::byte> buffer);
  std::span<std::byte> get_prefix() const { return {prefix_, content_.read_size}; }
  // For a caller that will read everything after the prefix. Call it before any read_part().
  void start_read_ahead();
  // For an object that exceeds its prefix. read_part() then reads those bytes again.
  void discard_prefix() {
    prefix_buffer_.reset();
    content_.read_size = 0;
  }
  // Returns "" if the object has none, which takes no access to the pool for most objects. Fails
  // with ESTALE if a reader with a `prefix_size` of 0 finds that the object has been freed.
  Result<std::string> read_signature(const Caller& caller) const;
  // Returns a copy of the whole file. read_part() then gives the same bytes, or fails.
  Result<std::string> read_all(const Caller& caller);
  // For increasing offsets. Frees the prefix once `offset` is beyond it.
  Result<size_t> read_part(const Caller& caller, uint64_t offset, std::span<std::byte> output);

 private:
  struct PartDigest {
    uint64_t offset;
    size_t size;
    std::array<uint64_t, 2> hash;
  };

  Result<size_t> read_open_file(const Caller& caller, uint64_t offset, std::span<std::byte> output);
  Result<void> check_attributes(const Caller& caller);
  Result<void> check_digests(const Caller& caller);

  FileSystem* file_system_ = nullptr;
  FileContent content_;
  std::optional<uint64_t> range_end_;
  std::unique_ptr<std::byte[]> prefix_buffer_;  // Null if the buffer is the caller's.
  std::byte* prefix_ = nullptr;                 // The first `content_.read_size` bytes.
  std::optional<File> file_;                    // For the rest.
  std::vector<PartDigest> digests_;             // Of everything read from a mutable `file_`.
  std::map<uint64_t, std::array<uint64_t, 2>> range_hashes_;  // Of hash_range(), by offset.
  bool has_new_version_ = false;  // Since the first of `digests_` was computed or checked.
};

}  // namespace poolfs
