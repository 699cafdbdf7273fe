#pragma once

#include <zlib.h>

#include <span>
#include <vector>

#include "common/result.h"

namespace poolfs {

// Decompresses gzip and verifies its CRC, which libarchive 3.6 ignores. Returns other input
// unchanged. gzread() would accept a stream that lacks its trailer and ends with a full buffer.
class GzipReader {
 public:
  explicit GzipReader(int descriptor) : descriptor_(descriptor) {}
  GzipReader(const GzipReader&) = delete;
  GzipReader& operator=(const GzipReader&) = delete;
  ~GzipReader() { inflateEnd(&stream_); }

  // The result is valid until the next call. It is empty only at the end of the input.
  Result<std::span<const Bytef>> read_bytes();

 private:
  enum class State { kStart, kUncompressed, kInMember, kAfterMember };
  static constexpr size_t kBufferSize = size_t{256} << 10;

  // Reads at least `min_size` bytes, unless the input ends.
  Result<void> fill_input(size_t min_size);
  Result<std::span<const Bytef>> inflate_bytes();

  const int descriptor_;
  State state_ = State::kStart;
  z_stream stream_{};
  std::vector<Bytef> input_ = std::vector<Bytef>(kBufferSize);
  std::vector<Bytef> output_ = std::vector<Bytef>(kBufferSize);
};

}  // namespace poolfs
