// The requests of `poolfs cache`, `poolfs pin` and `poolfs prune`, as ioctl.h defines them.
#include <unistd.h>

#include "common/caller.h"
#include "frontend/access/token_file.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "frontend/mount_api/entry_state.h"
#include "frontend/mount_api/removal_name.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

std::string_view get_name(const ControlArguments& arguments) {
  return {arguments.name.data(), strnlen(arguments.name.data(), arguments.name.size())};
}

bool needs_removal_rights(unsigned request) {
  return request != kPinIoctl && request != kUnpinIoctl && request != kReclaimIoctl &&
         request != kReclaimOrphansIoctl;
}

// Returns nothing unless `request` creates a cache tree.
std::optional<CacheTreeOptions> take_tree_options(unsigned request, std::string_view label,
                                                  Request& fuse_request) {
  if (request == kCreateBudgetTreeIoctl) {
    const auto max_size = fuse_request.take_value<uint64_t>();
    const auto is_independent = fuse_request.take_value<uint64_t>();
    return CacheTreeOptions{is_independent != 0, max_size, std::string(label)};
  }
  if (request != kCreateCacheTreeIoctl && request != kCreateIndependentCacheTreeIoctl)
    return std::nullopt;
  return CacheTreeOptions{.is_independent = request == kCreateIndependentCacheTreeIoctl,
                          .label = std::string(label)};
}

// True if `options` make further files below `directory` cache entries, or evictable.
Result<bool> exposes_files(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                           const CacheTreeOptions& options) {
  const Attributes attributes = TRY(file_system.get_attributes(caller, directory));
  if (attributes.cache_tree == 0 || (options.is_independent && !attributes.is_independent))
    return true;
  const auto has_budget = [&](const CacheTreeStatus& tree) {
    return tree.index == attributes.cache_tree && tree.max_size != 0;
  };
  return options.max_size.value_or(0) != 0 &&
         std::ranges::none_of(TRY(file_system.get_cache_trees(caller)), has_budget);
}

// Takes the fields that follow `arguments` from `fuse_request`.
Result<void> change_pool(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                         unsigned request, const ControlArguments& arguments,
                         Request& fuse_request) {
  if (const auto options = take_tree_options(request, get_name(arguments), fuse_request))
    return file_system.create_cache_tree(caller, directory, *options);
  if (request == kConditionalUnlinkIoctl) {
    return file_system.unlink(caller, directory, get_name(arguments), arguments.condition);
  }
  if (request == kUnlinkEntryIoctl) {
    const auto scope = fuse_request.take_value<EntryScope>();
    const bool ignores_use = fuse_request.take_value<uint64_t>() != 0;
    return file_system.unlink_cache_entry(caller, directory, get_name(arguments),
                                          arguments.condition, scope, ignores_use);
  }
  if (request == kPinIoctl) return file_system.pin_directory(caller, directory);
  TRY(file_system.check_access(caller, directory, W_OK | X_OK));
  // Releasing the removed records restarts the listings of all hosts. So a user without privileges
  // can do that only while records or listing pages are more than half used.
  bool releases_records = request == kReclaimIoctl;
  if (releases_records && !is_superuser(caller) &&
      (caller.is_id_mapped || caller.uid != geteuid())) {
    const SpaceUsage usage = TRY(file_system.get_space_usage(caller));
    releases_records = usage.records.used > usage.records.capacity / 2 ||
                       usage.listing_pages.used > usage.listing_pages.capacity / 2;
  }
  return file_system.reclaim_space(releases_records ? ReclaimScope::kEverything
                                                    : ReclaimScope::kOrphans);
}

}  // namespace

// The kernel sends a removal only for a name that exists, and only if its own checks permit it.
std::optional<Reply> PoolHandler::answer_removal_name(const RequestContext& context,
                                                      std::string_view name) {
  const std::optional<RemovalName> removal = RemovalName::parse(name);
  if (!removal) return std::nullopt;
  const fuse_in_header& header = context.request.header;
  const bool is_parent = removal->kind == RemovalName::kParent;
  const InodeNumber directory =
      is_parent ? context.node.inode : write_tokens_.find_parent(header.nodeid);
  if (header.opcode != FUSE_LOOKUP) {
    write_tokens_.add_grant(
        {removal->token, directory, context.caller.uid,
         header.opcode == FUSE_RMDIR ? WriteTokens::kRemoveDirectory : WriteTokens::kRemoveFile});
    return make_error(RemovalName::kAcceptedErrno);
  }
  // The kernel refuses an owner that an id-mapped mount lacks.
  const Attributes owner =
      directory == InodeNumber{}
          ? Attributes{}
          : TRY(file_system_.get_attributes({.stop_token = context.caller.stop_token}, directory));
  // The NodeTable lacks the node, so any other request on it fails. The kernel keeps sealed
  // attributes.
  const uint64_t node_id = nodes_.generate_alias_id();
  if (is_parent) write_tokens_.add_parent(node_id, directory);
  const uint32_t type = removal->kind == RemovalName::kFile ? S_IFREG : S_IFDIR;
  return context.request.write_reply(encode_entry(node_id, {.mode = type | ACCESSPERMS,
                                                            .link_count = 1,
                                                            .uid = owner.uid,
                                                            .gid = owner.gid,
                                                            .is_sealed = true}));
}

