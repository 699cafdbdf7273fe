// LOOKUP, and the choice of the node that stands for a file in the kernel.
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/sticky_directory.h"
#include "frontend/caller/lookup_continuation.h"
#include "frontend/caller/syscall_inspection.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/requests/protections.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// False if the error says nothing about the name, as for an unreachable or damaged pool.
bool is_lookup_result(const Error& error) {
  return error.code == ENOENT || error.code == ESTALE || error.code == EACCES ||
         error.code == ENAMETOOLONG || error.code == ENOTDIR;
}

bool uses_anonymous_lookups(uint32_t thread_id, const Attributes& child) {
  return thread_id == kAnonymousThreadId && !child.is_sealed;
}

// The alias of a FIFO or socket would be another pipe or address, and its use sends no request.
bool supports_alias(const Attributes& child) {
  return S_ISREG(child.mode) || S_ISDIR(child.mode) || S_ISLNK(child.mode);
}

// An entry that shows only that the name exists. The NodeTable lacks `alias_id`, so any request on
// it gives ESTALE, and the kernel repeats the call. Its type makes open() or connect() send one.
fuse_entry_out encode_stale_entry(uint64_t alias_id, Attributes child) {
  child.mode = (child.mode & ~S_IFMT) | (S_ISSOCK(child.mode) ? S_IFLNK : S_IFREG);
  return encode_entry(alias_id, child);
}

}  // namespace

Reply PoolHandler::look_up_name(const RequestContext& context) {
  const BindingKey key = context.take_name();
  if (key.name == "." || key.name == ".." ||
      (is_own_request(context) && parse_node_name(key.name) != 0)) {
    return look_up_node(context, key);
  }
  const uint32_t thread_id = context.request.header.pid;
  // The kernel repeats a call only once, and a presumption can need that repetition.
  const bool may_presume =
      !context.deferred_error && !retry_inode_references_.is_retrying(thread_id);
  const auto presumed_id = shortcuts_.presume_node(context.request.header, key, may_presume);
  if (presumed_id == 0) return reply_to_failed_lookup(context, key, make_error(ENOENT).value());
  if (presumed_id)
    return context.request.write_reply(encode_entry(*presumed_id, {.mode = S_IFREG}));
  if (context.deferred_error) return reply_to_failed_lookup(context, key, *context.deferred_error);
  std::optional<Attributes> parent;
  DentryMirror::Clock::time_point load_time = context.start_time;
  const Result<Attributes> child = find_child_in_order(context, key, parent, load_time);
  if (!child) return reply_to_failed_lookup(context, key, child.error());
  TRY(shortcuts_.check_found_child(thread_id, key, *child));
  const bool is_cacheable = TRY(is_name_cacheable(context, *child, parent));
  const bool is_anonymous = uses_anonymous_lookups(thread_id, *child);
  const bool has_sticky_check =
      is_anonymous && !has_kernel_permissions_ && (S_ISREG(child->mode) || S_ISLNK(child->mode));
  std::optional<int> sticky_level;
  if (has_sticky_check) sticky_level = TRY(find_sticky_level(context, key.parent_id, child->uid));
  const bool is_source_moved = is_anonymous ? is_anonymous_source_moved(context, key, *child)
                                            : is_rename_source_moved(context, key, *child);
  // The kernel would answer EEXIST. For an absent target it sends the RENAME2, which is atomic.
  if (is_source_moved && S_ISREG(child->mode) && is_exclusive_rename_target(thread_id, key.name))
    return reply_to_failed_lookup(context, key, make_error(ENOENT).value());
  // Where that answer could be taken for the source's, the kernel must repeat both lookups. A
  // revalidation gets an alias instead, which makes the kernel look the name up again.
  if (is_source_moved && !is_anonymous && is_thread_renaming_exclusively(thread_id) &&
      is_thread_revalidating(thread_id) != true) {
    threads_.access_record(thread_id, std::mem_fn(&ThreadRecord::end_system_call));
    return make_error(ESTALE);
  }
  if (is_source_moved && is_anonymous && !supports_alias(*child))
    return context.request.write_reply(encode_stale_entry(nodes_.generate_alias_id(), *child));
  // Any call may get this alias and enter it, so later lookups must return the same node.
  const bool needs_bound_alias = is_source_moved && is_anonymous && S_ISDIR(child->mode);
  // The kernel can refuse to move a directory, and does not repeat a call that creates a name.
  if ((is_source_moved && !needs_bound_alias) ||
      (S_ISDIR(child->mode) && directories_.is_move(key, child->inode) &&
       is_thread_creating_name(thread_id, key.name))) {
    const uint64_t alias_id = nodes_.generate_alias_id();
    if (const auto file = add_lookup(context, alias_id, *child))
      file->is_unused_rename_alias = true;
    if (is_anonymous) anonymous_lookups_.record_alias(key.parent_id, child->inode, alias_id);
    if (has_sticky_check) record_sticky_level(context, key, *child, sticky_level);
    return context.request.write_reply(encode_entry(alias_id, *child));
  }
  const DentryMirror::Binding binding =
      bind_node(context, key, *child, load_time, needs_bound_alias);
  if (has_sticky_check) record_sticky_level(context, key, *child, sticky_level);
  // The probe removes the name from the rename sources once this call has released the parent's
  // lock. A later mkdir() holds that lock as a rename does, and is not repeated after ESTALE.
  if (is_anonymous && !supports_alias(*child)) std::ignore = probe_parent_lock(context);
  const auto timeout =
      is_cacheable && (binding.is_pinned || child->is_sealed || context.node.is_sealed)
          ? kUnlimitedNameTimeout
          : std::chrono::nanoseconds(0);
  return context.request.write_reply(
      encode_entry(binding.node_id, report_lookup(context, binding.node_id, *child), timeout));
}

