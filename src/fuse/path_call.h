// The system call with a path that a requesting thread is in. The kernel sends a request for each
// name, and none says which others will follow.
#pragma once

#include <string>
#include <vector>

#include "fuse/transport/thread_status.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

struct PathCall {
  SystemCall system_call;
  // One, or two that start at the same directory. They are not trusted: another thread may have
  // changed them since the kernel made its copy.
  std::vector<std::string> paths{};
  PathPurpose purpose = PathPurpose::kLookUp;
  int flags = 0;  // As in PathQuery.
  bool may_create = false;

  bool operator==(const PathCall&) const = default;
};

// Returns nothing for any other call, and where read_system_call() returns nothing.
std::optional<PathCall> read_path_call(const SystemCallFile& file);

// Returns the names in `path`, without ".".
std::vector<std::string_view> split_path(std::string_view path);

}  // namespace poolfs::fuse
