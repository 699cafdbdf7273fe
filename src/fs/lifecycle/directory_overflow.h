// Lets a local directory outgrow its partition. It becomes distributed, but its names stay where
// they are, so one commit suffices for any size. A lookup then tries the home partition first.
#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

// Changes nothing if `directory` is small or distributed, or if the pool's active level is 0.
Result<void> overflow_directory(Volume& volume, const std::stop_token& stop_token,
                                InodeNumber directory);

}  // namespace poolfs
