#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "poolfs/types.h"

namespace poolfs {

// `groups` are the supplementary groups.
inline Caller make_caller(uint32_t uid, uint32_t gid, std::vector<uint32_t> groups) {
  return {uid, gid, [groups = std::move(groups)](uint32_t group) {
            return std::ranges::find(groups, group) != groups.end();
          }};
}

inline bool is_superuser(const Caller& caller) { return caller.uid == 0 && !caller.is_id_mapped; }

// True for the superuser too.
inline bool is_in_group(const Caller& caller, uint32_t gid) {
  return is_superuser(caller) || caller.gid == gid ||
         (caller.has_supplementary_group && caller.has_supplementary_group(gid));
}

// Checks the mode bits of a file that belongs to `uid` and `gid`. `mask` is a combination of R_OK,
// W_OK and X_OK. The supplementary groups are queried only if they decide the result.
inline bool is_access_permitted(const Caller& caller, uint32_t mode, uint32_t uid, uint32_t gid,
                                int mask) {
  const auto grants = [mode, mask](int shift) { return (mask & ~(mode >> shift)) == 0; };
  if (is_superuser(caller)) {
    return (mask & X_OK) == 0 || S_ISDIR(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  if (caller.uid == uid) return grants(6);
  if (grants(3)) return grants(0) || is_in_group(caller, gid);
  return grants(0) && !is_in_group(caller, gid) &&
         (!caller.has_unknown_groups || (caller.lacks_group && caller.lacks_group(gid)));
}

}  // namespace poolfs