// A Landlock rule applies to everything below its directory.
bool PoolHandler::has_removal_rights(const RequestContext& context, uint64_t token) {
  const auto has_rights = [&](InodeNumber directory) {
    const uint32_t uid = context.caller.uid;
    return write_tokens_.has_grant({token, directory, uid, WriteTokens::kRemoveFile}) &&
           write_tokens_.has_grant({token, directory, uid, WriteTokens::kRemoveDirectory});
  };
  return has_rights(context.node.inode) || has_rights(kRootInode) ||
         std::ranges::any_of(directories_.copy_chain(context.request.header.nodeid), has_rights,
                             &DentryMirror::Link::inode);
}

// A mount can hide or protect files below the directory, which no token then covers.
Result<void> PoolHandler::check_submounts(const RequestContext& context, unsigned request,
                                          std::string_view name) {
  // This removes only cache entries, which any host may evict.
  if (!needs_removal_rights(request) || request == kUnlinkEntryIoctl) return {};
  Request remainder = context.request;
  const std::optional<CacheTreeOptions> options = take_tree_options(request, name, remainder);
  if (options && !TRY(exposes_files(file_system_, context.caller, context.node.inode, *options)))
    return {};
  const bool has_mount = TRY(submount_monitor_.has_mount_below(
      context.node.inode, request == kConditionalUnlinkIoctl ? name : std::string_view()));
  return has_mount ? make_error(EBUSY) : Result<void>();
}

Reply PoolHandler::run_ioctl(const RequestContext& context) {
  const auto header = context.request.take_arguments<fuse_ioctl_in>();
  if ((header.flags & FUSE_IOCTL_DIR) == 0) return make_error(ENOTTY);
  if (header.cmd == kHostNameIoctl || header.cmd == kTokenNameIoctl) {
    const auto id = context.request.take_value<uint32_t>();
    CreatorNameArguments reply{.name = {}};
    TRY(header.cmd == kHostNameIoctl ? file_system_.find_host_name(context.caller, id)
                                     : find_token_name(file_system_, id, context.caller.stop_token))
        .copy(reply.name.data(), kMaxNameLength);
    return context.request.write_reply(fuse_ioctl_out{}, reply);
  }
  if (header.cmd == kInodeVersionsIoctl) {
    const auto query = context.request.take_value<InodeQuery>();
    return context.request.write_reply(
        fuse_ioctl_out{},
        TRY(file_system_.list_inode_versions(context.caller, context.node.inode, query)));
  }
  const InodeNumber directory = context.node.inode;
  const auto arguments = context.request.take_value<ControlArguments>();
  // The parent may be outside the caller's bind mount or root directory.
  if (get_name(arguments) == "..") return make_error(EINVAL);
  switch (header.cmd) {
    case kSpaceUsageIoctl:
      return context.request.write_reply(fuse_ioctl_out{},
                                         TRY(file_system_.get_space_usage(context.caller)));
    case kEntryStateIoctl:
      return context.request.write_reply(
          fuse_ioctl_out{},
          TRY(load_entry_state(file_system_, context.caller, directory, get_name(arguments))));
    case kDirectoryPositionIoctl:
      return context.request.write_reply(
          fuse_ioctl_out{}, TRY(file_system_.get_directory_position(context.caller, directory)));
    case kFixedPartitionIoctl:
      return context.request.write_reply(fuse_ioctl_out{},
                                         uint64_t{TRY(MountSupport::needs_fixed_partition(
                                             file_system_, context.caller, directory))});
    case kClaimMountIoctl:
      if (!is_superuser(context.caller)) return make_error(EPERM);
      image_holds_->record_replacement();
      remount_monitor_.apply_mount_mode();  // The mount is about to leave the mount table.
      return context.request.write_reply(
          fuse_ioctl_out{},
          TRY(successor_claim_.grant_claim(static_cast<pid_t>(context.request.header.pid),
                                           file_system_.get_pool_id())));
    case kPinIoctl:
    case kUnpinIoctl:
    case kCreateBudgetTreeIoctl:
    case kCreateCacheTreeIoctl:
    case kCreateIndependentCacheTreeIoctl:
    case kConditionalUnlinkIoctl:
    case kUnlinkEntryIoctl:
    case kReclaimIoctl:
    case kReclaimOrphansIoctl:
      if (!write_tokens_.has_grant({arguments.write_token, directory, context.caller.uid})) {
        return make_error(ENOKEY);
      }
      if (needs_removal_rights(header.cmd) && !has_removal_rights(context, arguments.write_token))
        return make_error(EKEYREJECTED);
      // A pin binds root too.
      if ((header.cmd == kPinIoctl || header.cmd == kUnpinIoctl) && !is_superuser(context.caller) &&
          (context.caller.is_id_mapped || context.caller.uid != geteuid())) {
        return make_error(EPERM);
      }
      TRY(check_submounts(context, header.cmd, get_name(arguments)));
      TRY(header.cmd == kUnpinIoctl ? unpin_directory(context, get_name(arguments))
                                    : change_pool(file_system_, context.caller, directory,
                                                  header.cmd, arguments, context.request));
      return context.request.write_reply(fuse_ioctl_out{});
    default:
      return make_error(ENOTTY);
  }
}

}  // namespace poolfs::fuse
