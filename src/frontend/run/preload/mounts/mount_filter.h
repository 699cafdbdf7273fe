// A Bloom filter of the poolfs mount points, so that a call on another file system needs no scope.
// It is a hint: an error in either direction only costs time.
#pragma once

#include <string_view>

namespace poolfs::preload {

// `poolfs run` sets this variable to the mount points, as in mountinfo and separated by spaces.
inline constexpr const char* kMountsVariable = "POOLFS_RUN_MOUNTS";

void add_mount_point(std::string_view escaped_mount_point);
// `path` is absolute. After many misses, this looks for new mounts.
bool may_be_below_mount(std::string_view path);

}  // namespace poolfs::preload
