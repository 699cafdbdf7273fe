#pragma once

#include <fstream>
#include <string>

#include "common/result.h"

namespace poolfs {

// The kernel draws this text at random for each boot.
inline Result<std::string> read_boot_id() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string boot_id;
  if (!std::getline(std::ifstream(kPath), boot_id)) return make_system_error(kPath);
  return boot_id;
}

}  // namespace poolfs
