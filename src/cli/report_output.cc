#include "cli/report_output.h"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace poolfs {

void print_json_line(const nlohmann::ordered_json& value) {
  fmt::print("{}\n", value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char* position = text.begin(); position != text.end();) {
    const char* const start = position;
    const auto code_point = boost::locale::utf::utf_traits<char>::decode(position, text.end());
    const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
    if (boost::locale::utf::is_valid_codepoint(code_point) && !is_control) {
      escaped.append(start, position);
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(*start));
      position = start + 1;
    }
  }
  return escaped;
}

}  // namespace poolfs