// Returns the attributes for the reply to a LOOKUP.
Attributes PoolHandler::report_lookup(const RequestContext& context, uint64_t node_id,
                                      Attributes attributes) {
  if (!S_ISREG(attributes.mode) || attributes.is_sealed) return attributes;
  if (const auto file = nodes_.find_file(node_id)) {
    attributes.size =
        file_cache_.report_attributes(*file, attributes, context.request.header.pid,
                                      context.start_time, context.request.prepare_wait, true);
  }
  return add_pending_link(context, node_id, attributes);
}

// Keeps the kernel's link count above 0; see record_link_removal(). stat() does not use this reply.
Attributes PoolHandler::add_pending_link(const RequestContext& context, uint64_t node_id,
                                         Attributes attributes) {
  if (!S_ISREG(attributes.mode) || attributes.is_sealed) return attributes;
  const auto file = nodes_.find_file(node_id);
  if (file && file->has_pending_unlink(context.request.header.pid)) ++attributes.link_count;
  return attributes;
}

// Without the kernel's checks, a cached entry skips the parent's search permission, so everyone
// must have that. The parent of a pinned directory is pinned, so its mode is fixed too.
Result<bool> PoolHandler::is_name_cacheable(const RequestContext& context, const Attributes& child,
                                            std::optional<Attributes> parent) {
  if (context.node.is_sealed)
    return has_kernel_permissions_ || context.node.is_sealed_and_world_searchable;
  if (!child.is_pinned) return false;
  if (has_kernel_permissions_) return true;
  if (!parent)
    parent = TRY(file_system_.resolve_paths(context.caller, {context.node.inode})).directory;
  return is_world_searchable(*parent);
}

// Sets `parent` if its attributes are known without a further access.
Result<Attributes> PoolHandler::find_child(const RequestContext& context, const BindingKey& key,
                                           std::optional<Attributes>& parent) {
  // The kernel has checked the search permission. A refusal from here would count as the removal of
  // the name, for every user.
  const Caller root{.stop_token = context.caller.stop_token};
  const Caller& caller = has_kernel_permissions_ ? root : context.caller;
  const uint32_t thread_id = context.request.header.pid;
  if (retry_inode_references_.is_retrying(thread_id)) {
    File file = TRY(file_system_.open_at(caller, context.node.inode, key.name, O_PATH));
    const InodeNumber inode = file.get_initial_attributes().inode;
    retry_inode_references_.hold_file(thread_id, std::move(file));
    Result<Attributes> child = file_system_.lookup(caller, context.node.inode, key.name);
    return child && child->inode == inode ? child : file_system_.get_attributes(caller, inode);
  }
  if (!is_remote_) return file_system_.lookup(caller, context.node.inode, key.name);
  const std::string name(key.name);
  const ResolvedPaths resolved =
      TRY(file_system_.resolve_paths(caller, {context.node.inode, {&name, 1}}));
  parent = resolved.directory;
  return resolved.steps.at(0).attributes;
}

