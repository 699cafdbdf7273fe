#pragma once

#include "common/result.h"

namespace poolfs {

// Occupies each of the descriptors 0 to 2 that is closed. Otherwise the next descriptor of a pool
// or a socket would get that number, and would receive the program's output.
//
// Standard input and output keep failing with EBADF, and messages to standard error are discarded.
// All three are closed again by exec().
Result<void> reserve_standard_streams();

}  // namespace poolfs
