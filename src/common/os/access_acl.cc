#include "common/os/access_acl.h"

#include <sys/stat.h>
#include <sys/xattr.h>
// These must follow <sys/xattr.h>.
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <cstring>

namespace poolfs {

Result<std::string> read_access_acl(const std::filesystem::path& path) {
  std::string acl;
  ssize_t size = getxattr(path.c_str(), kAccessAclName, nullptr, 0);
  if (size > 0) {
    acl.resize(static_cast<size_t>(size));
    size = getxattr(path.c_str(), kAccessAclName, acl.data(), acl.size());
  }
  if (size >= 0) return acl.substr(0, static_cast<size_t>(size));
  if (errno == ENODATA || errno == ENOTSUP) return "";
  return make_system_error("cannot read the ACL of " + path.native());
}

uint32_t apply_group_entry(uint32_t mode, std::string_view acl) {
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, &acl[offset], sizeof(entry));
    if (entry.e_tag == ACL_GROUP_OBJ) mode &= ~uint32_t{S_IRWXG} | uint32_t{entry.e_perm} << 3;
  }
  return mode;
}

}  // namespace poolfs
