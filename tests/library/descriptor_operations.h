// The operations that exist only as system calls: mappings, asynchronous I/O, copies and locks.
#pragma once

#include "library/operation.h"
#include "library/system_call_host.h"

namespace poolfs::test {

using SystemCallFiles = std::map<size_t, SystemCallFile>;  // By handle index.

// Requires the handles that `operation` names. Returns what it read, if anything.
Result<std::string> run_on_descriptor(const Caller& caller, const Operation& operation,
                                      SystemCallFiles& files);

}  // namespace poolfs::test
