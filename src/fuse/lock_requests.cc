// Requests for flock and fcntl locks.
#include <fcntl.h>

#include "fuse/pool_handler.h"

namespace poolfs::fuse {
namespace {

// Between one and two tick intervals.
constexpr int kClosingTickCount = 2;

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

PrepareWait make_uninterruptible_wait(const Request& request) {
  return [&request] {
    request.prepare_wait();
    return request.session_stop_source->get_token();
  };
}

}  // namespace

Reply PoolHandler::find_conflicting_lock(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_lk_in>();
  const std::optional<FileLock> conflict =
      TRY(HandleTable::get_handle(arguments.fh)
              .file.find_conflicting_lock(call.caller, decode_lock(arguments)));
  fuse_lk_out reply{};
  reply.lk.type = F_UNLCK;
  if (conflict) {
    reply.lk.start = conflict->first_byte;
    reply.lk.end = conflict->last_byte;
    reply.lk.type = conflict->type == LockType::kShared ? F_RDLCK : F_WRLCK;
    reply.lk.pid = conflict->pid;
  }
  return call.request.write_reply(reply);
}

Reply PoolHandler::set_lock(const Call& call, bool should_wait) {
  const auto arguments = call.request.take_arguments<fuse_lk_in>();
  const FileLock lock = decode_lock(arguments);
  Handle& handle = HandleTable::get_handle(arguments.fh);
  // The next holder must find the stores through a mapping, and this one the previous holder's.
  if (lock.type != LockType::kExclusive)
    TRY(file_cache_.save_all_stores(call.request.prepare_wait));
  TRY(handle.file.set_lock(call.caller, lock, should_wait));
  if (lock.type == LockType::kUnlock) return 0;
  handle.has_set_lock = true;
  if (!lock.is_flock) lock_owners_.add_owner(call.node.inode, lock.owner, arguments.fh);
  // The lock is set, so an interrupt must not fail the request.
  const PrepareWait prepare_wait = make_uninterruptible_wait(call.request);
  if (handle.node) {
    const Attributes attributes = TRY(file_system_.get_attributes({}, call.node.inode));
    TRY(file_cache_.synchronize_file(*handle.node, attributes, prepare_wait));
  }
  return make_empty_reply(file_cache_.synchronize_all_pages(prepare_wait));
}

// Closing any descriptor of a file releases the process's fcntl locks on it. The last close of a
// handle also releases its other locks, but only a RELEASE after close() has returned says so.
Reply PoolHandler::flush_file(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_flush_in>();
  Handle& handle = HandleTable::get_handle(arguments.fh);
  // Every exec() closes inherited descriptors, which must not wait for a server. RELEASE saves too.
  if (!is_remote_) handle.file.save_access_times(call.caller);
  // The descriptor is closed whatever the result, so an interrupt must not stop these calls.
  const Caller caller{.uid = call.caller.uid, .gid = call.caller.gid};
  const bool has_record_locks = lock_owners_.remove_owner(call.node.inode, arguments.lock_owner);
  if (!has_record_locks && !handle.has_set_lock) return 0;
  const Result<void> saving = file_cache_.save_all_stores(make_uninterruptible_wait(call.request));
  if (has_record_locks) {
    TRY(handle.file.set_lock(caller, {.type = LockType::kUnlock, .owner = arguments.lock_owner},
                             false));
  }
  const std::scoped_lock lock(handle.closing_mutex);
  const Result<void> result = handle.file.set_closing(caller, true);
  handle.closing_tick_count = kClosingTickCount;
  return make_empty_reply(result ? saving : result);
}

}  // namespace poolfs::fuse
