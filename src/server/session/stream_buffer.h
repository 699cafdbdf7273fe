#pragma once

#include "pool/protocol/wire_format.h"

namespace poolfs {

// The received and unconsumed bytes of a stream whose frames do not wait for replies.
class StreamBuffer {
 public:
  // Returns the memory to receive into. Never empty.
  std::span<std::byte> get_free_space() {
    constexpr size_t kMaxReceiveSize = size_t{256} << 10;
    const size_t size = unconsumed_.size();
    if (size != 0 && unconsumed_.data() != buffer_.data()) {
      std::memmove(buffer_.data(), unconsumed_.data(), size);
    }
    if (was_filled_ && buffer_.size() - size < kMaxReceiveSize) buffer_.resize(2 * buffer_.size());
    unconsumed_ = std::span(buffer_).first(size);
    return std::span(buffer_).subspan(size);
  }

  // Accounts for `size` bytes stored there. The caller removes from the result what it consumes.
  std::span<const std::byte>& add_received_bytes(size_t size) {
    unconsumed_ = std::span(buffer_).first(unconsumed_.size() + size);
    was_filled_ = unconsumed_.size() == buffer_.size();
    return unconsumed_;
  }

 private:
  ByteBuffer buffer_ = ByteBuffer(256);
  std::span<const std::byte> unconsumed_;
  bool was_filled_ = false;
};

}  // namespace poolfs
