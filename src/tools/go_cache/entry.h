// Go's build cache maps the ID of an action to an output, whose ID is the SHA-256 of its content.
#pragma once

#include <sodium.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "poolfs/types.h"

namespace poolfs::go_cache {

using Digest = std::array<uint8_t, 32>;

// Is stored as it is, locally and at the start of each remote object.
struct Entry {
  static constexpr std::array<char, 8> kMagic = {'p', 'o', 'o', 'l', 'g', 'o', '1', '\n'};

  std::array<char, 8> magic = kMagic;
  Digest output_id{};
  uint64_t output_size = 0;
  Timestamp store_time = 0;

  bool operator==(const Entry&) const = default;
};
static_assert(sizeof(Entry) == 56);

inline std::string format_hex(std::span<const uint8_t> bytes) {
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

}  // namespace poolfs::go_cache
