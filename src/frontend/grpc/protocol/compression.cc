#include "frontend/grpc/protocol/compression.h"

namespace poolfs::rpc {
namespace {

// Blobs are stored uncompressed, so each download pays for this level.
constexpr int kCompressionLevel = 1;

}  // namespace

Compressor::Compressor(uint64_t size) : remaining_size_(size) {
  if (!context_) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setPledgedSrcSize(context_.get(), size);
}

Result<std::string> Compressor::compress_part(std::span<const std::byte> data) {
  remaining_size_ -= data.size();
  std::string text;
  ZSTD_inBuffer input{data.data(), data.size(), 0};
  ZSTD_outBuffer output{};
  for (size_t pending_size = ZSTD_compressBound(data.size()); pending_size > 0;) {
    text.resize(output.pos + pending_size);
    output = {text.data(), text.size(), output.pos};
    pending_size = ZSTD_compressStream2(context_.get(), &output, &input,
                                        remaining_size_ == 0 ? ZSTD_e_end : ZSTD_e_flush);
    if (ZSTD_isError(pending_size) != 0)
      return make_error(EIO, "cannot compress: {}", ZSTD_getErrorName(pending_size));
  }
  text.resize(output.pos);
  return text;
}

// The extra byte of the buffer detects excess output.
Decompressor::Decompressor(uint64_t size)
    : size_(size), buffer_(std::min<uint64_t>(size + 1, ZSTD_BLOCKSIZE_MAX)) {
  if (!context_) throw std::bad_alloc();
  ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kMaxWindowLog);
}

Result<void> Decompressor::decompress_part(std::string_view data, OutputHandler handle_output) {
  ZSTD_inBuffer input{data.data(), data.size(), 0};
  for (bool has_pending_output = false; input.pos < input.size || has_pending_output;) {
    ZSTD_outBuffer output{buffer_.data(), buffer_.size(), 0};
    const size_t result = ZSTD_decompressStream(context_.get(), &output, &input);
    if (ZSTD_isError(result) != 0)
      return make_error(EINVAL, "cannot decompress the data: {}", ZSTD_getErrorName(result));
    if (output.pos > size_ - output_size_)
      return make_error(EINVAL, "the decompressed data exceeds the digest's size, {}", size_);
    output_size_ += output.pos;
    TRY(handle_output(std::span(buffer_).first(output.pos)));
    is_inside_frame_ = result != 0;
    has_pending_output = is_inside_frame_ && output.pos == output.size;
  }
  return {};
}

Result<void> Decompressor::check_end() const {
  if (is_inside_frame_) return make_error(EINVAL, "the data ends inside a zstd frame");
  if (output_size_ == size_) return {};
  return make_error(EINVAL, "the decompressed data has {} bytes, and the digest's size is {}",
                    output_size_, size_);
}

}  // namespace poolfs::rpc
