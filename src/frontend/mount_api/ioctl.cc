#include "frontend/mount_api/ioctl.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "common/os/environment.h"
#include "frontend/mount_api/removal_name.h"

namespace poolfs::fuse {
namespace {

Result<ControlArguments> make_arguments(std::string_view name) {
  if (name.size() > kMaxNameLength) return make_error(ENAMETOOLONG);
  ControlArguments arguments;
  name.copy(arguments.name.data(), name.size());
  return arguments;
}

Result<std::string> find_creator_name(int directory_fd, unsigned request, uint32_t id) {
  CreatorNameArguments arguments{id};
  if (::ioctl(directory_fd, request, &arguments) != 0) return make_error(errno);
  return arguments.name.data();
}

Result<void> prove_removal_rights(int directory_fd, uint64_t token) {
  for (const RemovalName::Kind kind : {RemovalName::kFile, RemovalName::kDirectory}) {
    const std::string path =
        RemovalName{token}.format_text() + '/' + RemovalName{token, kind}.format_text();
    if (unlinkat(directory_fd, path.c_str(), kind == RemovalName::kFile ? 0 : AT_REMOVEDIR) != 0 &&
        errno != RemovalName::kAcceptedErrno) {
      return make_error(errno);
    }
  }
  return {};
}

}  // namespace

Result<SpaceUsage> get_space_usage(int directory_fd) {
  SpaceUsage usage;
  if (::ioctl(directory_fd, kSpaceUsageIoctl, &usage) != 0) return make_error(errno);
  return usage;
}

Result<EntryState> get_entry_state(int directory_fd, std::string_view name) {
  EntryStateArguments arguments{.request = TRY(make_arguments(name))};
  if (::ioctl(directory_fd, kEntryStateIoctl, &arguments) != 0) return make_error(errno);
  return arguments.reply;
}

Result<DirectoryPosition> get_directory_position(int directory_fd) {
  DirectoryPosition position;
  if (::ioctl(directory_fd, kDirectoryPositionIoctl, &position) != 0) return make_error(errno);
  return position;
}

Result<bool> needs_fixed_partition(int directory_fd) {
  uint64_t reply = 0;
  if (::ioctl(directory_fd, kFixedPartitionIoctl, &reply) != 0) return make_error(errno);
  return reply != 0;
}

Result<InodeVersionPage> list_inode_versions(int directory_fd, const InodeQuery& query) {
  InodeVersionArguments arguments{query};
  if (::ioctl(directory_fd, kInodeVersionsIoctl, &arguments) != 0) return make_error(errno);
  return arguments.reply;
}

Result<std::string> find_host_name(int directory_fd, uint32_t host_id) {
  return find_creator_name(directory_fd, kHostNameIoctl, host_id);
}

Result<std::string> find_token_name(int directory_fd, uint32_t token_id) {
  return find_creator_name(directory_fd, kTokenNameIoctl, token_id);
}

DirectoryControl::DirectoryControl(int directory_fd)
    : directory_fd_(directory_fd),
      root_fd_(directory_fd),
      write_token_(get_system_environment().generate_random()) {}

Result<void> DirectoryControl::pin_directory() { return send_request(kPinIoctl, {}); }

Result<void> DirectoryControl::unpin_directory(std::string_view name) {
  return send_request(kUnpinIoctl, TRY(make_arguments(name)));
}

Result<void> DirectoryControl::create_cache_tree(const CacheTreeOptions& options) {
  const std::string_view label = options.label;
  const ControlArguments control = TRY(
      make_arguments(label.substr(label.size() - std::min<size_t>(label.size(), kMaxNameLength))));
  if (options.max_size) {
    BudgetArguments arguments{.control = control,
                              .max_size = *options.max_size,
                              .is_independent = options.is_independent ? 1U : 0U};
    return send_request(kCreateBudgetTreeIoctl, &arguments, arguments.control.write_token);
  }
  return send_request(
      options.is_independent ? kCreateIndependentCacheTreeIoctl : kCreateCacheTreeIoctl, control);
}

Result<void> DirectoryControl::unlink_if_unchanged(std::string_view name,
                                                   const UnlinkCondition& condition) {
  ControlArguments arguments = TRY(make_arguments(name));
  arguments.condition = condition;
  return send_request(kConditionalUnlinkIoctl, arguments);
}

Result<void> DirectoryControl::unlink_cache_entry(std::string_view name,
                                                  const UnlinkCondition& condition,
                                                  const EntryScope& scope, bool ignores_use) {
  UnlinkEntryArguments arguments{TRY(make_arguments(name)), scope, ignores_use ? 1U : 0U};
  arguments.control.condition = condition;
  return send_request(kUnlinkEntryIoctl, &arguments, arguments.control.write_token);
}

Result<void> DirectoryControl::reclaim_space(ReclaimScope scope) {
  return send_request(scope == ReclaimScope::kOrphans ? kReclaimOrphansIoctl : kReclaimIoctl, {});
}

// The daemon keeps a bounded number of tokens, so a registered one may be displaced.
Result<void> DirectoryControl::send_request(unsigned request, void* arguments,
                                            uint64_t& token_field) {
  token_field = write_token_;
  for (bool has_tried_root = false;;) {
    if (!is_registered_ && fsetxattr(directory_fd_, kWriteTokenAttribute, &write_token_,
                                     sizeof(write_token_), 0) != 0) {
      return make_error(errno == EOPNOTSUPP ? ENOTTY : errno);
    }
    is_registered_ = true;
    if (::ioctl(directory_fd_, request, arguments) == 0) return {};
    if (errno == ENOKEY) {
      is_registered_ = false;
    } else if (errno != EKEYREJECTED) {
      return make_error(errno);
    } else if (std::exchange(has_tried_root, true) ||
               !prove_removal_rights(root_fd_, write_token_)) {
      TRY(prove_removal_rights(directory_fd_, write_token_));
    }
  }
}

}  // namespace poolfs::fuse
