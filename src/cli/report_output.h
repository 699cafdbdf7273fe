// Prints text that comes from a pool, and so may hold any bytes.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace poolfs {

// Prints one line. A byte that is not UTF-8 becomes U+FFFD.
void print_json_line(const nlohmann::ordered_json& value);

// Writes control characters and bytes that are not UTF-8 as \xNN, so that the text cannot add a
// line or drive a terminal.
std::string escape_control_characters(std::string_view text);

}  // namespace poolfs
