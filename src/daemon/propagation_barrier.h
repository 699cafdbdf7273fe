// Keeps a replacement out of all other mount namespaces, whose copies of the mount may have
// restrictions that a copy of the new mount would lack.
//
// A mount or an unmount propagates only if its parent is shared. The barrier is an empty, private
// tmpfs beneath the old mount, and thus the parent. Other namespaces receive only that tmpfs.
#pragma once

#include <filesystem>
#include <functional>

#include "common/result.h"

namespace poolfs {

// Calls `replace_mount` with a barrier beneath the mount `mount_id`, if that has a shared parent.
Result<void> run_without_propagation(const std::filesystem::path& mount_point, long mount_id,
                                     const std::function<Result<void>()>& replace_mount);

}  // namespace poolfs
