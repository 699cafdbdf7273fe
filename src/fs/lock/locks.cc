#include "fs/lock/locks.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/file_mode.h"
#include "common/thread/abortable_wait.h"
#include "format/clock_words.h"
#include "fs/lock/lock_queue.h"
#include "fs/lock/lock_set.h"
#include "fs/mount_support.h"
#include "fs/runtime/lease.h"
#include "host/host_table.h"

namespace poolfs {
namespace {

// Bounds the wait for the host of a closed handle to release its locks.
constexpr std::chrono::seconds kReleaseTimeout{2};

// A heartbeat has stopped once this many loads, each after a sleep, have found it unchanged. A slow
// reply counts like any other, since the server's outage stops the heartbeat too.
constexpr int kHeartbeatPollCount = 15;
constexpr std::chrono::milliseconds kHeartbeatPollInterval{100};
// Only saves the polls for a host that is evidently running.
constexpr std::chrono::nanoseconds kMinPolledHeartbeatAge = 2 * kTickInterval;

Result<Word> load_heartbeat(ReconnectingConnection& connection, HostIndex host) {
  Word heartbeat;
  auto load =
      PoolOperation::make_load(connection.get_layout().get_heartbeat(host), {&heartbeat, 1});
  TRY(connection.execute_reads({&load, 1}));
  return heartbeat;
}

// Returns true if the heartbeat of `host` has stopped, and records that.
Result<bool> poll_heartbeat(Volume& volume, const Caller& caller, HostIndex host) {
  std::optional<Word> first_heartbeat;
  for (int count = 0; count <= kHeartbeatPollCount; ++count) {
    if (count > 0) volume.get_environment().sleep_for(kHeartbeatPollInterval);
    if (is_stopped_or_aborted(caller.stop_token)) return false;
    const Word heartbeat =
        TRY(volume.run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
          return load_heartbeat(connection, host);
        }));
    if (heartbeat != first_heartbeat.value_or(heartbeat)) return false;
    first_heartbeat = heartbeat;
  }
  volume.get_stopped_heartbeats().add_heartbeat(host, *first_heartbeat);
  return true;
}

// A stopped host cannot remove a writer's mark whose handle it has closed, or whose file another
// host has written since. If its handle is still open, check_program_change() protects the program.
// Sets `late_host` if poll_heartbeat() may change the result.
Result<bool> is_obsolete_writer_mark(Context& context, const LockEntry& lock,
                                     std::optional<HostIndex>& late_host) {
  if (lock.kind != LockKind::kWriter || lock.close_sequence == 0) return false;
  const Timestamp time = context.get_time();
  const Word heartbeat = TRY(load_heartbeat(context.txn.get_connection(), lock.host));
  if (context.volume.get_stopped_heartbeats().has_heartbeat(lock.host, heartbeat)) return true;
  if (time - Heartbeat::decode(heartbeat).pool_time > kMinPolledHeartbeatAge.count())
    late_host = lock.host;
  return false;
}

Result<void> check_no_foreign_mark(Context& context, const LockSet& set, LockKind kind,
                                   std::optional<HostIndex>* late_host = nullptr) {
  for (const LockEntry& lock : set.locks) {
    if (lock.kind != kind || lock.incarnation == get_incarnation(context)) continue;
    if (TRY(load_owner_state(context, set, lock)) == HostState::kLive &&
        (late_host == nullptr || !TRY(is_obsolete_writer_mark(context, lock, *late_host)))) {
      return make_error(ETXTBSY, "host {} is {} the file", static_cast<uint32_t>(lock.host),
                        kind == LockKind::kExecution ? "running" : "writing");
    }
  }
  return {};
}

// Unlike a lock, such a mark can be set again through a handle that has lost it by a fence.
bool is_program_mark(LockKind kind) {
  return kind == LockKind::kExecution || kind == LockKind::kWriter;
}

