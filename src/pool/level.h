// Every change of the format or the protocol takes the next *level*. A program works at each level
// up to its highest, so two releases can share a pool. See docs/operations/upgrades.md.
#pragma once

#include <cstdint>

namespace poolfs {

inline constexpr uint32_t kHighestLevel = 2;
// The most that a host record can name.
inline constexpr uint32_t kMaxLevel = UINT8_MAX;

// Returns kHighestLevel. Tests raise it with the environment variable POOLFS_TEST_HIGHEST_LEVEL,
// which makes this program claim a later level that changes nothing else.
uint32_t get_highest_level();

}  // namespace poolfs
