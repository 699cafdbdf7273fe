// Some pairs of system calls give the daemon identical requests. They rarely need different
// answers, and then the requesting thread's state in /proc tells them apart. It never decides a
// permission.
//
// An optional result is empty for a worker of io_uring, a 32-bit program, and a thread that the
// daemon may not trace.
//
// Reading a process's memory waits for its munmap(), which can wait for a WRITE. So the caller of a
// function on writes or submissions must first call prepare_wait().
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string_view>

namespace poolfs::fuse {

// Whether the kernel sends the parts of an AIO or io_uring call on such a descriptor all at once.
bool has_asynchronous_requests(uint32_t open_flags);

// A WRITE has the flags of its descriptor, but not RWF_APPEND or RWF_NOAPPEND.
std::optional<bool> is_thread_appending(uint32_t thread_id, uint32_t open_flags);
// After a failed asynchronous write, the kernel sends the SETATTR of ftruncate() to its cached
// size.
std::optional<bool> is_thread_truncating(uint32_t thread_id);
// A LOOKUP does not say which call it serves.
std::optional<bool> is_thread_renaming(uint32_t thread_id);
std::optional<bool> is_thread_making_directory(uint32_t thread_id, std::string_view name);

// A submission stays in an io_uring's memory until a later one replaces it, so these show what the
// process has asked for recently.
std::set<int> find_position_descriptors(uint32_t thread_id);  // Used with the offset -1.
bool has_append_submission(uint32_t thread_id);
bool has_no_append_submission(uint32_t thread_id, uint64_t offset);  // That covers `offset`.
bool is_thread_in_io_uring(uint32_t thread_id);

}  // namespace poolfs::fuse
