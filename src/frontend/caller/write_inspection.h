// Inspects the system call or the submission behind a request that writes or resizes a file.
//
// Reading a process's memory waits for its munmap(), which can wait for a WRITE. So the caller of a
// function on writes or submissions must first call prepare_wait().
#pragma once

#include <span>

#include "frontend/caller/syscall_inspection.h"

namespace poolfs {

// A WRITE has the flags of its descriptor, but not RWF_APPEND or RWF_NOAPPEND.
struct WriteCallFlags {
  std::optional<bool> is_append{};
  // Only if `is_append` is empty. A submission stays in an io_uring's memory until a later one
  // replaces it, so these show what the process has asked for recently.
  bool has_append_submission = false;
  bool has_no_append_submission = false;  // That covers the offset.
  // That of a submission with the request's file and bytes, if none of the other kind can be its
  // source.
  std::optional<bool> is_matching_submission_append{};
};

struct InspectedWrite {
  uint32_t thread_id = 0;
  uint32_t open_flags = 0;
  uint64_t offset = 0;
  uint32_t stat_inode_number = 0;
  // The kernel does not wait for an asynchronous write within its size, so the thread may be in a
  // later call.
  bool may_have_returned = false;
};

Result<WriteCallFlags> read_write_call_flags(
    const InspectedWrite& write, std::span<const std::byte> data,
    std::chrono::milliseconds timeout = kInspectionTimeout);
// True if the thread is in a call whose parts the kernel sends one after the other. Does not wait
// for the process's memory, unless `open_flags` has O_DIRECT.
bool is_thread_writing_synchronously(uint32_t thread_id, uint32_t open_flags,
                                     std::chrono::milliseconds timeout);
// True if the thread is blocked in a call that resizes no file, such as poll() or futex(). False if
// the daemon cannot tell.
bool is_thread_waiting_for_event(uint32_t thread_id, std::chrono::milliseconds timeout);
// True if the thread is blocked in fallocate() or ftruncate() of that file. False if the daemon
// cannot tell.
bool is_thread_blocked_in_resize(uint32_t thread_id, uint32_t stat_inode_number,
                                 std::chrono::milliseconds timeout);
// True if a recent io_uring submission truncates a file to `size`.
Result<bool> has_truncation_submission(uint32_t thread_id, uint64_t size);
// True in truncate() and ftruncate(). After a failed asynchronous write, the kernel sends the
// SETATTR of ftruncate() to its cached size. `has_write_failed` says that this thread has had such
// a write.
std::optional<bool> is_thread_truncating(uint32_t thread_id, bool has_write_failed);
// True if a recent io_uring submission uses the position of a descriptor of that file, and the
// position is `offset`.
Result<bool> has_position_submission(uint32_t thread_id, uint32_t stat_inode_number,
                                     uint64_t offset);

}  // namespace poolfs
