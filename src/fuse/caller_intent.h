// Three pairs of system calls give the daemon identical requests. They need different answers only
// after another host has changed the file, and then the requesting thread's call tells them apart.
//
// Each function returns nothing for a worker of io_uring, a 32-bit program, and a thread that the
// daemon may not trace.
#pragma once

#include <cstdint>
#include <optional>

namespace poolfs::fuse {

// A WRITE has the flags of its descriptor, but not RWF_APPEND or RWF_NOAPPEND.
std::optional<bool> is_thread_appending(uint32_t thread_id, bool has_append_flag);
// After a failed asynchronous write, the kernel sends the SETATTR of ftruncate() to its cached
// size.
std::optional<bool> is_thread_truncating(uint32_t thread_id);
// A LOOKUP does not say which call it serves.
std::optional<bool> is_thread_renaming(uint32_t thread_id);

}  // namespace poolfs::fuse
