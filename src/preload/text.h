// Parsing and formatting that is async-signal-safe.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

#include "preload/call.h"

namespace poolfs::preload {

// Removes the first field and its `separator` from `text`, and returns the field.
inline std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field(text.data(), std::min(text.find(separator), text.size()));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// Returns -1 unless all of `text` is a number.
template <typename Number = long>
Number parse_number(std::string_view text, int base = 10) {
  Number value = -1;
  return std::from_chars(text.begin(), text.end(), value, base).ptr == text.end() ? value : -1;
}

// Concatenates the arguments, of which the strings have at most 48 characters together.
inline std::array<char, 64> format_path(std::string_view prefix, int number,
                                        std::string_view suffix = {}) {
  std::array<char, 64> path{};
  char* end = std::ranges::copy(prefix, path.data()).out;
  std::ranges::copy(suffix, std::to_chars(end, end + 12, number).ptr);
  return path;
}

// Calls `visit_line` for each line of `fd`, truncated to 2 KiB. Returns false if a read fails.
// Calls from one site must not overlap: the buffers are static, since a signal stack can be small.
template <typename Visitor>
bool visit_lines(int fd, Visitor visit_line) {
  static constinit std::array<char, 2048> read_buffer{}, line_buffer{};
  size_t length = 0;
  long size = 0;
  while ((size = call_kernel(SYS_read, fd, read_buffer.data(), read_buffer.size())) > 0) {
    for (const char character : std::string_view(read_buffer.data(), size)) {
      if (character == '\n') {
        visit_line(std::string_view(line_buffer.data(), length));
        length = 0;
      } else if (length < line_buffer.size()) {
        line_buffer[length++] = character;
      }
    }
  }
  return size == 0;
}

}  // namespace poolfs::preload