// Returns the conflict that kept the lock from being set. Without one, sets `handles`.
Result<std::optional<LockEntry>> try_set_lock(Context& context, OpenFile& file,
                                              const FileLock& lock, LockKind kind,
                                              LockingHandles& handles,
                                              std::optional<HostIndex>* late_host = nullptr) {
  LockSet set = TRY(load_locks(context, file.get_inode_number()));
  if (lock.type != LockType::kUnlock && !is_program_mark(kind))
    TRY(check_not_broken(context, file, set));
  if (kind == LockKind::kWriter) TRY(check_no_foreign_mark(context, set, LockKind::kExecution));
  if (kind == LockKind::kExecution && !file.attributes.is_immutable) {
    TRY(check_no_foreign_mark(context, set, LockKind::kWriter, late_host));
  }
  const LockEntry request = make_lock_entry(context, file, lock, kind);
  if (const auto conflict = TRY(find_live_conflict(context, set, set.locks, request)))
    return conflict;
  LockVector locks = TRY(select_unabandoned_locks(context, set));
  for (LockEntry& other : locks) {
    if (kind == LockKind::kWriter && other.kind == kind && other.incarnation != request.incarnation)
      other.close_sequence = 1;
  }
  TRY(grant_request(context, file, locks, request));
  TRY(store_locks(context, set, locks));
  handles = list_locking_handles(context, set.inode, locks);
  return std::nullopt;
}

// One transaction of a release that may rewrite more lock records than a full pool allows in one.
// Returns true if another must follow.
using ReleaseStep = std::function<Result<bool>(Context&)>;

ReleaseStep make_unlock_step(const OpenFile& file, const FileLock& lock, LockKind kind) {
  return [attributes = file.attributes, lock, kind](Context& context) -> Result<bool> {
    // `file` may be closed by now, and any handle can release an owner's locks.
    OpenFile handle(context.volume, O_PATH);
    handle.attributes = attributes;
    const LockEntry request = make_lock_entry(context, handle, lock, kind);
    const auto is_in_range = [&](const LockEntry& entry) {
      return is_held_by_requester(entry, request) && entry.first_byte >= request.first_byte &&
             entry.last_byte <= request.last_byte;
    };
    if (TRY(remove_first_locks(context, attributes.inode, is_in_range))) return true;
    LockingHandles handles;
    TRY(try_set_lock(context, handle, lock, kind, handles));
    return false;
  };
}

// Completes a release that has failed with `error`: in steps on a full pool, and after an outage
// once the server is back. Programs retry no unlock or close(), so the lock would stay held.
Result<void> complete_release(Volume& volume, const Caller& caller, Error error,
                              const std::string& description, const ReleaseStep& step) {
  if (error.code == ENOSPC) {
    Result<bool> is_incomplete = true;
    while (is_incomplete.value_or(false))
      is_incomplete = volume.run(caller, Access::kCoordinate, step);
    if (is_incomplete) return {};
    error = is_incomplete.error();
  }
  if (error.is_outage) volume.defer_transaction(description, step);
  return tl::make_unexpected(std::move(error));
}

Result<std::optional<LockEntry>> run_lock_request(OpenFile& file, const Caller& caller,
                                                  const FileLock& lock, LockKind kind,
                                                  std::optional<HostIndex>* late_host = nullptr) {
  HeldLocks& holders = file.volume.get_held_locks();
  const uint64_t grant_count = holders.get_grant_count();
  LockingHandles handles;
  auto conflict = file.volume.run(caller, Access::kCoordinate, [&](Context& context) {
    return try_set_lock(context, file, lock, kind, handles, late_host);
  });
  if (conflict && !*conflict) {
    holders.record_releases(handles, grant_count);
    if (is_program_mark(kind)) holders.remove_handle(handles.inode, file.handle_number);
    if (lock.type != LockType::kUnlock)
      holders.record_grant(handles.inode, file.handle_number, handles.incarnation);
  }
  if (!conflict && lock.type == LockType::kUnlock) {
    const std::string description =
        fmt::format("release the lock of kind {} and owner {:x} on bytes {} to {} of inode {}",
                    static_cast<int>(kind), lock.owner, lock.first_byte, lock.last_byte,
                    to_integer(file.get_inode_number()));
    conflict = complete_release(file.volume, caller, conflict.error(), description,
                                make_unlock_step(file, lock, kind))
                   .map([] { return std::optional<LockEntry>(); });
  }
  return !conflict && conflict.error().code == ENOSPC ? make_error(ENOLCK) : conflict;
}

