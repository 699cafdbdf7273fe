// Sizes, counts and durations as people type and read them.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace poolfs {

// False for a bare number.
bool has_unit(std::string_view text);

// Accepts "4096", "8G", "8g", "8 GiB" and "1.5GB". Every unit is a power of 1024.
Result<uint64_t> parse_size(std::string_view text);

// Accepts "0%" to "100%", also with decimals, and returns a value from 0 to 1.
Result<double> parse_percentage(std::string_view text);

// Accepts "48", "048", "10k" and "1.5M". Every unit is a power of 1000.
Result<uint64_t> parse_count(std::string_view text);

// Accepts "250ms", "1.5s", "10m", "2h", "7d" and "1w". A number without a unit is seconds.
Result<std::chrono::milliseconds> parse_duration(std::string_view text);

// Returns "512 B" or "1.5 GiB".
std::string format_size(uint64_t byte_count);

}  // namespace poolfs
