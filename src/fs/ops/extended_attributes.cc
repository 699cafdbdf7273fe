// getxattr, listxattr, setxattr and removexattr.
#include <sys/xattr.h>

#include "fs/inode/attribute_record.h"
#include "fs/inode/permissions.h"

namespace poolfs {
namespace {

using enum AttributeNamespace;

Result<void> check_attribute_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength) return make_error(ERANGE);
  if (get_attribute_namespace(name) == kUnsupported) return make_error(EOPNOTSUPP);
  if (name.find('.') + 1 == name.size() || name.find('\0') != std::string_view::npos)
    return make_error(EINVAL);
  return {};
}

// Linux's xattr_permission() and cap_inode_setxattr(). `mask` is R_OK or W_OK.
Result<void> check_attribute_access(const Caller& caller, const Inode& inode, std::string_view name,
                                    int mask) {
  const AttributeNamespace name_space = get_attribute_namespace(name);
  const int denial_code = mask == W_OK ? EPERM : ENODATA;
  if (name_space != kUser) {
    if (is_superuser(caller) || (name_space == kSecurity && mask == R_OK)) return {};
    return make_error(denial_code);
  }
  if (!S_ISREG(inode.record.mode) && !inode.is_directory()) return make_error(denial_code);
  if (mask == W_OK && inode.is_directory() && (inode.record.mode & S_ISVTX) != 0 &&
      !is_owner_or_capable(caller, inode)) {
    return make_error(EPERM);
  }
  return check_permission(caller, inode, mask);
}

// Removes the attribute if there is no `value`.
Result<void> change_attribute(Volume& volume, const Caller& caller, InodeNumber number,
                              std::string_view name, std::optional<std::string_view> value,
                              int flags) {
  TRY(check_attribute_name(name));
  return volume.run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(load_inode(context, number));
    TRY(check_not_sealed(inode));
    TRY(check_attribute_access(caller, inode, name, W_OK));
    prefetch_times(context, inode);
    ExtendedAttributeMap attributes = TRY(load_extended_attributes(context, inode));
    const bool has_existed = attributes.erase(std::string(name)) != 0;
    if ((flags & (has_existed ? XATTR_CREATE : XATTR_REPLACE)) != 0)
      return make_error(has_existed ? EEXIST : ENODATA);
    if (value) attributes.emplace(name, *value);
    const uint8_t old_flags = inode.record.flags;
    TRY(store_extended_attributes(context, inode, attributes));
    if (inode.record.flags != old_flags) TRY(store_inode(context, inode));
    // chmod, chown and freeing the inode write the change time word too, so they conflict (R2).
    return update_change_time(context, inode);
  });
}

}  // namespace

Result<std::string> FileSystem::get_extended_attribute(const Caller& caller,
                                                       InodeNumber inode_number,
                                                       std::string_view name) {
  TRY(check_attribute_name(name));
  return volume_->run(caller, Access::kRead, [&](Context& context) -> Result<std::string> {
    const Inode inode = TRY(load_inode(context, inode_number));
    TRY(check_attribute_access(caller, inode, name, R_OK));
    const ExtendedAttributeMap attributes = TRY(load_extended_attributes(context, inode));
    const auto attribute = attributes.find(name);
    if (attribute == attributes.end()) return make_error(ENODATA);
    return attribute->second;
  });
}

Result<std::vector<std::string>> FileSystem::list_extended_attributes(const Caller& caller,
                                                                      InodeNumber inode_number) {
  return volume_->run(
      caller, Access::kRead, [&](Context& context) -> Result<std::vector<std::string>> {
        const Inode inode = TRY(load_inode(context, inode_number));
        std::vector<std::string> names;
        for (const auto& [name, value] : TRY(load_extended_attributes(context, inode))) {
          if (is_superuser(caller) || get_attribute_namespace(name) != kTrusted)
            names.push_back(name);
        }
        return names;
      });
}

Result<void> FileSystem::set_extended_attribute(const Caller& caller, InodeNumber inode,
                                                std::string_view name, std::string_view value,
                                                int flags) {
  if ((flags & ~(XATTR_CREATE | XATTR_REPLACE)) != 0) return make_error(EINVAL);
  if (value.size() > kMaxExtendedAttributesSize) return make_error(E2BIG);
  return change_attribute(*volume_, caller, inode, name, value, flags);
}

Result<void> FileSystem::remove_extended_attribute(const Caller& caller, InodeNumber inode,
                                                   std::string_view name) {
  return change_attribute(*volume_, caller, inode, name, std::nullopt, XATTR_REPLACE);
}

}  // namespace poolfs
