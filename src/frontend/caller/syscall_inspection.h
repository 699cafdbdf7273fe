// Some pairs of system calls give the daemon identical requests. They rarely need different
// answers, and then the requesting thread's state in /proc tells them apart. It never decides a
// permission.
//
// An optional result is empty for a worker of io_uring, a 32-bit program, and a thread that the
// daemon may not trace. After a timeout, a function fails if it returns a Result, and otherwise its
// result is empty too.
//
// Reading a process's memory waits for its munmap(), which can wait for a WRITE. So the caller of a
// function on writes or submissions must first call prepare_wait().
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace poolfs {

struct SystemCall;

inline constexpr std::chrono::seconds kInspectionTimeout{5};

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
// An OPEN lacks O_TRUNC, which a SETATTR applies after it. False if the daemon cannot tell.
bool is_thread_opening_with_truncation(uint32_t thread_id);
// A LOOKUP does not say which call it serves.
std::optional<bool> is_thread_renaming(uint32_t thread_id);
// These are true for a rename with RENAME_NOREPLACE. False if the daemon cannot tell.
bool is_exclusive_rename(const SystemCall& call);
bool is_thread_renaming_exclusively(uint32_t thread_id);
// True if `name` is known to be the last name of a RENAME_NOREPLACE's target, and not its source's.
bool is_exclusive_rename_target(uint32_t thread_id, std::string_view name);
// Returns the number, arguments and first paths of the thread's call, which tell it from most
// others.
std::optional<std::string> read_call_signature(uint32_t thread_id);
// True if mkdir(), mknod(), symlink() or link() is to create `name`, and is not known to revalidate
// an entry of the kernel. False if the daemon cannot tell.
bool is_thread_creating_name(uint32_t thread_id, std::string_view name);
// True for a LOOKUP that revalidates an entry of the kernel. Empty without its kernel stack.
std::optional<bool> is_thread_revalidating(uint32_t thread_id);
// These are true for the LOOKUP of a name that is not the last of its path. False if the daemon
// cannot tell. `stack` is from read_kernel_stack().
bool shows_inner_lookup(std::string_view stack);
bool is_thread_resolving_path(uint32_t thread_id);
// True if the thread is in a rename, and is not known to be still resolving its paths.
bool may_hold_rename_locks(uint32_t thread_id);
// A permission check sends the same GETATTR as stat(). False if the daemon cannot tell.
// This has no timeout, so it needs an Inspection unless the thread waits for the GETATTR of a
// directory. Its exec_update_lock is free then: execve() takes that lock once all other threads
// have exited, and accesses no directory while it holds the lock.
bool is_thread_checking_permission(uint32_t thread_id);
enum class HeldLock { kNone, kFile, kDirectory };
// The kernel lock under which the thread's call checks a permission on a regular file. kNone if the
// daemon cannot tell.
HeldLock find_lock_of_permission_check(uint32_t thread_id);
// True if the thread is known to check a permission under the lock of the inode that it changes.
bool is_checking_locked_inode(uint32_t thread_id);
// True for the LOOKUP of the last name of an open() for writing with O_CREAT and O_EXCL, if the
// kernel has no entry for it. False if the daemon cannot tell.
bool is_thread_creating_exclusively(uint32_t thread_id);

// The names are from the caller's memory, so it can falsify them.
struct RenameLookup {
  std::string source_name;
  std::string target_name;
  bool has_cached_entry = false;  // The LOOKUP revalidates an entry of the kernel.
};

// Has a result only for the LOOKUP of a last name of a rename() without flags or trailing slashes,
// whose last names differ.
std::optional<RenameLookup> read_rename_lookup(uint32_t thread_id);

// True if a recent io_uring submission uses the position of a descriptor of that file, and the
// position is `offset`.
Result<bool> has_position_submission(uint32_t thread_id, uint32_t stat_inode_number,
                                     uint64_t offset);

}  // namespace poolfs
