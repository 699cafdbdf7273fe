#pragma once

#include <set>
#include <string>

#include "common/result.h"

namespace poolfs {

// Returns the mount points below `root_fd`, relative to it. The daemon does not see them.
Result<std::set<std::string>> find_mount_points(int root_fd);

}  // namespace poolfs
