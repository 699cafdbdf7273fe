#pragma once

#include <optional>
#include <string_view>

#include "common/result.h"

namespace poolfs::http {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
};

// Returns the part of an object of `size` bytes that the `value` of a Range header selects (RFC
// 9110, section 14). Returns nothing for an invalid value, another unit or several ranges, which a
// server may ignore. Fails with ERANGE if the range selects no byte.
Result<std::optional<ByteRange>> parse_byte_range(std::string_view value, uint64_t size);

}  // namespace poolfs::http
