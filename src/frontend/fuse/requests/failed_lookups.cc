// A LOOKUP that finds no name, or that cannot read the pool.
#include <spdlog/spdlog.h>

#include "frontend/caller/call_paths.h"
#include "frontend/caller/path_inspection.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// False if the error says nothing about the name, as for an unreachable or damaged pool.
bool is_lookup_result(const Error& error) {
  return error.code == ENOENT || error.code == ESTALE || error.code == EACCES ||
         error.code == ENAMETOOLONG || error.code == ENOTDIR;
}

}  // namespace

// The kernel takes any error for the removal of the name: it ends getcwd() below it, and detaches
// the mounts there. So a known directory is confirmed if a further request of the call is certain,
// and that request fails.
Reply PoolHandler::reply_to_failed_lookup(const RequestContext& context, const BindingKey& key,
                                          const Error& error) {
  if (is_lookup_result(error)) {
    directories_.unbind_name(key);
    if (error.code == ENOENT && mount_.get_minor_version() >= kFirstPruneMinorVersion)
      image_holds_->record_absent_name(context.node.inode, key);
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
  // A terminated daemon aborts its waits even if a thread that waits for the server has not stopped
  // the session yet. The mounts below `key` end with that session.
  if (MountSupport::is_leaving(file_system_)) return {ENOTCONN, error.message};
  if (error.kind == ErrorKind::kCorruption) {
    spdlog::error("FUSE request {} failed: {}", int{FUSE_LOOKUP}, describe_error(error));
  } else if (error.code == EIO && !error.is_outage &&
             submount_monitor_.has_mount_in_tree(key, context.request.prepare_wait) == false) {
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

}  // namespace poolfs::fuse
