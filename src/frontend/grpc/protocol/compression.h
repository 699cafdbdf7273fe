// zstd streams of a known uncompressed size.
#pragma once

#include <zstd.h>

#include <memory>
#include <span>
#include <vector>

#include "common/function_ref.h"
#include "common/result.h"

namespace poolfs::rpc {

// Writes one frame. Used by one thread at a time.
class Compressor {
 public:
  explicit Compressor(uint64_t size);

  // Returns the next bytes of the frame. It ends with the part that completes the size.
  Result<std::string> compress_part(std::span<const std::byte> data);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  uint64_t remaining_size_;
};

// Reads any number of frames, in parts of any size. Its memory is bounded, whatever the input.
// Fails with EINVAL for invalid input, and before the output would exceed the size.
class Decompressor {
 public:
  using OutputHandler = FunctionRef<Result<void>(std::span<const std::byte>)>;
  // RFC 8878 asks decoders to support 8 MiB, which suffices up to level 19.
  static constexpr int kMaxWindowLog = 23;

  explicit Decompressor(uint64_t size);

  Result<void> decompress_part(std::string_view data, OutputHandler handle_output);
  // Fails unless the input has ended with a frame, and has given the whole size.
  Result<void> check_end() const;

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  const uint64_t size_;
  uint64_t output_size_ = 0;
  bool is_inside_frame_ = false;
  std::vector<std::byte> buffer_;
};

}  // namespace poolfs::rpc
