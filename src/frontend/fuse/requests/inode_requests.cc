// Requests on an inode as a whole.
#include "frontend/caller/syscall_inspection.h"
#include "frontend/fuse/lock/running_programs.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/reply_encoding.h"

namespace poolfs::fuse {
namespace {

// A GETATTR for a permission check may hold a kernel lock that the write-back needs.
constexpr std::chrono::seconds kStatTimeout{2};

}  // namespace

Reply PoolHandler::get_attributes(const RequestContext& context) {
  const uint64_t node_id = context.request.header.nodeid;
  const auto file = nodes_.find_file(node_id);
  // With a handle, the kernel wants only the size: for a read that reaches the end, or for lseek().
  if (file && file->has_immutable_pages &&
      (context.request.take_arguments<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) != 0) {
    if (const Attributes attributes = file->copy_attributes(); attributes.is_immutable) {
      return write_attributes(context.request, attributes);
    }
  }
  // Saving a store sets the mtime, which stat() of a path should show.
  if (file && context.follows_lookup && !is_own_request(context)) {
    TRY(file_cache_.write_back_dirty_pages(*file, context.request.prepare_wait, kStatTimeout));
  }
  // A permission check uses only the mode and the owner, which a pin has fixed.
  const bool should_reuse_pins = is_remote_ && has_kernel_permissions_ && !file;
  if (should_reuse_pins) {
    const std::optional<Attributes> pinned = directories_.find_pinned_attributes(node_id);
    if (pinned && is_thread_checking_permission(context.request.header.pid)) {
      TRY(repair_path(context));  // A rename may have preceded the pin.
      return write_attributes(context.request, *pinned);
    }
  }
  if (!file) {
    const DirectoryState state =
        TRY(file_system_.get_directory_state(context.caller, context.node.inode));
    if (should_reuse_pins)
      directories_.store_pinned_attributes(node_id, state.attributes, context.start_time);
    TRY(repair_path(context, state.rename_version));
    return write_attributes(context.request, state.attributes);
  }
  const Attributes attributes =
      TRY(file_system_.get_attributes(context.caller, context.node.inode));
  // The kernel does not take a new size from this reply then, so it gets that separately.
  if (file->handle_count > 0 && file->has_pages() && !is_own_request(context)) {
    TRY(file_cache_.synchronize_file(*file, attributes, context.request.prepare_wait));
  }
  file_cache_.report_attributes(*file, attributes, context.request.header.pid, context.start_time);
  return write_attributes(context.request, attributes);
}

// The caller may go on to "..". Not even a LOOKUP as the thread's previous request proves that the
// directory's path is current: it can belong to an earlier call, such as an open with O_PATH.
Result<void> PoolHandler::repair_path(const RequestContext& context,
                                      DentryMirror::Version version) {
  if (is_own_request(context)) return {};
  return paths_.repair_node(context.caller, context.request.header.nodeid,
                            context.request.prepare_wait, version);
}

Reply PoolHandler::set_attributes(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_setattr_in>();
  const AttributeUpdate update = decode_attribute_update(arguments);
  const auto apply_update = [&]() -> Result<Attributes> {
    if ((arguments.valid & FATTR_FH) == 0) {
      return retry_while_running(context.request.prepare_wait, [&] {
        return file_system_.set_attributes(context.caller, context.node.inode, update);
      });
    }
    Handle& handle = HandleTable::get_handle(arguments.fh);
    return update.size && handle.node ? truncate_handle(context, handle, update)
                                      : handle.file.set_attributes(context.caller, update);
  };
  const auto file = nodes_.find_file(context.request.header.nodeid);
  // The write-back of an earlier store would overwrite the time.
  if (file && update.modify_time)
    TRY(file_cache_.flush_dirty_pages(*file, context.request.prepare_wait));
  Attributes attributes = TRY(apply_update());
  if (file) {
    // The kernel drops every page if this reply changes its size, which no caller sees.
    if (file->has_mapping && !update.size) {
      attributes.size = std::min(attributes.size, file->copy_size().get_upper_bound());
    }
    file->set_attributes(attributes);
    file->update_size([&](CachedSize& size) { size.truncate_to(attributes.size, false); });
  }
  return context.request.write_reply(encode_attributes(attributes));
}

// After a failed asynchronous write, the kernel truncates the file to the size that it has cached,
// which would cut off what other hosts have appended.
Result<Attributes> PoolHandler::truncate_handle(const RequestContext& context, Handle& handle,
                                                AttributeUpdate update) {
  const uint32_t thread_id = context.request.header.pid;
  const std::optional<uint32_t> failed_writer_id =
      handle.node->failed_writer_id.exchange(std::nullopt);
  if (failed_writer_id || handle.node->copy_size().is_possible(update.size.value_or(0))) {
    update.required_size = update.size;
  }
  Result<Attributes> attributes = handle.file.set_attributes(context.caller, update);
  if (attributes || attributes.error().code != ECANCELED) return attributes;
  const std::optional<bool> is_truncating =
      is_thread_truncating(thread_id, failed_writer_id == thread_id);
  if (!is_truncating) {
    // The housekeeping gives the kernel the current size, and then a repeated call succeeds.
    handle.node->update_size([](CachedSize& size) { size.extend_to(0); });
    return make_error(EAGAIN);
  }
  update.required_size.reset();
  return *is_truncating ? handle.file.set_attributes(context.caller, update)
                        : file_system_.get_attributes(context.caller, context.node.inode);
}

Reply PoolHandler::check_access(const RequestContext& context) {
  const auto mask = static_cast<int>(context.request.take_arguments<fuse_access_in>().mask);
  return make_empty_reply(file_system_.check_access(context.caller, context.node.inode, mask));
}

Reply PoolHandler::read_symlink(const RequestContext& context) {
  TRY(check_sticky_protection(context, "symlinks"));
  const std::string target = TRY(file_system_.read_symlink(context.caller, context.node.inode));
  std::memcpy(context.request.reply_buffer.data(), target.data(), target.size());
  return target.size();
}

}  // namespace poolfs::fuse
