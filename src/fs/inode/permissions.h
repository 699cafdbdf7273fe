// POSIX permission checks, with the errno values of Linux.
#pragma once

#include <unistd.h>

#include "common/caller.h"
#include "fs/inode/inode.h"

namespace poolfs {

inline bool is_owner_or_superuser(const Caller& caller, const Inode& inode) {
  return is_superuser(caller) || caller.uid == inode.record.uid;
}

// Linux's capable_wrt_inode_uidgid(). The superuser has every capability.
bool has_capability(const Caller& caller, const Inode& inode, int capability);
// Linux's inode_owner_or_capable(): CAP_FOWNER needs no mapping for the group of `inode`.
bool is_owner_or_capable(const Caller& caller, const Inode& inode);
// Whether a file of group `gid` may keep its set-group-ID bit: Linux's in_group_or_capable().
bool is_in_group_or_capable(const Caller& caller, const Inode& inode, uint32_t gid);

// `mask` is a combination of R_OK, W_OK and X_OK. W_OK on a sealed inode gives EROFS.
Result<void> check_permission(const Caller& caller, const Inode& inode, int mask);
Result<void> check_not_sealed(const Inode& inode);
// Fails with EPERM if the size and bytes of `inode` must not change.
Result<void> check_mutable(const Inode& inode);
Result<void> check_may_create(const Caller& caller, const Inode& directory);
// For removing or renaming the name of `inode` in `directory`.
Result<void> check_may_remove(const Caller& caller, const Inode& directory, const Inode& inode);

// Protection::kHardLinks: linking a file needs its ownership or CAP_FOWNER, unless it is a regular
// file without set-ID privileges that the caller can read and write.
Result<void> check_may_link(const Caller& caller, const Inode& inode);
// Protection::kRegularFiles: in a shared sticky directory, O_CREAT does not open an existing file
// of another user.
Result<void> check_may_open_with_create(const Caller& caller, const Inode& directory,
                                        const Inode& inode);

// Clears S_ISUID. Clears S_ISGID too if the file has S_IXGRP, or if `caller` fails
// is_in_group_or_capable() for its group.
void clear_privilege_bits(const Caller& caller, Inode& inode);

}  // namespace poolfs
