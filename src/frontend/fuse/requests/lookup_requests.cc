// LOOKUP, and the choice of the node that stands for a file in the kernel.
#include <fcntl.h>

#include "frontend/caller/path_inspection.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/reply_encoding.h"

namespace poolfs::fuse {
namespace {

bool uses_anonymous_lookups(uint32_t thread_id, const Attributes& child) {
  return thread_id == kAnonymousThreadId && !child.is_sealed;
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
  if (auto reply = answer_removal_name(context, key.name)) return *std::move(reply);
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
  const auto image_reference =
      TRY(image_holds_->acquire_reference(child->inode, context.caller.stop_token));
  image_holds_->record_name(child->inode, key);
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
    prepare_lookup_reply(context, *file, attributes);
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
  const ResolvedPaths resolved = TRY(file_system_.resolve_paths(
      caller, {.directory = context.node.inode, .paths = {&name, 1}, .accepts_later_times = true}));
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
  const bool is_in_pool_directory = !is_handle && key.parent_id != kNodeDirectoryId;
  // LoopbackClient::probe_directory_lock(). An absent name is never revalidated without the lock.
  if (is_in_pool_directory && key.name != make_node_name(node_id)) {
    anonymous_lookups_.record_directory_lock(key.parent_id);
    return make_error(node_id == key.parent_id ? ENOENT : EXDEV);
  }
  if (is_in_pool_directory && !directory_locks_.take_expected_lookup(node_id, key.parent_id))
    return make_error(ENOENT);
  Attributes attributes = TRY(file_system_.get_attributes(root, nodes_.get_info(node_id).inode));
  // The reply takes the directory's entry from its name, and the next LOOKUP detaches its mounts.
  if (is_in_pool_directory && attributes.link_count != 0) return make_error(ENOENT);
  if (const auto file = nodes_.find_file(node_id);
      file && file->refresh_thread_id.load() == context.request.header.pid) {
    file->limit_refresh_size(attributes);
  }
  const bool is_valid_id = (node_id & kAliasBit) != 0 || node_id == get_primary_id(attributes);
  if (is_handle && (attributes.link_count == 0 || !is_valid_id)) return make_error(ESTALE);
  const auto image_reference =
      TRY(image_holds_->acquire_reference(attributes.inode, context.caller.stop_token));
  add_lookup(context, node_id, attributes);
  return context.request.write_reply(
      encode_entry(node_id, report_lookup(context, node_id, attributes)));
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
    if (S_ISREG(attributes.mode)) record.latest_file = record.latest;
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
  if (is_sealed_id(node_id)) image_holds_->add_lookup(attributes.inode);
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

}  // namespace poolfs::fuse