// The kernel looks up "." and ".." to open a file handle, and the LoopbackClient a node's own name.
Reply PoolHandler::look_up_node(const RequestContext& context, const BindingKey& key) {
  const Caller root{.stop_token = context.caller.stop_token};
  if (key.name == "..") {
    const Attributes parent = TRY(file_system_.lookup(root, context.node.inode, key.name));
    add_lookup(context, get_primary_id(parent), parent);
    return context.request.write_reply(encode_entry(get_primary_id(parent), parent));
  }
  const bool is_handle = key.name == ".";
  const uint64_t node_id = is_handle ? key.parent_id : parse_node_name(key.name);
  if (!is_handle && node_id == kNodeDirectoryId) {
    ++node_directory_lookup_count_;
    // The kernel keeps sealed attributes, so it sends no other request than LOOKUP for this node.
    return context.request.write_reply(
        encode_entry(node_id, {.mode = S_IFDIR | 0111, .link_count = 1, .is_sealed = true}));
  }
  // LoopbackClient::probe_directory_lock(). An absent name is never revalidated without the lock.
  if (!is_handle && key.parent_id != kNodeDirectoryId) {
    anonymous_lookups_.record_directory_lock(key.parent_id);
    return make_error(node_id == key.parent_id ? ENOENT : EXDEV);
  }
  Attributes attributes = TRY(file_system_.get_attributes(root, nodes_.get_info(node_id).inode));
  if (const auto file = nodes_.find_file(node_id);
      file && file->refresh_thread_id.load() == context.request.header.pid) {
    file->limit_refresh_size(attributes);
  }
  const bool is_valid_id = (node_id & kAliasBit) != 0 || node_id == get_primary_id(attributes);
  if (is_handle && (attributes.link_count == 0 || !is_valid_id)) return make_error(ESTALE);
  add_lookup(context, node_id, attributes);
  return context.request.write_reply(
      encode_entry(node_id, report_lookup(context, node_id, attributes)));
}

// The kernel takes any error for the removal of the name: it ends getcwd() below it, and detaches
// the mounts there. So a known directory is confirmed if a further request of the call is certain,
// and that request fails.
Reply PoolHandler::reply_to_failed_lookup(const RequestContext& context, const BindingKey& key,
                                          const Error& error) {
  if (is_lookup_result(error)) {
    directories_.unbind_name(key);
    const bool is_miss_cacheable =
        error.code == ENOENT && context.node.is_sealed &&
        (has_kernel_permissions_ || context.node.is_sealed_and_world_searchable);
    if (!is_miss_cacheable) return tl::make_unexpected(error);
    return context.request.write_reply(encode_entry(0, {}, kUnlimitedNameTimeout));
  }
  if (!directories_.has_entry(key)) return tl::make_unexpected(error);
  context.request.prepare_wait();
  const uint32_t thread_id = context.request.header.pid;
  const auto is_known_directory = [&](std::string_view name) {
    return directories_.has_entry({key.parent_id, name});
  };
  // After EINTR, the kernel or a stopping daemon would fail the next request, if there is any.
  // The next request of a caller with kAnonymousThreadId cannot be told from that of another.
  if (thread_id == kAnonymousThreadId || error.code == EINTR ||
      !is_further_request_certain(thread_id, key.name, is_known_directory)) {
    return tl::make_unexpected(choose_lookup_error(context, key, error));
  }
  const std::optional<DentryMirror::Link> link = directories_.rebind_name(key);
  if (!link) return tl::make_unexpected(error);
  const std::optional<std::string> signature = read_call_signature(thread_id);
  threads_.access_record(thread_id, [&](ThreadRecord& record) {
    record.record_lookup(key, link->inode, link->node_id);
    record.deferred_error = error;
    if (signature && std::exchange(record.unverified_call_signature, signature) != signature)
      record.unverified_names.clear();
    record.unverified_names[link->node_id] = {key.parent_id, context.node.inode,
                                              std::string(key.name), link->inode};
  });
  std::ignore = invalidate_attributes(device_, link->node_id);
  return context.request.write_reply(encode_entry(link->node_id, {.mode = S_IFDIR}));
}

