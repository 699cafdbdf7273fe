#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace poolfs {

// Returns the mount points that lie on the file system with `device_number`, as paths from its root
// that end with a slash. Covers the mount namespaces of the daemon and of the processes that it may
// trace. Empty after a timeout.
std::vector<std::string> list_submount_paths(dev_t device_number);

}  // namespace poolfs
