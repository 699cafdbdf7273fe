// Requests on an inode as a whole.
#include "common/file_mode.h"
#include "frontend/caller/path_inspection.h"
#include "frontend/caller/write_inspection.h"
#include "frontend/fuse/lock/running_programs.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// A GETATTR for a permission check may hold a kernel lock that the write-back needs.
constexpr std::chrono::seconds kStatTimeout{2};

}  // namespace

Reply PoolHandler::get_attributes(const RequestContext& context) {
  const uint64_t node_id = context.request.header.nodeid;
  const auto file = nodes_.find_file(node_id);
  // The refresh of a detached mount sends this request in place of a LOOKUP.
  if (file && file->refresh_thread_id.load() == context.request.header.pid) {
    Attributes attributes = TRY(file_system_.get_attributes(context.caller, context.node.inode));
    file->limit_refresh_size(attributes);
    file_cache_.report_attributes(*file, attributes, context.request.header.pid, context.start_time,
                                  context.request.prepare_wait);
    return write_attributes(context.request, add_pending_link(context, node_id, attributes));
  }
  // With a handle, the kernel wants only the size: for a read that reaches the end, or for lseek().
  const bool has_handle =
      (context.request.take_arguments<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) != 0;
  if (file && file->has_immutable_pages && has_handle) {
    if (const Attributes attributes = file->copy_attributes(); attributes.is_immutable) {
      return write_attributes(context.request, attributes);
    }
  }
  // Saving a store sets the mtime, which stat() of a path should show.
  const bool may_follow_lookup =
      context.request.header.pid == kAnonymousThreadId ? !has_handle : context.follows_lookup;
  if (file && may_follow_lookup && !is_own_request(context)) {
    const auto mapped_file =
        file->is_unused_rename_alias ? nodes_.find_file(static_cast<uint64_t>(file->inode)) : file;
    if (mapped_file) {
      TRY(file_cache_.write_back_dirty_pages(*mapped_file, context.request.prepare_wait,
                                             kStatTimeout));
      TRY(file_cache_.take_status_error(*mapped_file));
    }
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
        TRY(MountSupport::get_directory_state(file_system_, context.caller, context.node.inode));
    if (should_reuse_pins)
      directories_.store_pinned_attributes(node_id, state.attributes, context.start_time);
    TRY(repair_path(context, state.rename_version));
    return write_attributes(context.request, state.attributes);
  }
  Attributes attributes = TRY(file_system_.get_attributes(context.caller, context.node.inode));
  const bool is_size_unused =
      !is_own_request(context) && TRY(prepare_status_reply(context, *file, attributes, has_handle));
  // During a local truncation or extension, Linux 7.3 replaces the reply's size with its own.
  attributes = file->choose_status(attributes);
  attributes.size = file_cache_.report_attributes(*file, attributes, context.request.header.pid,
                                                  context.start_time, context.request.prepare_wait,
                                                  is_size_unused);
  // The caller gets the true link count, but the kernel must not cache it before its decrement.
  if (attributes.link_count > 0 && file->has_pending_unlink(context.request.header.pid) &&
      file->has_current_attributes(attributes)) {
    std::ignore = invalidate_attributes(device_, node_id);
  }
  return write_attributes(context.request, attributes);
}

// lseek() and a permission check use what the kernel caches, even if it drops the reply.
// Returns true for a permission check that has had no refresh.
Result<bool> PoolHandler::prepare_status_reply(const RequestContext& context, FileNode& file,
                                               const Attributes& attributes, bool has_handle) {
  const uint32_t thread_id = context.request.header.pid;
  const PrepareWait& prepare_wait = context.request.prepare_wait;
  HeldLock held_lock = HeldLock::kNone;
  std::optional<IdleInodeLock> inode_lock;
  // True if the reply itself can give link() the permissions, with the size that the kernel has.
  const auto can_use_reply = [&] {
    return held_lock == HeldLock::kDirectory && file.copy_size().is_known();
  };
  if (!file.has_current_attributes(attributes)) {
    prepare_wait();
    // Only lseek() sends the handle of a file with direct I/O, and it holds the inode's lock.
    if (has_handle) held_lock = HeldLock::kFile;
    if (!has_handle && has_kernel_permissions_)
      held_lock = find_lock_of_permission_check(thread_id);
    if (held_lock == HeldLock::kFile) inode_lock.emplace(file);
    // Such a caller may hold the inode's lock too.
    if (thread_id == kAnonymousThreadId && has_kernel_permissions_ &&
        file_cache_.has_applied_anonymous_reply(file, attributes, prepare_wait)) {
      return false;
    }
    if (held_lock == HeldLock::kDirectory && file.has_current_permissions(attributes)) return true;
    // A refresh would wait for the root's lock, to look up its hidden directory.
    if (can_use_reply() && node_directory_lookup_count_ == 0 &&
        threads_.access_record(thread_id, std::mem_fn(&ThreadRecord::lookup_parent_id)) ==
            FUSE_ROOT_ID) {
      return true;
    }
  }
  Result<void> result;
  if (file.handle_count > 0 && file.has_pages()) {
    result = file_cache_.synchronize_file(file, attributes, prepare_wait);
  } else if (attributes.is_immutable) {
    // Such a file takes no store, so without a path to the mount the reply may give the size.
    result = file_cache_.refresh_attributes(file, attributes, prepare_wait).map([](bool) {});
  } else {
    result = file_cache_.synchronize_size(file, attributes, prepare_wait);
  }
  // Likewise if link() has locked the root, and the hidden directory's FORGET was still queued.
  if (!result && result.error().code == ESTALE && can_use_reply()) return true;
  return result.map([] { return false; });
}

