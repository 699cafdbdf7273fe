// Requests for flock and fcntl locks.
#include <fcntl.h>

#include "fuse/pool_handler.h"

namespace poolfs::fuse {
namespace {

// The kernel reports a last close() asynchronously, so its locks are released slightly after it
// returns. A non-blocking request that conflicts is repeated once, after this time.
constexpr std::chrono::milliseconds kReleaseDelay{2};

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
  Result<void> result = handle.file.set_lock(call.caller, lock, should_wait);
  if (!result && result.error().code == EAGAIN) {
    std::this_thread::sleep_for(kReleaseDelay);
    result = handle.file.set_lock(call.caller, lock, should_wait);
  }
  if (result && !lock.is_flock && lock.type != LockType::kUnlock) {
    lock_owners_.add_owner(call.node.inode, lock.owner, arguments.fh);
  }
  return make_empty_reply(result);
}

// Closing any descriptor of a file releases the process's fcntl locks on it.
Reply PoolHandler::flush_file(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_flush_in>();
  HandleTable::get_handle(arguments.fh).file.save_access_times(call.caller);
  if (!lock_owners_.remove_owner(call.node.inode, arguments.lock_owner)) return 0;
  // The descriptor is closed whatever the result, so an interrupt must not stop the unlock.
  const Caller caller{.uid = call.caller.uid, .gid = call.caller.gid};
  const FileLock unlock{.type = LockType::kUnlock, .owner = arguments.lock_owner};
  return make_empty_reply(
      HandleTable::get_handle(arguments.fh).file.set_lock(caller, unlock, false));
}

}  // namespace poolfs::fuse
