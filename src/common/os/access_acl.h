// The POSIX access ACL of a file on this machine.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace poolfs {

inline constexpr const char* kAccessAclName = "system.posix_acl_access";

// Returns the value of the attribute kAccessAclName, or "" if `path` has none.
Result<std::string> read_access_acl(const std::filesystem::path& path);

// The group bits of `mode` are the mask of `acl`. Returns `mode` with the permissions that the
// owning group has under `acl`, which may be "".
uint32_t apply_group_entry(uint32_t mode, std::string_view acl);

}  // namespace poolfs
