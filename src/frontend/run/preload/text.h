// Parsing and formatting that is async-signal-safe.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

#include "common/text.h"

namespace poolfs::preload {

inline std::array<char, 40> format_descriptor_path(int fd) {
  constexpr std::string_view kPrefix = "/proc/thread-self/fd/";
  std::array<char, 40> path{};
  std::to_chars(std::ranges::copy(kPrefix, path.data()).out, &path.back(), fd);
  return path;
}

// Calls `visit_line` for each line of `fd`, truncated to 2 KiB. Returns false if a read fails.
// The library needs a Scope for this. The buffers are static, since a signal stack can be small.
template <typename Visitor>
bool visit_lines(int fd, Visitor visit_line) {
  static constinit std::array<char, 2048> read_buffer{}, line_buffer{};
  size_t length = 0;
  long size = 0;
  while ((size = read(fd, read_buffer.data(), read_buffer.size())) > 0) {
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
