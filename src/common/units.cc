#include "common/units.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <limits>
#include <map>

namespace poolfs {
namespace {

using UnitFactors = std::map<std::string, uint64_t>;

// long double has a 64-bit significand, so every integer in range is exact.
Result<uint64_t> parse_quantity(std::string_view text, const UnitFactors& factors,
                                std::string_view expected_form) {
  const char* end = text.data() + text.size();
  long double number = 0;
  const auto parsed = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  std::string unit(parsed.ptr, end);
  unit.erase(0, unit.find_first_not_of(' '));
  std::ranges::transform(unit, unit.begin(), [](unsigned char c) { return std::tolower(c); });
  const auto factor = factors.find(unit);
  if (parsed.ec != std::errc() || !(number >= 0) || factor == factors.end()) {
    return make_error(EINVAL, "'{}' is not {}", text, expected_form);
  }
  const long double quantity = std::round(number * static_cast<long double>(factor->second));
  if (quantity > std::numeric_limits<int64_t>::max()) {
    return make_error(ERANGE, "'{}' is too large", text);
  }
  return static_cast<uint64_t>(quantity);
}

}  // namespace

bool has_unit(std::string_view text) {
  return text.find_first_not_of("0123456789. ") != std::string_view::npos;
}

Result<uint64_t> parse_size(std::string_view text) {
  UnitFactors factors = {{"", 1}, {"b", 1}};
  uint64_t factor = 1;
  for (const std::string prefix : {"k", "m", "g", "t", "p"}) {
    factor *= 1024;
    for (const char* suffix : {"", "b", "i", "ib"}) factors[prefix + suffix] = factor;
  }
  return parse_quantity(text, factors, "a size, such as 4096, 512M or 1.5GiB");
}

Result<double> parse_percentage(std::string_view text) {
  double percent = -1;
  const char* const end = text.data() + text.size();
  const std::string_view suffix(std::from_chars(text.data(), end, percent).ptr, end);
  if ((suffix == "%" || suffix == " %") && percent >= 0 && percent <= 100) return percent / 100;
  return make_error(EINVAL, "{} is not a percentage from 0 to 100", text);
}

Result<uint64_t> parse_count(std::string_view text) {
  const bool is_fraction = text.find('.') != std::string_view::npos && !has_unit(text);
  if (is_fraction) return make_error(EINVAL, "'{}' is not an integer", text);
  return parse_quantity(text, {{"", 1}, {"k", 1'000}, {"m", 1'000'000}},
                        "a number, such as 48, 10k or 1.5M");
}

Result<std::chrono::milliseconds> parse_duration(std::string_view text) {
  if (text.ends_with('M')) {
    return make_error(EINVAL, "'{}' could mean minutes or months; use the unit min or d", text);
  }
  const UnitFactors factors = {{"ms", 1},        {"", 1000},        {"s", 1000},
                               {"sec", 1000},    {"m", 60'000},     {"min", 60'000},
                               {"h", 3'600'000}, {"d", 86'400'000}, {"w", 604'800'000}};
  const std::chrono::milliseconds duration(
      TRY(parse_quantity(text, factors, "a duration, such as 250ms, 30s, 10m, 2h or 7d")));
  // Callers add the result to a time in nanoseconds, which must not overflow.
  if (duration > std::chrono::years(100)) return make_error(ERANGE, "'{}' exceeds 100 years", text);
  return duration;
}

std::string format_size(uint64_t byte_count) {
  if (byte_count < 1024) return fmt::format("{} B", byte_count);
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  size_t unit_index = 0;
  double value = static_cast<double>(byte_count) / 1024;
  for (; value >= 1024; value /= 1024) ++unit_index;
  return fmt::format("{:.1f} {}", value, kUnits.at(unit_index));
}

}  // namespace poolfs
