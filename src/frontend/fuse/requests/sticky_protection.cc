// Applies fs.protected_regular and fs.protected_symlinks where the kernel does not.
#include <algorithm>

#include "common/sticky_directory.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/protections.h"

namespace poolfs::fuse {

// Without its own permission checks, the kernel ignores the sticky bit, and so applies neither
// fs.protected_regular nor fs.protected_symlinks to what a user of another host has planted. The
// requests do not show O_CREAT or whether a link is followed, so this refuses a little more.
Result<void> PoolHandler::check_sticky_protection(const RequestContext& context,
                                                  const char* protection_name) {
  if (has_kernel_permissions_) return {};
  const uint32_t thread_id = context.request.header.pid;
  std::optional<int> min_level;
  if (thread_id == kAnonymousThreadId) {
    for (const auto& sticky : anonymous_lookups_.copy_sticky_names(context.node.inode))
      min_level = std::min(sticky.min_level, min_level.value_or(sticky.min_level));
  } else if (context.follows_lookup) {
    const auto [parent_id, owner] =
        threads_.access_record(thread_id, [](const ThreadRecord& record) {
          return std::pair(record.latest.parent_id, record.owner);
        });
    min_level = TRY(find_sticky_level(context, parent_id, owner));
  }
  if (min_level && read_protection_level(protection_name) >= *min_level) return make_error(EACCES);
  return {};
}

Result<std::optional<int>> PoolHandler::find_sticky_level(const RequestContext& context,
                                                          uint64_t parent_id, uint32_t owner) {
  if (owner == context.caller.uid) return std::nullopt;
  // The mode and the owner suffice, and get_attributes() would load every shard of the directory.
  const Attributes parent =
      TRY(file_system_.resolve_paths(context.caller, {nodes_.get_info(parent_id).inode})).directory;
  return find_sticky_protection_level(parent, owner, context.caller.uid);
}

bool PoolHandler::is_name_gone(const RequestContext& context, const FoundName& name) {
  const Result<Attributes> current = file_system_.lookup(
      {.stop_token = context.caller.stop_token}, nodes_.get_info(name.parent_id).inode, name.name);
  return !current || current->inode != name.inode;
}

// A request with kAnonymousThreadId may follow the LOOKUP of any name that the file still has.
void PoolHandler::record_sticky_level(const RequestContext& context, const BindingKey& key,
                                      const Attributes& child, std::optional<int> min_level) {
  anonymous_lookups_.set_sticky_level(key, child.inode, min_level);
  if (min_level) return;
  for (const auto& sticky : anonymous_lookups_.copy_sticky_names(child.inode)) {
    std::optional<int> level;
    if (!is_name_gone(context, sticky.name))
      level =
          find_sticky_level(context, sticky.name.parent_id, child.uid).value_or(sticky.min_level);
    if (level != sticky.min_level)
      anonymous_lookups_.set_sticky_level(sticky.name.get_key(), child.inode, level);
    if (level == 1) break;  // No other name can lower the minimum.
  }
}

}  // namespace poolfs::fuse
