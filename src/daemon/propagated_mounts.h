// The copies of a mount that its unmount would remove too, such as those in the mount namespaces of
// systemd's services. They make umount2() fail with EBUSY, but MNT_EXPIRE ignores them.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace poolfs {

// Returns the ID that mountinfo has for the mount of `path`, without a request to any daemon.
Result<long> read_mount_id(const std::filesystem::path& path);

// True if a process has its root, its working directory, its program or a descriptor on a copy of
// the mount `mount_id`. It sees only the processes in /proc, and not all at one instant.
bool is_propagated_mount_in_use(long mount_id);

// Binds each copy over itself that has more of ro, noexec and nosymfollow than the mount
// `mount_id`. That bind mount outlasts the unmount, and covers the unrestricted copy of a
// successor.
Result<void> preserve_restricted_copies(long mount_id);

}  // namespace poolfs