// The reply to a LOOKUP gives the kernel no new size, so this refreshes what its call needs.
void PoolHandler::prepare_lookup_reply(const RequestContext& context, FileNode& file,
                                       const Attributes& attributes) {
  if (attributes.is_immutable || is_own_request(context)) return;
  const uint32_t thread_id = context.request.header.pid;
  file.confirm_replies(thread_id);
  // truncate() compares RLIMIT_FSIZE with the kernel's size, and sends no other request before
  // that. Other calls may hold the root's lock, which a refresh needs for its hidden directory.
  const auto needs_size = [&] {
    if (has_kernel_permissions_ || file.handle_count > 0 ||
        file.copy_size().is_exactly(attributes.size)) {
      return false;
    }
    context.request.prepare_wait();
    return is_thread_truncating(thread_id, false).value_or(node_directory_lookup_count_ > 0);
  };
  // An error of the LOOKUP would remove the kernel's entry.
  if (FileCache::would_withhold_permissions(file, attributes) || needs_size())
    std::ignore = file_cache_.refresh_attributes(file, attributes, context.request.prepare_wait);
}

// The caller may go on to "..". Not even a LOOKUP as the thread's previous request proves that the
// directory's path is current: it can belong to an earlier call, such as an open with O_PATH.
Result<void> PoolHandler::repair_path(const RequestContext& context,
                                      DentryMirror::Version version) {
  if (is_own_request(context)) return {};
  // If the node is replaced during the call that has looked it up, programs may enter the new one.
  return paths_.repair_node(context.caller,
                            {context.request.header.pid, !context.follows_directory_reply},
                            context.request.header.nodeid, context.request.prepare_wait, version);
}

Reply PoolHandler::set_attributes(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_setattr_in>();
  const AttributeUpdate update = decode_attribute_update(arguments);
  const auto file = nodes_.find_file(context.request.header.nodeid);
  const auto apply_update = [&]() -> Result<Attributes> {
    if ((arguments.valid & FATTR_FH) == 0 && file && update.size == 0)
      return truncate_to_zero(context, *file, update);
    if ((arguments.valid & FATTR_FH) == 0) {
      return retry_while_running(context.request.prepare_wait, [&] {
        return file_system_.set_attributes(context.caller, context.node.inode, update);
      });
    }
    Handle& handle = HandleTable::get_handle(arguments.fh);
    return update.size && handle.node ? truncate_handle(context, handle, update)
                                      : handle.file.set_attributes(context.caller, update);
  };
  TRY(refuse_rename_alias(context, file.get()));
  if (file && has_execute_bit(update.mode.value_or(0))) mark_open_writers(*file, context.caller);
  // The write-back of an earlier store would overwrite the time.
  if (file && update.modify_time)
    TRY(file_cache_.flush_dirty_pages(*file, context.request.prepare_wait));
  if (file && update.size) {
    TRY(FileCache::wait_for_blocked_read(*file, *update.size, context.request.prepare_wait));
    TRY(file_cache_.save_retained_stores(file->inode, context.request.prepare_wait));
  }
  // An error only leaves the stores at risk of a discard, which their saving reports.
  const auto confirm_mapping_lock = [&] {
    if (file && (arguments.valid & FATTR_FH) == 0)
      std::ignore = file_cache_.confirm_mapping_lock(*file, context.request.prepare_wait);
  };
  confirm_mapping_lock();
  const Attributes attributes =
      TRY(file ? file_cache_.run_forced_change(*file, context.request, update.size.has_value(),
                                               apply_update)
               : apply_update());
  confirm_mapping_lock();
  return context.request.write_reply(encode_attributes(attributes));
}

