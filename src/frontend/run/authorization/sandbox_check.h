#pragma once

#include <sys/types.h>

#include <cstdint>

namespace poolfs::run {

// A session covers the whole pool. That is too much for a thread that has no_new_privs, as for a
// seccomp filter, or from which another mount hides a part of the file system on `device`. Also
// returns true if /proc does not tell. The thread waits for a FUSE reply.
bool is_thread_sandboxed(uint32_t thread_id, dev_t device);

}  // namespace poolfs::run
