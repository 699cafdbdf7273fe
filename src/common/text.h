// Splits paths and parses fields. These functions neither allocate nor throw, so the preloaded
// library can call them in a signal handler.
#pragma once

#include <algorithm>
#include <charconv>
#include <string_view>

namespace poolfs {

// Removes the first field and its `separator` from `text`, and returns the field.
constexpr std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field(text.begin(), std::ranges::find(text, separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// Removes the first name and the slashes around it from `path`, and returns the name. So `path` is
// empty after its last name, and the result is empty only if `path` has no name.
constexpr std::string_view take_name(std::string_view& path) {
  const auto skip_slashes = [&path] {
    path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  };
  skip_slashes();
  const std::string_view name = take_field(path, '/');
  skip_slashes();
  return name;
}

// Returns -1 unless all of `text` is a number.
template <typename Number = long>
Number parse_integer(std::string_view text, int base = 10) {
  Number value = -1;
  return std::from_chars(text.begin(), text.end(), value, base).ptr == text.end() ? value : -1;
}

}  // namespace poolfs
