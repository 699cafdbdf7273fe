#pragma once

#include <unistd.h>

#include <filesystem>

#include "common/result.h"

namespace poolfs {

// Finds a shared library of this program. A build directory and a bundle have it in lib/. The build
// system defines the last directory: that of an installation, relative to the program.
inline Result<std::string> find_module_path(std::string_view name) {
  const auto directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  std::string path;
  for (const char* subdirectory : {"lib", POOLFS_INSTALLED_MODULE_DIRECTORY}) {
    path = (directory / subdirectory / name).lexically_normal();
    if (access(path.c_str(), R_OK) == 0) return path;
  }
  return make_system_error(path);
}

}  // namespace poolfs
