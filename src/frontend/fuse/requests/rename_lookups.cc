// Recognizes a LOOKUP that finds a rename's source under the name of its target.
#include <algorithm>

#include "frontend/caller/path_inspection.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {

// If another host renames x to y between the two lookups of rename(x, y), the kernel sees one inode
// twice, and reports success without a request. An alias for y makes it ask, and get ENOENT.
bool PoolHandler::is_rename_source_moved(const RequestContext& context, const BindingKey& key,
                                         const Attributes& child) {
  const uint32_t thread_id = context.request.header.pid;
  const auto find_source = [&](const ThreadRecord& record) {
    const FoundName* name = record.find_previous_name(key);
    return name != nullptr && name->inode == child.inode ? std::optional(*name) : std::nullopt;
  };
  const auto source = threads_.access_record(thread_id, find_source);
  if (!source || child.is_sealed || !is_thread_renaming(thread_id).value_or(true)) return false;
  return S_ISDIR(child.mode) || child.link_count == 1 || !is_other_link(context, key, *source);
}

// Likewise for kAnonymousThreadId. If the daemon can take the parent's lock, the call is no rename.
bool PoolHandler::is_anonymous_source_moved(const RequestContext& context, const BindingKey& key,
                                            const Attributes& child) {
  // Above this, a probe is cheaper than the lookups, and it ends the records of those names.
  constexpr size_t kMaxCheckedLinkCount = 4;
  const std::vector<FoundName> sources = anonymous_lookups_.find_rename_sources(key, child.inode);
  if (sources.empty()) return false;
  const auto is_any_source_gone = [&] {
    return S_ISDIR(child.mode) || child.link_count == 1 ||
           std::ranges::any_of(
               sources, [&](const FoundName& name) { return !is_other_link(context, key, name); });
  };
  const bool should_check_first = sources.size() <= kMaxCheckedLinkCount;
  if (should_check_first && !is_any_source_gone()) return false;
  const Result<void> probe = probe_parent_lock(context);
  if (probe || (!should_check_first && !is_any_source_gone())) return false;
  // After a stale entry, such a probe gets the lock before the repetition of the call does.
  return supports_alias(child) || probe.error().code == EWOULDBLOCK;
}

// Separate lookups would find both names of a file that another host renames back and forth.
bool PoolHandler::is_other_link(const RequestContext& context, const BindingKey& key,
                                const FoundName& name) {
  return MountSupport::is_same_inode(file_system_, {.stop_token = context.caller.stop_token},
                                     context.node.inode, key.name,
                                     nodes_.get_info(name.parent_id).inode, name.name)
      .value_or(false);
}

// Succeeds only if the LOOKUP's call does not hold the exclusive lock of the parent.
Result<void> PoolHandler::probe_parent_lock(const RequestContext& context) {
  const std::stop_token stop_token = context.request.prepare_wait();
  const uint64_t parent_id = context.request.header.nodeid;
  const DirectoryPath path = TRY(paths_.find_path({.stop_token = stop_token}, parent_id));
  return client_.probe_directory_lock(path, parent_id, stop_token);
}

// Any call of a thread that cannot be inspected may get that alias, which has pages and a size of
// its own. ESTALE makes the kernel repeat the call's lookup, which then finds the file's usual
// node.
Result<void> PoolHandler::refuse_rename_alias(const RequestContext& context, FileNode* file) {
  if (file == nullptr || !file->is_unused_rename_alias.exchange(false)) return {};
  threads_.access_record(context.request.header.pid, std::mem_fn(&ThreadRecord::end_system_call));
  return make_error(ESTALE);
}

}  // namespace poolfs::fuse
