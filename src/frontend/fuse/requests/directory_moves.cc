// A LOOKUP that finds a directory in another parent, to which the kernel must move its entry.
#include "frontend/caller/call_paths.h"
#include "frontend/caller/path_inspection.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/pool_handler.h"

namespace poolfs::fuse {

// Returns true only if the LOOKUP is a revalidation, since any other blocks a second one of `key`.
bool PoolHandler::probe_name(const RequestContext& context, const BindingKey& key) {
  const std::stop_token stop_token = context.request.prepare_wait();
  const Result<DirectoryPath> path = paths_.find_path({.stop_token = stop_token}, key.parent_id);
  return path && client_.probe_name(*path, std::string(key.name), stop_token);
}

// True if the pool has the directory of `node_id` at or below `directory`. False after an error.
bool PoolHandler::is_in_subtree(const RequestContext& context, uint64_t node_id,
                                InodeNumber directory) {
  const Caller root{.stop_token = context.caller.stop_token};
  InodeNumber inode = nodes_.get_info(node_id).inode;
  while (inode != directory && inode != kRootInode) {
    const Result<Attributes> parent = file_system_.lookup(root, inode, "..");
    if (!parent) return false;
    inode = parent->inode;
  }
  return inode == directory;
}

// Returns the `refused_id` of DentryMirror::bind_directory(). The kernel repeats a system call
// whose lookup could not move the directory, but only once.
uint64_t PoolHandler::find_refused_node(const RequestContext& context, const BindingKey& key,
                                        InodeNumber directory) {
  const uint32_t thread_id = context.request.header.pid;
  if (is_own_request(context)) return 0;
  if (thread_id == kAnonymousThreadId) {
    if (!directories_.is_move(key, directory)) return 0;
    if (const uint64_t node_id = anonymous_lookups_.find_unconfirmed_move(directory))
      return node_id;
    // A call that holds the parent's lock may be a rename, or one that is not repeated.
    const Result<void> probe = probe_parent_lock(context);
    return !probe && probe.error().code == EWOULDBLOCK ? DentryMirror::kAnyNodeId : 0;
  }
  const auto [had_refused_move, target_parent_id] =
      threads_.access_record(thread_id, [](const ThreadRecord& record) {
        return std::pair(record.had_refused_move, record.had_move ? record.node_id : 0);
      });
  // If a move of this call was a late revalidation, the kernel still has the target's parent below
  // the source, and would refuse the rename with EINVAL.
  if (target_parent_id != 0 && target_parent_id != key.parent_id &&
      directories_.may_be_ancestor(key, directory, target_parent_id) &&
      may_hold_rename_locks(thread_id) && !is_in_subtree(context, target_parent_id, directory)) {
    return DentryMirror::kAnyNodeId;
  }
  // is_retrying() also holds for the thread's later calls, for which an alias would hide mounts.
  const bool is_repetition = had_refused_move || (context.may_be_last_attempt &&
                                                  retry_inode_references_.is_retrying(thread_id));
  // The kernel refuses every move under the lock of a rename across directories. That call may need
  // its repetition for remove_found_directory(), so its first attempt gets the alias already.
  if (!directories_.is_move(key, directory) ||
      !(is_repetition || is_thread_renaming_across_directories(thread_id, key.name))) {
    return 0;
  }
  // A revalidation moves nothing, and an alias would make the kernel drop its entry.
  std::optional<bool> is_revalidation = is_thread_revalidating(thread_id);
  if (!is_revalidation) {
    is_revalidation = directories_.was_used_under(key, directory) ||
                      (directories_.has_entry(key) && probe_name(context, key));
  }
  return *is_revalidation ? 0 : DentryMirror::kAnyNodeId;
}

void PoolHandler::wait_for_replies(const RequestContext& context,
                                   const DentryMirror::Overlap& overlap) {
  for (const uint32_t thread_id : overlap.thread_ids) {
    context.request.prepare_wait();
    wait_for_reply_application(thread_id,
                               [&] { return directories_.has_reply(overlap.node_id, thread_id); });
    directories_.end_reply(overlap.node_id, thread_id, false);
  }
}

// Like find_child(), but avoids the alias that a directory gets for a result that overlaps another
// thread's lookup of it in another parent. `load_time` precedes the result's load.
Result<Attributes> PoolHandler::find_child_in_order(const RequestContext& context,
                                                    const BindingKey& key,
                                                    std::optional<Attributes>& parent,
                                                    DentryMirror::Clock::time_point& load_time) {
  constexpr int kMaxAttemptCount = 8;
  for (int count = 1;; ++count) {
    const Attributes child = TRY(find_child(context, key, parent));
    if (!S_ISDIR(child.mode) || count == kMaxAttemptCount) return child;
    const auto overlap = directories_.find_overlap(key, child.inode, load_time);
    if (!overlap) return child;
    wait_for_replies(context, *overlap);
    load_time = DentryMirror::Clock::now();
  }
}

}  // namespace poolfs::fuse