// An open with O_TRUNC sends the request of truncate(path, 0), without its new handle. Unlike that
// call, it must set the modification time of an empty file too.
Result<Attributes> PoolHandler::truncate_to_zero(const RequestContext& context, FileNode& file,
                                                 AttributeUpdate update) {
  const PrepareWait& prepare_wait = context.request.prepare_wait;
  const uint32_t thread_id = context.request.header.pid;
  // No other host may start the program between its truncation and the mark.
  const auto marks = file.copy_writer_marks(thread_id);
  if (std::ranges::any_of(marks, &WriterMark::is_program))
    TRY(file_system_.check_access(context.caller, file.inode, W_OK));
  for (const auto& mark : marks) TRY(mark_writing(mark.get(), context.caller, prepare_wait));
  const bool may_be_opening =
      thread_id == kAnonymousThreadId ||
      !threads_.access_record(thread_id, std::mem_fn(&ThreadRecord::has_lookup_since_open));
  if (may_be_opening) update.modify_time = update.modify_time.value_or(kTimeNow);
  Result<Attributes> attributes = retry_while_running(prepare_wait, [&] {
    return file_system_.set_attributes(context.caller, file.inode, update);
  });
  if (attributes) std::ignore = file_cache_.take_lost_store_error(file.inode);
  return attributes;
}

// After a failed asynchronous write, the kernel truncates the file to the size that it has cached,
// which would cut off what other hosts have appended.
Result<Attributes> PoolHandler::truncate_handle(const RequestContext& context, Handle& handle,
                                                AttributeUpdate update) {
  const uint32_t thread_id = context.request.header.pid;
  const std::optional<uint32_t> failed_writer_id =
      handle.node->failed_writer_id.exchange(std::nullopt);
  TRY(mark_writing(handle.writer_mark.get(), context.caller, context.request.prepare_wait));
  const uint64_t new_size = update.size.value_or(0);
  const bool is_cached_size = handle.node->copy_size().may_have_cached(new_size);
  if (failed_writer_id || is_cached_size) update.required_size = update.size;
  const auto apply_update = [&] {
    return retry_while_running(context.request.prepare_wait,
                               [&] { return handle.file.set_attributes(context.caller, update); });
  };
  Result<Attributes> attributes = apply_update();
  if (attributes || attributes.error().code != ECANCELED) return attributes;
  context.request.prepare_wait();
  // A worker of io_uring runs both writes and truncations, and a submission can be an old one.
  std::optional<bool> is_truncating;
  if (!TRY(has_truncation_submission(thread_id, new_size))) {
    is_truncating = is_thread_truncating(thread_id, failed_writer_id == thread_id);
  } else if (!is_cached_size && !handle.node->may_failed_write_extend) {
    is_truncating = true;
  }
  if (!is_truncating) {
    // The housekeeping gives the kernel the current size, and then a repeated call succeeds.
    handle.node->update_size([](CachedSize& size) { size.extend_to(0); });
    return make_error(EAGAIN);
  }
  update.required_size.reset();
  return *is_truncating ? apply_update()
                        : file_system_.get_attributes(context.caller, context.node.inode);
}

Reply PoolHandler::check_access(const RequestContext& context) {
  const auto mask = static_cast<int>(context.request.take_arguments<fuse_access_in>().mask);
  return make_empty_reply(file_system_.check_access(context.caller, context.node.inode, mask));
}

Reply PoolHandler::read_symlink(const RequestContext& context) {
  TRY(check_sticky_protection(context, "symlinks"));
  const std::string target = TRY(file_system_.read_symlink(context.caller, context.node.inode));
  // The kernel would follow a cached target without a request, which records no use. The
  // invalidation waits for the page's lock, and so for this reply.
  const auto attributes = context.node.is_sealed
                              ? Result<Attributes>()
                              : file_system_.get_attributes(context.caller, context.node.inode);
  if (attributes && attributes->cache_tree != 0) {
    file_cache_.get_invalidator().start_invalidation(
        context.request.header.nodeid, 0, target.size(), std::make_shared<std::atomic<uint32_t>>());
  }
  std::memcpy(context.request.reply_buffer.data(), target.data(), target.size());
  return target.size();
}

}  // namespace poolfs::fuse
