// The copies of a mount that its unmount would remove too, such as those in the mount namespaces of
// systemd's services. They make umount2() fail with EBUSY, but MNT_EXPIRE ignores them.
#pragma once

#include "common/result.h"

namespace poolfs {

// Lets each copy outlast the unmount that has more of ro, noexec and nosymfollow than the mount
// `mount_id`, so that it covers the unrestricted copy of a successor. With `should_check_users`,
// returns false if a program uses a copy that the unmount would remove.
Result<bool> preserve_restricted_copies(long mount_id, bool should_check_users);

}  // namespace poolfs