Result<void> set_mark(OpenFile& file, const Caller& caller, LockKind kind) {
  const FileLock mark{.type = LockType::kShared, .owner = reinterpret_cast<uintptr_t>(&file)};
  while (true) {
    std::optional<HostIndex> late_host;
    const auto result = run_lock_request(file, caller, mark, kind, &late_host);
    if (result || result.error().code != ETXTBSY || !late_host ||
        !TRY(poll_heartbeat(file.volume, caller, *late_host))) {
      return result.map([](const auto&) {});
    }
  }
}

bool is_held_mapping_lock(const LockEntry& lock) {
  return lock.kind == LockKind::kMapping && lock.state == LockState::kHeld;
}

// The holder polls the content version. That changes once only, since each change makes the
// holder's write-back start again.
Result<void> request_mapping_lock(Context& context, InodeNumber inode) {
  LockSet set = TRY(load_locks(context, inode));
  LockVector locks = TRY(select_unabandoned_locks(context, set));
  const auto holder = std::ranges::find_if(locks, is_held_mapping_lock);
  if (holder == locks.end() || holder->close_sequence != 0) return {};
  holder->close_sequence = 1;
  TRY(add_entry_to_write_set(context.txn, TRY(load_inode(context, inode)).entry));
  return store_locks(context, set, locks);
}

// Repeats `find_conflict` while `should_retry` accepts the conflict and the sum of the sleeps. A
// wait for the server may delay the holder as well, so neither it nor a pause of this host counts.
template <typename Finder, typename Predicate>
Result<std::optional<LockEntry>> wait_for_no_conflict(OpenFile& file, const Caller& caller,
                                                      const Finder& find_conflict,
                                                      const Predicate& should_retry) {
  Environment& environment = file.volume.get_environment();
  std::chrono::nanoseconds sleep_time{};
  for (auto wait = kMinLockPollInterval;; wait = std::min(2 * wait, kMaxLockPollInterval)) {
    const std::optional<LockEntry> conflict = TRY(find_conflict());
    if (!conflict || !should_retry(*conflict, sleep_time)) {
      return conflict;
    }
    if (caller.stop_token.stop_requested()) return make_error(EINTR);
    environment.sleep_for(wait);
    sleep_time += wait;
  }
}

// Like `find_conflict`, but never reports a lock whose last close() returned before this call. The
// kernel reports the last close late, so each close sets `close_sequence`, and this waits up to
// kReleaseTimeout for such a lock to disappear. A changed `close_sequence` means that the handle
// was closed again, so the earlier close was not its last.
template <typename Finder>
Result<std::optional<LockEntry>> find_lasting_conflict(OpenFile& file, const Caller& caller,
                                                       const Finder& find_conflict) {
  std::optional<LockEntry> previous;
  const auto is_closing = [&](const LockEntry& lock, std::chrono::nanoseconds elapsed) {
    const bool has_outlived_close = previous && previous->incarnation == lock.incarnation &&
                                    previous->handle == lock.handle &&
                                    previous->close_sequence != lock.close_sequence;
    previous = lock;
    return lock.close_sequence != 0 && !has_outlived_close && elapsed < kReleaseTimeout;
  };
  return wait_for_no_conflict(file, caller, find_conflict, is_closing);
}

}  // namespace

Result<void> check_handle_locks(Context& context, OpenFile& file) {
  if (file.lock_incarnation == 0) return {};
  const LockSet set = TRY(load_locks(context, file.get_inode_number()));
  TRY(check_not_broken(context, file, set));
  if (!context.txn.get_worker() || set.locks.empty()) return {};
  return context.txn.add_to_write_set(context.layout.get_slot(set.entries.front().slot));
}

