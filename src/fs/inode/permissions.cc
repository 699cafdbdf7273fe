#include "fs/inode/permissions.h"

#include <linux/capability.h>

#include "common/sticky_directory.h"
#include "common/token_file_attributes.h"

namespace poolfs {
namespace {

int get_protection_level(const Caller& caller, Protection protection) {
  return caller.get_protection_level != nullptr ? caller.get_protection_level(protection) : 0;
}

bool can_override_mode(const Caller& caller, const Inode& inode, int mask) {
  const bool is_read_or_search = inode.is_directory() ? (mask & W_OK) == 0 : mask == R_OK;
  if (is_read_or_search && has_capability(caller, inode, CAP_DAC_READ_SEARCH)) return true;
  // CAP_DAC_OVERRIDE grants what the superuser has, which excludes a file without an execute bit.
  return is_access_permitted({}, inode.record.mode, inode.record.uid, inode.record.gid, mask) &&
         has_capability(caller, inode, CAP_DAC_OVERRIDE);
}

}  // namespace

bool has_capability(const Caller& caller, const Inode& inode, int capability) {
  return is_superuser(caller) ||
         (caller.has_capability &&
          caller.has_capability({capability, inode.record.uid, inode.record.gid}));
}

bool is_owner_or_capable(const Caller& caller, const Inode& inode) {
  return is_owner_or_superuser(caller, inode) ||
         (caller.has_capability && caller.has_capability({CAP_FOWNER, inode.record.uid}));
}

bool is_in_group_or_capable(const Caller& caller, const Inode& inode, uint32_t gid) {
  return is_in_group(caller, gid) || has_capability(caller, inode, CAP_FSETID);
}

Result<void> check_not_sealed(const Inode& inode) {
  if (inode.is_sealed) return make_error(EROFS);
  return {};
}

Result<void> check_mutable(const Inode& inode) {
  if (!inode.record.is_immutable()) return {};
  return make_error(EPERM, "the file is immutable, since it has been a cache entry");
}

Result<void> check_permission(const Caller& caller, const Inode& inode, int mask) {
  const uint32_t mode = inode.record.mode;
  if ((mask & W_OK) != 0 && (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode))) {
    TRY(check_not_sealed(inode));
  }
  if (!is_access_permitted(caller, mode, inode.record.uid, inode.record.gid, mask) &&
      !can_override_mode(caller, inode, mask)) {
    return make_error(EACCES);
  }
  return {};
}

Result<void> check_may_create(const Caller& caller, const Inode& directory) {
  if (directory.record.is_orphan()) return make_error(ENOENT);
  return check_permission(caller, directory, W_OK | X_OK);
}

Result<void> check_may_remove(const Caller& caller, const Inode& directory, const Inode& inode) {
  TRY(check_permission(caller, directory, W_OK | X_OK));
  if ((directory.record.mode & S_ISVTX) != 0 && !is_owner_or_superuser(caller, directory) &&
      caller.uid != inode.record.uid && !has_capability(caller, inode, CAP_FOWNER)) {
    return make_error(EPERM);
  }
  // Otherwise whoever may write to the root directory could bring back an older token table.
  if (directory.record.number == kRootInode && !is_superuser(caller) &&
      has_token_file_attributes(inode.record.mode, inode.record.uid)) {
    return make_error(EPERM);
  }
  if (inode.is_traversed) return make_error(EBUSY);
  // The top directory of a sealed subtree is also pinned. Let it pass, so that the caller reports
  // EBUSY, as for a mount point, instead of EROFS.
  return inode.record.has_flag(kPinned) ? Result<void>() : check_not_sealed(inode);
}

Result<void> check_may_link(const Caller& caller, const Inode& inode) {
  if (is_owner_or_superuser(caller, inode)) return {};
  const uint32_t mode = inode.record.mode;
  const bool is_privileged =
      (mode & S_ISUID) != 0 || ((mode & S_ISGID) != 0 && (mode & S_IXGRP) != 0);
  if (S_ISREG(mode) && !is_privileged && check_permission(caller, inode, R_OK | W_OK)) return {};
  if (get_protection_level(caller, Protection::kHardLinks) > 0 &&
      !is_owner_or_capable(caller, inode)) {
    return make_error(EPERM);
  }
  return {};
}

Result<void> check_may_open_with_create(const Caller& caller, const Inode& directory,
                                        const Inode& inode) {
  const auto min_level =
      find_sticky_protection_level(directory.record, inode.record.uid, caller.uid);
  if (min_level && S_ISREG(inode.record.mode) &&
      get_protection_level(caller, Protection::kRegularFiles) >= *min_level)
    return make_error(EACCES);
  return {};
}

void clear_privilege_bits(const Caller& caller, Inode& inode) {
  uint16_t& mode = inode.record.mode;
  mode &= ~S_ISUID;
  if ((mode & S_ISGID) != 0 &&
      ((mode & S_IXGRP) != 0 || !is_in_group_or_capable(caller, inode, inode.record.gid))) {
    mode &= ~S_ISGID;
  }
}

}  // namespace poolfs
