#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "common/result.h"

namespace poolfs {

Result<std::filesystem::path> get_absolute_path(int descriptor);
// Returns the mount points below `root_fd`, relative to it. The daemon does not see them.
Result<std::set<std::string>> find_mount_points(int root_fd);

}  // namespace poolfs