Result<void> release_handle_locks(OpenFile& file) {
  const InodeNumber inode = file.get_inode_number();
  file.volume.get_held_locks().remove_handle(inode, file.handle_number);
  const auto is_of_handle = [incarnation = file.lock_incarnation.load(),
                             handle = file.handle_number.load()](const LockEntry& lock) {
    return lock.incarnation == incarnation && lock.handle == handle;
  };
  Result<void> result =
      file.volume.run({}, Access::kCoordinate, [&](Context& context) -> Result<void> {
        LockSet set = TRY(load_locks(context, inode));
        LockVector locks(set.locks, context.txn.get_arena());
        std::erase_if(locks, is_of_handle);
        return store_locks(context, set, locks);
      });
  if (result) return {};
  const ReleaseStep step = [=](Context& context) {
    return remove_first_locks(context, inode, is_of_handle);
  };
  result = complete_release(
      file.volume, {}, result.error(),
      fmt::format("release the locks of handle {}", file.handle_number.load()), step);
  // No later lock has this handle's number, and this host stays live, so nothing else ends these.
  if (is_corruption(result)) file.volume.defer_until_repaired(step);
  if (!result && result.error().is_outage) return {};
  return result;
}

Result<void> remove_abandoned_locks(Context& context, InodeNumber inode) {
  LockSet set = TRY(load_locks(context, inode));
  LockVector locks = TRY(select_unabandoned_locks(context, set));
  return store_locks(context, set, locks);
}

Result<std::optional<HostIndex>> find_mapping_host(Context& context, InodeNumber inode) {
  const LockSet set = TRY(load_locks(context, inode));
  // R2: a page fault accepts reserved blocks without a commit, so the lock stands for it.
  if (context.txn.get_worker()) TRY(add_entry_to_write_set(context.txn, set.entries.front()));
  for (const LockEntry& lock : TRY(select_unabandoned_locks(context, set))) {
    if (is_held_mapping_lock(lock)) return lock.host;
  }
  return std::nullopt;
}

Result<void> check_not_running(Context& context, const Inode& inode) {
  return check_no_foreign_mark(context, TRY(load_locks(context, inode.record.number)),
                               LockKind::kExecution);
}

Result<void> check_program_change(Context& context, const Inode& inode) {
  if (!has_execute_bit(inode.record.mode)) return {};
  LockSet set = TRY(load_locks(context, inode.record.number));
  TRY(check_no_foreign_mark(context, set, LockKind::kExecution));
  // This host makes the latest change, so its marks are not obsolete.
  LockVector locks(set.locks, context.txn.get_arena());
  for (LockEntry& lock : locks) {
    if (lock.kind == LockKind::kWriter && lock.incarnation == get_incarnation(context))
      lock.close_sequence = 0;
  }
  if (!std::ranges::equal(locks, set.locks)) return store_locks(context, set, locks);
  // R2: the change must conflict with the setting of a mark.
  return add_entry_to_write_set(context.txn, set.entries.front());
}

Result<void> File::set_lock(const Caller& caller, const FileLock& lock, bool should_wait) {
  if (!lock.is_flock && lock.first_byte > std::min(lock.last_byte, FileLock().last_byte))
    return make_error(EINVAL);
  if (should_wait && lock.type != LockType::kUnlock) {
    return LockQueue::wait_for_lock(*this, lock, caller.stop_token);
  }
  const auto try_lock = [&] {
    return run_lock_request(*state_, caller, lock, get_lock_kind(lock));
  };
  if (TRY(find_lasting_conflict(*state_, caller, try_lock))) return make_error(EAGAIN);
  return {};
}

