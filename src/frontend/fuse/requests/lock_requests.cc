// Requests for flock and fcntl locks.
#include <fcntl.h>

#include "frontend/fuse/pool_handler.h"
#include "fs/mount_support.h"
#include "poolfs/abort_scope.h"

namespace poolfs::fuse {
namespace {

// 2 to 2.25 s, which covers a conflicting request's wait. If the mark ends while the closing thread
// is descheduled, a request that follows the close is refused.
constexpr int kClosingTickCount = 9;

LockType decode_lock_type(uint32_t type) {
  if (type == F_UNLCK) return LockType::kUnlock;
  return type == F_RDLCK ? LockType::kShared : LockType::kExclusive;
}

FileLock decode_lock(const fuse_lk_in& arguments) {
  return {.type = decode_lock_type(arguments.lk.type),
          .is_flock = (arguments.lk_flags & FUSE_LK_FLOCK) != 0,
          .owner = arguments.owner,
          .pid = arguments.lk.pid,
          .first_byte = arguments.lk.start,
          .last_byte = arguments.lk.end};
}

// Fails if the stores of the handle's own file have been discarded since the previous call.
Result<void> check_discarded_stores(Handle& handle) {
  if (!handle.node || !handle.is_read_write) return {};
  const uint32_t discard_count = handle.node->discard_count;
  if (handle.locked_discard_count.exchange(discard_count) == discard_count) return {};
  return make_error(handle.node->write_back_errno, "stores through a mapping have been lost");
}

// For another thread than that of `request`, which it may outlast.
PrepareWait make_deferred_wait(const Request& request) {
  return [token = request.session_stop_source->get_token()] { return token; };
}

}  // namespace

Reply PoolHandler::find_conflicting_lock(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_lk_in>();
  TRY(closing_tasks_.wait_for_deferred_tasks(context.caller.stop_token));
  const std::optional<FileLock> conflict =
      TRY(HandleTable::get_handle(arguments.fh)
              .file.find_conflicting_lock(context.caller, decode_lock(arguments)));
  fuse_lk_out reply{};
  reply.lk.type = F_UNLCK;
  if (conflict) {
    reply.lk.start = conflict->first_byte;
    reply.lk.end = conflict->last_byte;
    reply.lk.type = conflict->type == LockType::kShared ? F_RDLCK : F_WRLCK;
    reply.lk.pid = conflict->pid;
  }
  return context.request.write_reply(reply);
}

Reply PoolHandler::set_lock(const RequestContext& context, bool should_wait) {
  const auto arguments = context.request.take_arguments<fuse_lk_in>();
  const FileLock lock = decode_lock(arguments);
  Handle& handle = HandleTable::get_handle(arguments.fh);
  if (lock.type != LockType::kUnlock)
    TRY(closing_tasks_.wait_for_deferred_tasks(context.caller.stop_token));
  // The next holder must find the stores through a mapping, and this one the previous holder's.
  if (lock.type != LockType::kExclusive)
    TRY(file_cache_.flush_all_dirty_pages(context.request.prepare_wait));
  // A request that an outage ends may have set the lock, which close() must then release.
  if (is_remote_ && !lock.is_flock && lock.type != LockType::kUnlock) {
    lock_owners_.add_owner(context.node.inode, lock.owner, arguments.fh);
  }
  if (lock.type == LockType::kUnlock) {
    confirmed_locks_.record_request(context.node.inode, arguments.fh, lock);
  }
  if (!should_wait || lock.type == LockType::kUnlock) {
    TRY(handle.file.set_lock(context.caller, lock, false));
    lock_waiters_.wake_waiters(context.node.inode);
  } else if (lock_waiters_.has_waiters(context.node.inode) ||
             !TRY(LockQueue::try_lock_in_order(handle.file, lock, context.caller.stop_token))) {
    defer_lock_request(context.request, arguments.fh, lock);
    return 0;
  }
  if (lock.type == LockType::kUnlock) {
    return handle.has_set_lock ? make_empty_reply(check_discarded_stores(handle)) : 0;
  }
  return finish_locking(arguments.fh, lock, make_uninterruptible_wait(context.request));
}

void PoolHandler::defer_lock_request(Request& request, uint64_t handle_id, const FileLock& lock) {
  request.start_deferred_wait = [=, this, &request](const SendReply& send_reply) {
    const PrepareWait prepare_wait = make_deferred_wait(request);
    lock_waiters_.add_waiter(
        HandleTable::get_handle(handle_id).file, lock, request.stop_token,
        [=, this, abort_token = request.abort_token](const Result<void>& result) {
          const AbortScope abort_scope(abort_token);
          send_reply(result ? finish_locking(handle_id, lock, prepare_wait)
                            : make_empty_reply(result));
        });
  };
}

// The lock is set, so no interrupt may end the waits of `prepare_wait`.
Reply PoolHandler::finish_locking(uint64_t handle_id, const FileLock& lock,
                                  const PrepareWait& prepare_wait) {
  Handle& handle = HandleTable::get_handle(handle_id);
  const InodeNumber inode = handle.file.get_initial_attributes().inode;
  if (!handle.has_set_lock.exchange(true) && handle.node && handle.is_read_write) {
    handle.locked_discard_count = handle.node->discard_count.load();
    handle.node->add_lock_holder({handle.shared_from_this(), &handle.file});
  }
  if (!lock.is_flock) lock_owners_.add_owner(inode, lock.owner, handle_id);
  const auto synchronize_files = [&]() -> Result<void> {
    // This follows the grant, since a fence could intervene between an earlier check and the grant.
    if (!lock.is_flock) TRY(check_owner_locks(handle, lock.owner, {}));
    if (handle.node) {
      const Attributes attributes = TRY(file_system_.get_attributes({}, inode));
      TRY(file_cache_.synchronize_file(*handle.node, attributes, prepare_wait));
    }
    return file_cache_.synchronize_all_pages(prepare_wait);
  };
  const Result<void> result = synchronize_files();
  if (result) {
    confirmed_locks_.record_request(inode, handle_id, lock);
    return 0;
  }
  // After an outage, an unlock takes effect when the server is back.
  for (const FileLock& unlock : confirmed_locks_.make_rollback(inode, lock)) {
    std::ignore = handle.file.set_lock({}, unlock, false);
  }
  lock_waiters_.wake_waiters(inode);
  return make_empty_reply(result);
}

Result<void> PoolHandler::check_owner_locks(Handle& handle, uint64_t owner, const Caller& caller) {
  if (!handle.has_set_lock) return {};
  const InodeNumber inode = handle.file.get_initial_attributes().inode;
  std::vector<std::shared_ptr<Handle>> holders;
  confirmed_locks_.visit_owner_handles(inode, owner, [&](uint64_t handle_id) {
    Handle& holder = HandleTable::get_handle(handle_id);
    if (&holder != &handle) holders.push_back(holder.shared_from_this());
  });
  for (const auto& holder : holders) {
    if (!TRY(MountSupport::has_intact_locks(holder->file, caller))) {
      return make_error(EIO, "an fcntl lock of owner {:x} on inode {} was broken", owner,
                        to_integer(inode));
    }
  }
  return {};
}

Result<void> PoolHandler::mark_locks_closing(Handle& handle, const Caller& caller) {
  const auto lock = TRY(lock_unless_aborted(handle.closing_mutex));
  Result<void> result = MountSupport::set_closing(handle.file, caller, true);
  handle.closing_tick_count = kClosingTickCount;
  lock_waiters_.wake_waiters(handle.file.get_initial_attributes().inode);
  return result;
}

// Closing any descriptor of a file releases the process's fcntl locks on it. The last close of a
// handle also releases its other locks, but only a RELEASE after close() has returned says so.
Reply PoolHandler::flush_file(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_flush_in>();
  Handle& handle = HandleTable::get_handle(arguments.fh);
  // Every exec() closes inherited descriptors, which must not wait for a server. RELEASE saves too.
  if (!is_remote_) MountSupport::save_access_times(handle.file, context.caller);
  // The descriptor is closed whatever the result, so an interrupt must not stop these calls.
  const Caller caller{.uid = context.caller.uid, .gid = context.caller.gid};
  const bool has_record_locks = lock_owners_.remove_owner(context.node.inode, arguments.lock_owner);
  const bool ends_record_locks =
      has_record_locks &&
      confirmed_locks_.record_request(context.node.inode, arguments.fh,
                                      {.type = LockType::kUnlock, .owner = arguments.lock_owner});
  Result<void> write_back;
  if (handle.is_read_write) {
    if (handle.node) file_cache_.check_dropped_pages(*handle.node, context.request.prepare_wait);
    write_back = file_cache_.save_retained_stores(context.node.inode, context.request.prepare_wait)
                     .and_then([&] { return handle.check_write_back(); });
  }
  if (handle.writer_mark && handle.writer_mark->record_close()) {
    const auto announce_close =
        std::bind_front(&WriterMark::announce_close, handle.writer_mark, Caller{});
    // A host notices an outage only after seconds, and each exec() sends this request.
    constexpr std::chrono::milliseconds kAnnouncementTimeout{200};
    // An error is ignored, since the RELEASE removes the mark.
    std::ignore = is_remote_ ? closing_tasks_.run_task(announce_close, kAnnouncementTimeout)
                             : announce_close();
  }
  if (!has_record_locks && !handle.has_set_lock) return make_empty_reply(write_back);
  const auto release = std::bind_front(
      &PoolHandler::release_closed_locks, this, handle.shared_from_this(), caller,
      has_record_locks ? std::optional(arguments.lock_owner) : std::nullopt, ends_record_locks);
  const auto deferred_release = std::bind_front(release, make_deferred_wait(context.request));
  const Result<void> result = has_record_locks || !is_remote_
                                  ? release(make_uninterruptible_wait(context.request))
                                  : closing_tasks_.run_task(deferred_release);
  // An exiting process does not wait, but its locks must last until the stores are saved.
  if (!result && is_stopped_or_aborted({})) closing_tasks_.defer_task(deferred_release);
  return make_empty_reply(result ? write_back : result);
}

Result<void> PoolHandler::release_closed_locks(const std::shared_ptr<Handle>& handle,
                                               const Caller& caller,
                                               std::optional<uint64_t> record_lock_owner,
                                               bool ends_record_locks,
                                               const PrepareWait& prepare_wait) {
  Result<void> saving = file_cache_.flush_all_dirty_pages(prepare_wait);
  if (!saving && is_stopped_or_aborted({})) return saving;
  // After the RELEASE, the end of this task closes the handle.
  if (ends_record_locks || handle->was_released_with_locks) {
    file_cache_.save_or_discard_retained_stores(prepare_wait);
  }
  if (record_lock_owner) {
    TRY(handle->file.set_lock(caller, {.type = LockType::kUnlock, .owner = *record_lock_owner},
                              false));
  }
  TRY(mark_locks_closing(*handle, caller));
  return saving;
}

// A RELEASE must not wait for a write-back, since it occupies one of the slots that WRITEs need.
void PoolHandler::defer_lock_release(const Request& request,
                                     const std::shared_ptr<Handle>& handle) {
  request.prepare_wait();
  closing_tasks_.defer_task([this, handle, prepare_wait = make_deferred_wait(request)] {
    Result<void> saving = file_cache_.save_all_stores(prepare_wait);
    if (handle->was_released_with_locks) file_cache_.save_or_discard_retained_stores(prepare_wait);
    return saving;
  });
}

}  // namespace poolfs::fuse
