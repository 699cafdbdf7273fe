#include "tools/image/gzip_reader.h"

#include <unistd.h>

#include <utility>

namespace poolfs {

Result<void> GzipReader::fill_input(size_t min_size) {
  stream_.next_in = input_.data();
  for (stream_.avail_in = 0; stream_.avail_in < min_size;) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        read(descriptor_, &input_[stream_.avail_in], input_.size() - stream_.avail_in));
    if (size < 0) return make_system_error("cannot read it");
    if (size == 0) break;
    stream_.avail_in += static_cast<uInt>(size);
  }
  return {};
}

Result<std::span<const Bytef>> GzipReader::read_bytes() {
  if (state_ == State::kStart) {
    TRY(fill_input(2));
    const bool is_gzip = stream_.avail_in >= 2 && input_[0] == 0x1f && input_[1] == 0x8b;
    constexpr int kGzipWindowBits = MAX_WBITS + 16;
    if (is_gzip && inflateInit2(&stream_, kGzipWindowBits) != Z_OK) return make_error(ENOMEM);
    state_ = is_gzip ? State::kInMember : State::kUncompressed;
  }
  if (state_ != State::kUncompressed) return inflate_bytes();
  if (stream_.avail_in == 0) TRY(fill_input(1));
  return std::span(input_).first(std::exchange(stream_.avail_in, 0));
}

Result<std::span<const Bytef>> GzipReader::inflate_bytes() {
  stream_.next_out = output_.data();
  stream_.avail_out = kBufferSize;
  while (stream_.avail_out == kBufferSize) {
    if (stream_.avail_in == 0) TRY(fill_input(1));
    if (state_ == State::kAfterMember) {
      if (stream_.avail_in == 0) break;
      // Some archivers pad the compressed stream with zeros.
      if (*stream_.next_in == 0) {
        ++stream_.next_in;
        --stream_.avail_in;
        continue;
      }
      inflateReset(&stream_);
    }
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END)
      return make_error(EBADMSG, "gzip: {}",
                        stream_.msg != nullptr ? stream_.msg : "unexpected end");
    state_ = status == Z_STREAM_END ? State::kAfterMember : State::kInMember;
  }
  return std::span(output_).first(kBufferSize - stream_.avail_out);
}

}  // namespace poolfs