// Returns the error that ends a call at the known directory `key`. ENOMEM is the one error that
// removes no name and that programs do not retry. A host that was fenced or has lost its pool has
// no use for the kernel's entry, so it reports `error` itself unless that would detach a mount.
Error PoolHandler::choose_lookup_error(const RequestContext& context, const BindingKey& key,
                                       const Error& error) {
  if (error.kind == ErrorKind::kCorruption) {
    spdlog::error("FUSE request {} failed: {}", int{FUSE_LOOKUP}, describe_error(error));
  } else if (error.code == EIO && !error.is_outage &&
             mount_monitor_.check_rename(key, key, RenameMode::kExchange,
                                         context.request.prepare_wait)) {
    directories_.unbind_name(key);
    return error;
  }
  return {ENOMEM, error.message, error.is_outage};
}

// A call can outlast the deferred error of a confirmed directory: a rename has two paths, an RMDIR
// goes to the parent, and the kernel repeats a failed revalidation as a lookup. If the outage has
// ended by then, this repeats the lookups of such directories. Its error, ENOMEM, ends the call
// whatever the request is.
Result<void> PoolHandler::verify_directory_names(RequestContext& context) {
  if (context.deferred_error || context.unverified_names.empty()) return {};
  const auto signature = read_call_signature(context.request.header.pid);
  const auto end_earlier_call = [&](ThreadRecord& record) {
    const bool is_other_call = signature && signature != record.unverified_call_signature;
    if (is_other_call) record.unverified_names.clear();
    return is_other_call;
  };
  if (threads_.access_record(context.request.header.pid, end_earlier_call)) return {};
  const Caller root{.stop_token = context.caller.stop_token};
  Result<void> result;
  for (const auto& [node_id, name] : context.unverified_names) {
    const Result<Attributes> child = file_system_.lookup(root, name.parent, name.name);
    if (!child && !is_lookup_result(child.error())) {
      context.deferred_error = child.error();
      return {};
    }
    if (!child || child->inode != name.inode) result = make_error(ENOMEM);
  }
  threads_.access_record(context.request.header.pid, [&](ThreadRecord& record) {
    for (const auto& [node_id, name] : context.unverified_names)
      record.unverified_names.erase(node_id);
  });
  return result;
}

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

bool PoolHandler::is_name_gone(const RequestContext& context, const FoundName& name) {
  const Result<Attributes> current = file_system_.lookup(
      {.stop_token = context.caller.stop_token}, nodes_.get_info(name.parent_id).inode, name.name);
  return !current || current->inode != name.inode;
}

// Succeeds only if the LOOKUP's call does not hold the exclusive lock of the parent.
Result<void> PoolHandler::probe_parent_lock(const RequestContext& context) {
  const std::stop_token stop_token = context.request.prepare_wait();
  const uint64_t parent_id = context.request.header.nodeid;
  const DirectoryPath path = TRY(paths_.find_path({.stop_token = stop_token}, parent_id));
  return client_.probe_directory_lock(path, parent_id, stop_token);
}

// Returns true only if the LOOKUP is a revalidation, since any other blocks a second one of `key`.
bool PoolHandler::probe_name(const RequestContext& context, const BindingKey& key) {
  const std::stop_token stop_token = context.request.prepare_wait();
  const Result<DirectoryPath> path = paths_.find_path({.stop_token = stop_token}, key.parent_id);
  return path && client_.probe_name(*path, std::string(key.name), stop_token);
}

