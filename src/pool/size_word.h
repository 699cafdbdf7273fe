// The *size word* of a partition's member has the size of its file after `poolfs grow`, and is 0
// before. Only the primary stores it. See journal/servers/growing-a-pool.md.
#pragma once

#include <optional>

#include "pool/pool.h"

namespace poolfs {

inline constexpr uint32_t kGrowthLevel = 1;

// The value is {check code: 24, file_size / 16: 40}. `file_size` is a multiple of 16.
constexpr Word encode_size_word(uint64_t file_size) {
  const uint64_t word_count = file_size / sizeof(Word);
  return {.value = word_count | (word_count * 0x9e37'79b9'7f4a'7c15 >> 40 << 40)};
}

// Returns nothing if `word` is damaged.
constexpr std::optional<uint64_t> decode_size_word(const Word& word) {
  const uint64_t file_size = word.value % (uint64_t{1} << 40) * sizeof(Word);
  return encode_size_word(file_size).value == word.value ? std::optional(file_size) : std::nullopt;
}

}  // namespace poolfs
