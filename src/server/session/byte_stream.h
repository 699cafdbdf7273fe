#pragma once

#include <cstddef>
#include <span>

#include "common/result.h"

namespace poolfs {

// A non-blocking socket. Each call returns the number of bytes that it copied, which may be 0.
class ByteStream {
 public:
  virtual ~ByteStream() = default;
  // `output` must not be empty.
  virtual Result<size_t> receive_bytes(std::span<std::byte> output) = 0;
  // With `has_more`, the last bytes may wait for the next call, in order to share its packet.
  virtual Result<size_t> send_bytes(std::span<const std::byte> bytes, bool has_more) = 0;
};

}  // namespace poolfs