Result<std::optional<FileLock>> File::find_conflicting_lock(const Caller& caller,
                                                            const FileLock& lock) {
  uint64_t incarnation = 0;
  const auto find_conflict = [&](Context& context) -> Result<std::optional<LockEntry>> {
    incarnation = get_incarnation(context);
    const LockSet set = TRY(load_locks(context, state_->get_inode_number()));
    const auto conflict = TRY(find_live_conflict(
        context, set, set.locks, make_lock_entry(context, *state_, lock, get_lock_kind(lock))));
    return conflict ? std::optional(merge_owner_range(set.locks, *conflict)) : std::nullopt;
  };
  const std::optional<LockEntry> conflict = TRY(find_lasting_conflict(
      *state_, caller, [&] { return state_->volume.run(caller, Access::kRead, find_conflict); }));
  if (!conflict) return std::nullopt;
  return FileLock{conflict->type,       lock.is_flock,
                  conflict->owner,      conflict->incarnation == incarnation ? conflict->pid : 0,
                  conflict->first_byte, conflict->last_byte};
}

Result<bool> MountSupport::has_intact_locks(File& file, const Caller& caller) {
  if (file.state_->lock_incarnation == 0) return true;
  return file.state_->volume.run(caller, Access::kRead, [&](Context& context) -> Result<bool> {
    const LockSet set = TRY(load_locks(context, file.state_->get_inode_number()));
    if (!check_not_broken(context, *file.state_, set)) return false;
    // Otherwise any host could break the locks until the next heartbeat.
    TRY(renew_expired_lease(context, context.layout.get_home_partition(set.inode)));
    return true;
  });
}

Result<uint64_t> MountSupport::get_incarnation(FileSystem& file_system, const Caller& caller) {
  return file_system.volume_->run(caller, Access::kRead, [](Context& context) -> Result<uint64_t> {
    return poolfs::get_incarnation(context);
  });
}

bool MountSupport::has_lost_mark(const File& file, uint64_t incarnation) {
  return has_lost_lock(*file.state_, incarnation);
}

Result<void> MountSupport::set_closing(File& file, const Caller& caller, bool is_closing) {
  if (file.state_->lock_incarnation == 0) return {};
  return file.state_->volume.run(
      caller, Access::kCoordinate, [&](Context& context) -> Result<void> {
        LockSet set = TRY(load_locks(context, file.state_->get_inode_number()));
        LockVector locks(set.locks, context.txn.get_arena());
        for (LockEntry& lock : locks) {
          if (!is_set_through(lock, *file.state_)) continue;
          lock.close_sequence = is_closing ? lock.close_sequence % UINT8_MAX + 1 : 0;
        }
        return store_locks(context, set, locks);
      });
}

Result<void> MountSupport::mark_running(File& file, const Caller& caller) {
  return set_mark(*file.state_, caller, LockKind::kExecution);
}

Result<void> MountSupport::mark_writing(File& file, const Caller& caller) {
  return set_mark(*file.state_, caller, LockKind::kWriter);
}

Result<void> MountSupport::claim_mapping(File& file, const Caller& caller, bool should_wait) {
  const FileLock claim{.type = LockType::kExclusive,
                       .owner = reinterpret_cast<uintptr_t>(file.state_.get())};
  if (should_wait) {
    return LockQueue::wait_for_lock(file, claim, caller.stop_token, LockKind::kMapping, [&] {
      return file.state_->volume.run(caller, Access::kCoordinate, [&](Context& context) {
        return request_mapping_lock(context, file.state_->get_inode_number());
      });
    });
  }
  if (TRY(LockQueue::try_lock_in_order(file, claim, caller.stop_token, LockKind::kMapping)))
    return {};
  return make_error(EBUSY);
}

Result<bool> MountSupport::is_mapping_requested(File& file, const Caller& caller) {
  return file.state_->volume.run(caller, Access::kRead, [&](Context& context) -> Result<bool> {
    const LockSet set = TRY(load_locks(context, file.state_->get_inode_number()));
    return std::ranges::any_of(set.locks, [&](const LockEntry& lock) {
      return is_held_mapping_lock(lock) && is_set_through(lock, *file.state_) &&
             lock.close_sequence != 0;
    });
  });
}

}  // namespace poolfs
