#pragma once

#include "poolfs/types.h"

namespace poolfs::fuse {

// Returns the sysctl fs.protected_<name>, or its strictest level if it cannot be read.
int read_protection_level(const char* name);
// For Caller::get_protection_level.
int get_protection_level(Protection protection);

}  // namespace poolfs::fuse
