#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace poolfs {

struct Submount {
  uint64_t start_node_id =
      0;             // The root of a process in a chroot, or 0 for that of the file system.
  std::string path;  // From there to the mount point. Starts and ends with a slash.
};

// Returns the node of the directory that `link` in /proc leads to.
using ReadNodeId = std::optional<uint64_t> (*)(const std::string& link);

// Returns the mount points that lie on the file system with `device_number`. Covers the mount
// namespaces of the daemon and of the processes that it may trace. Empty after a timeout.
std::vector<Submount> list_submounts(dev_t device_number, ReadNodeId read_node_id);

}  // namespace poolfs
