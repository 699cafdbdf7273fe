#include "frontend/fuse/requests/protections.h"

#include <fmt/core.h>

#include <fstream>

namespace poolfs::fuse {

int read_protection_level(const char* name) {
  constexpr int kStrictestLevel = 2;
  int level = 0;
  std::ifstream file(fmt::format("/proc/sys/fs/protected_{}", name));
  return file >> level ? level : kStrictestLevel;
}

int get_protection_level(Protection protection) {
  return read_protection_level(protection == Protection::kHardLinks ? "hardlinks" : "regular");
}

}  // namespace poolfs::fuse