// Any call of a thread that cannot be inspected may get that alias, which has pages and a size of
// its own. ESTALE makes the kernel repeat the call's lookup, which then finds the file's usual
// node.
Result<void> PoolHandler::refuse_rename_alias(const RequestContext& context, FileNode* file) {
  if (file == nullptr || !file->is_unused_rename_alias.exchange(false)) return {};
  threads_.access_record(context.request.header.pid, std::mem_fn(&ThreadRecord::end_system_call));
  return make_error(ESTALE);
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
  if (!directories_.is_move(key, directory) || !is_repetition) return 0;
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

DentryMirror::Binding PoolHandler::bind_node(const RequestContext& context, const BindingKey& key,
                                             const Attributes& attributes,
                                             DentryMirror::Clock::time_point load_time,
                                             bool needs_alias) {
  const uint32_t thread_id = context.request.header.pid;
  DentryMirror::Binding binding{nodes_.choose_file_id(attributes)};
  const bool is_anonymous =
      context.request.header.opcode == FUSE_LOOKUP && uses_anonymous_lookups(thread_id, attributes);
  // The kernel repeats a call only once, so the rest of its path must attempt no move.
  const bool is_retry =
      is_anonymous && anonymous_lookups_.take_retry(context.node.inode, key.parent_id);
  if (S_ISDIR(attributes.mode) && !attributes.is_sealed) {
    const uint64_t refused_id =
        needs_alias || (is_retry && directories_.is_move(key, attributes.inode))
            ? DentryMirror::kAnyNodeId
            : find_refused_node(context, key, attributes.inode);
    binding =
        directories_.bind_directory(key, attributes, context.rename_version, load_time, refused_id,
                                    {thread_id, context.start_time, is_own_request(context)});
    // This precedes record_name(): `key` may be a rename's source while the alias is in use.
    if (needs_alias)
      anonymous_lookups_.record_alias(key.parent_id, attributes.inode, binding.node_id);
    if (is_retry || (is_anonymous && refused_id != 0))
      anonymous_lookups_.record_retry(attributes.inode, binding.node_id);
  } else {
    directories_.unbind_name(key);
    add_lookup(context, binding.node_id, attributes);
  }
  if (is_anonymous) {
    anonymous_lookups_.record_name(key, attributes.inode, binding.node_id,
                                   S_ISDIR(attributes.mode));
    if (binding.is_move) anonymous_lookups_.record_move(attributes.inode, binding.node_id);
  }
  threads_.access_record(thread_id, [&](ThreadRecord& record) {
    record.record_lookup(key, attributes.inode, binding.node_id);
    record.owner = attributes.uid;
    if (S_ISDIR(attributes.mode) && !attributes.is_sealed && thread_id != kAnonymousThreadId) {
      record.replied_directory_id = binding.node_id;
      record.is_reply_move = binding.is_move;
      record.had_move |= binding.is_move;
    }
  });
  return binding;
}

std::shared_ptr<FileNode> PoolHandler::add_lookup(const RequestContext& context, uint64_t node_id,
                                                  const Attributes& attributes) {
  std::shared_ptr<FileNode> file = nodes_.add_lookup(node_id, attributes);
  const fuse_in_header& header = context.request.header;
  // link_inode() reports the attributes of a LINK, and report_lookup() those of a LOOKUP.
  if (file && header.opcode != FUSE_LINK && header.opcode != FUSE_LOOKUP) {
    file_cache_.report_attributes(*file, attributes, header.pid, context.start_time,
                                  context.request.prepare_wait);
  }
  // No invalidation makes the kernel drop this reply.
  if (file && header.opcode == FUSE_CREATE && !file->copy_size().is_exactly(attributes.size)) {
    file->update_size(
        [&](CachedSize& size) { size.add_report(attributes.size, CachedSize::Clock::now()); });
  }
  return file;
}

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
  const Attributes parent =
      TRY(file_system_.get_attributes(context.caller, nodes_.get_info(parent_id).inode));
  return find_sticky_protection_level(parent, owner, context.caller.uid);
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
