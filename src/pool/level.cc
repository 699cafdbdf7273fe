#include "pool/level.h"

#include <algorithm>
#include <cstdlib>

namespace poolfs {

uint32_t get_highest_level() {
  static const uint32_t kLevel = [] {
    const char* text = secure_getenv("POOLFS_TEST_HIGHEST_LEVEL");
    return std::clamp<uint64_t>(text != nullptr ? std::strtoul(text, nullptr, 10) : 0,
                                kHighestLevel, kMaxLevel);
  }();
  return kLevel;
}

}  // namespace poolfs
