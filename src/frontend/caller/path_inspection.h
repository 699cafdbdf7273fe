// Inspects the system call behind a request that looks up, opens or checks a path.
#pragma once

#include <string>
#include <string_view>

#include "frontend/caller/syscall_inspection.h"

namespace poolfs {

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
// True if `name` is the last name of a link()'s source. False if the daemon cannot tell.
bool is_thread_linking_name(uint32_t thread_id, std::string_view name);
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

}  // namespace poolfs
