#include "frontend/http/methods/byte_range.h"

#include <charconv>

#include "frontend/http/methods/headers.h"

namespace poolfs::http {
namespace {

// A number beyond 64 bits is valid, and exceeds every size.
std::optional<uint64_t> parse_position(std::string_view text) {
  uint64_t position = UINT64_MAX;
  if (text.empty() || std::from_chars(text.begin(), text.end(), position).ptr != text.end())
    return std::nullopt;
  return position;
}

}  // namespace

Result<std::optional<ByteRange>> parse_byte_range(std::string_view value, uint64_t size) {
  if (!consume_prefix_ignoring_case(value, "bytes=")) return std::nullopt;
  const size_t separator = value.find('-');
  if (separator == std::string_view::npos) return std::nullopt;
  const std::string_view last_text = value.substr(separator + 1);
  const std::optional<uint64_t> first = parse_position(value.substr(0, separator));
  const std::optional<uint64_t> last = last_text.empty() ? UINT64_MAX : parse_position(last_text);
  ByteRange range{.end_offset = size};
  if (separator == 0 && !last_text.empty() && last) {
    // Content-Range cannot describe a suffix of an empty object.
    if (size == 0 && *last > 0) return std::nullopt;
    range.offset = size - std::min(size, *last);
  } else if (first && last && *first <= *last) {
    range = {*first, *last < size ? *last + 1 : size};
  } else {
    return std::nullopt;
  }
  if (range.offset < size) return range;
  return make_error(ERANGE, "the range selects none of the object's {} bytes", size);
}

}  // namespace poolfs::http
