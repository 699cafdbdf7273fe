#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>

namespace poolfs {

// Returns the lowest level of fs.protected_regular or fs.protected_symlinks at which Linux keeps
// `caller_uid` from an entry of `owner_uid` in `directory`, or nothing if no level does.
// `directory` has the members `mode` and `uid`.
constexpr std::optional<int> find_sticky_protection_level(const auto& directory, uint32_t owner_uid,
                                                          uint32_t caller_uid) {
  if ((directory.mode & S_ISVTX) == 0 || (directory.mode & (S_IWGRP | S_IWOTH)) == 0 ||
      owner_uid == directory.uid || owner_uid == caller_uid) {
    return std::nullopt;
  }
  return (directory.mode & S_IWOTH) != 0 ? 1 : 2;
}

}  // namespace poolfs
