// The active level of a pool (pool/level.h). host/pool_level.h changes it.
#pragma once

#include "format/layout.h"
#include "pool/level.h"

namespace poolfs {

// {signature: 32, proposed level: 16, active level: 16}. Without the signature, both levels are 0.
struct LevelWord {
  static constexpr uint64_t kSignature = 0x6c76'656c;
  // The whole value, until the first machine has formatted a partitioned pool through its servers.
  static constexpr uint64_t kUnformattedValue = 0x7461'6d72'6f66'6e75;

  uint16_t active_level = 0;
  uint16_t proposed_level = 0;  // Not 0 while an activation checks the hosts.

  static PoolOffset get_address(const Layout& layout) { return layout.get_global_word(9); }
  static LevelWord decode(uint64_t value) {
    if (value >> 32 != kSignature) return {};
    return {static_cast<uint16_t>(value), static_cast<uint16_t>(value >> 16)};
  }
  uint64_t encode() const {
    return kSignature << 32 | uint64_t{proposed_level} << 16 | active_level;
  }

  // Fails with EPROTONOSUPPORT if a program whose highest level is `highest_level` must not use the
  // pool at `location`.
  Result<void> check_support(const std::string& location, uint32_t highest_level) const {
    if (active_level <= highest_level) return {};
    return make_error(EPROTONOSUPPORT,
                      "{}: the pool's active level is {}, and this poolfs supports only levels up "
                      "to {}; upgrade poolfs",
                      location, active_level, highest_level);
  }
};

}  // namespace poolfs
