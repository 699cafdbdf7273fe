#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

// Distributes `directory` if mkdir would have done so, it still has `name`, and it has few entries.
Result<void> distribute_hot_directory(Volume& volume, const Caller& caller, InodeNumber directory,
                                      std::string_view name);

}  // namespace poolfs
