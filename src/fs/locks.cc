#include "fs/locks.h"

#include <sys/stat.h>

#include <algorithm>

namespace poolfs {
namespace {

constexpr size_t kLocksPerRecord = (kBlockSize - sizeof(LockRecord)) / sizeof(LockEntry);
constexpr size_t kMaxLockRecords = 32;
constexpr std::chrono::microseconds kMinLockWait{100};
constexpr std::chrono::microseconds kMaxLockWait{25'600};
// Bounds the wait for the host of a closed handle to release its locks.
constexpr std::chrono::seconds kReleaseTimeout{2};

using LockVector = std::pmr::vector<LockEntry>;

// The locks of one inode, within one attempt.
struct LockSet {
  InodeNumber inode{};
  std::pmr::vector<TableEntry> entries;  // The last one is not present.
  LockVector locks;
};

Result<TableEntry> find_lock_record(Context& context, InodeNumber inode, size_t index) {
  const auto name = static_cast<char>(index);
  return find_entry(context.txn, {RecordKind::kLocks, inode, {&name, 1}});
}

Result<LockSet> load_locks(Context& context, InodeNumber inode) {
  LockSet set{inode, std::pmr::vector<TableEntry>(context.txn.get_arena()),
              LockVector(context.txn.get_arena())};
  while (set.entries.emplace_back(TRY(find_lock_record(context, inode, set.entries.size())))
             .is_present) {
    if (set.entries.size() > kMaxLockRecords) {
      return make_error(EIO, "inode {} has too many lock records", to_integer(inode));
    }
    std::ranges::copy(TRY(decode_locks(context.layout, set.entries.back().record)),
                      std::back_inserter(set.locks));
  }
  return set;
}

Result<void> store_locks(Context& context, LockSet& set, std::span<const LockEntry> locks) {
  if (std::ranges::equal(locks, set.locks)) return {};
  const size_t record_count = divide_up(locks.size(), kLocksPerRecord);
  if (record_count > kMaxLockRecords) return make_error(ENOLCK);
  Transaction& txn = context.txn;
  for (size_t index = 0; index < set.entries.size(); ++index) {
    TableEntry& entry = set.entries[index];
    const bool was_present = entry.is_present;
    if (was_present) TRY(context.get_allocator().free_record(entry.reference));
    if (index < record_count) {
      const LockRecord header{.inode = set.inode, .name = static_cast<char>(index)};
      const auto part = locks.subspan(index * kLocksPerRecord);
      const auto bytes = txn.build_record(
          {get_bytes(header), std::as_bytes(part.first(std::min(part.size(), kLocksPerRecord)))});
      const Priority priority =
          locks.size() <= set.locks.size() ? Priority::kEmergency : Priority::kNormal;
      TRY(store_entry(txn, entry, TRY(context.get_allocator().write_record(bytes, priority)),
                      bytes));
    } else if (was_present) {
      TRY(remove_entry(txn, entry));
    }
    // The reclaim bit leads sweeps to the locks of hosts that have died.
    if (index == 0 && was_present != entry.is_present)
      TRY(set_reclaim_bit(txn, entry.slot, entry.is_present));
  }
  return {};
}

uint64_t get_incarnation(const Context& context) {
  return context.host.get_attachment().incarnation;
}

// Returns kDead for any incarnation that has ended.
Result<HostState> load_owner_state(Context& context, const LockEntry& lock) {
  if (lock.incarnation == get_incarnation(context)) return HostState::kLive;
  const auto record =
      HostRecord::decode(TRY(context.txn.load(context.layout.get_host_word(lock.host))));
  return record.is_joined_as(lock.incarnation) ? record.state : HostState::kDead;
}

Result<LockVector> select_unabandoned_locks(Context& context, const LockSet& set) {
  LockVector locks(context.txn.get_arena());
  for (const LockEntry& lock : set.locks) {
    if (TRY(load_owner_state(context, lock)) != HostState::kDead) locks.push_back(lock);
  }
  return locks;
}

LockKind get_lock_kind(const FileLock& lock) {
  return lock.is_flock ? LockKind::kFlock : LockKind::kRecord;
}

LockEntry make_lock_entry(const Context& context, const OpenFile& file, const FileLock& lock,
                          LockKind kind) {
  return {.incarnation = get_incarnation(context),
          .owner = lock.owner,
          .first_byte = lock.is_flock ? FileLock().first_byte : lock.first_byte,
          .last_byte =
              lock.is_flock ? FileLock().last_byte : std::min(lock.last_byte, FileLock().last_byte),
          .handle = file.handle_number,
          .pid = lock.pid,
          .host = context.host.get_index(),
          .type = lock.type,
          .kind = kind};
}

bool has_same_owner(const LockEntry& lock, const LockEntry& request) {
  return lock.incarnation == request.incarnation && lock.owner == request.owner &&
         lock.kind == request.kind && lock.is_broken == 0;
}

bool conflicts_with(const LockEntry& lock, const LockEntry& request) {
  return request.type != LockType::kUnlock && lock.is_broken == 0 && lock.kind == request.kind &&
         !has_same_owner(lock, request) && lock.first_byte <= request.last_byte &&
         request.first_byte <= lock.last_byte &&
         (lock.type == LockType::kExclusive || request.type == LockType::kExclusive);
}

// Replaces the owner's locks in the range of `request`, and merges neighbours of the same type.
LockVector apply_request(const LockVector& locks, const LockEntry& request) {
  LockVector result(locks.get_allocator());
  LockEntry merged = request;
  for (const LockEntry& lock : locks) {
    if (!has_same_owner(lock, request) || lock.last_byte + 1 < request.first_byte ||
        request.last_byte + 1 < lock.first_byte) {
      result.push_back(lock);
    } else if (lock.type == request.type) {
      merged.first_byte = std::min(merged.first_byte, lock.first_byte);
      merged.last_byte = std::max(merged.last_byte, lock.last_byte);
    } else {
      if (lock.first_byte < request.first_byte)
        result.emplace_back(lock).last_byte = request.first_byte - 1;
      if (lock.last_byte > request.last_byte)
        result.emplace_back(lock).first_byte = request.last_byte + 1;
    }
  }
  if (request.type != LockType::kUnlock) result.push_back(merged);
  return result;
}

bool is_set_through(const LockEntry& lock, const OpenFile& file) {
  return lock.incarnation == file.lock_incarnation && lock.handle == file.handle_number;
}

Result<void> check_not_broken(const Context& context, const OpenFile& file, const LockSet& set) {
  const bool is_fenced =
      file.lock_incarnation != 0 && file.lock_incarnation != get_incarnation(context);
  if (is_fenced || std::ranges::any_of(set.locks, [&](const LockEntry& lock) {
        return lock.is_broken != 0 && is_set_through(lock, file);
      })) {
    return make_error(EIO, "a lock on inode {} was broken while this host was expired",
                      to_integer(set.inode));
  }
  return {};
}

// Returns the lock of a live host that conflicts with `request`. A closing one comes last.
Result<std::optional<LockEntry>> find_live_conflict(Context& context, const LockSet& set,
                                                    const LockEntry& request) {
  std::optional<LockEntry> conflict;
  for (const LockEntry& lock : set.locks) {
    if (!conflicts_with(lock, request)) continue;
    if (TRY(load_owner_state(context, lock)) != HostState::kLive) continue;
    if (lock.close_sequence == 0) return lock;
    if (!conflict) conflict = lock;
  }
  return conflict;
}

// Returns the conflict that kept the lock from being set, if there is one.
Result<std::optional<LockEntry>> try_set_lock(Context& context, OpenFile& file,
                                              const FileLock& lock, LockKind kind) {
  LockSet set = TRY(load_locks(context, file.get_inode_number()));
  if (lock.type != LockType::kUnlock) TRY(check_not_broken(context, file, set));
  const LockEntry request = make_lock_entry(context, file, lock, kind);
  if (const auto conflict = TRY(find_live_conflict(context, set, request))) return conflict;
  LockVector locks = TRY(select_unabandoned_locks(context, set));
  for (LockEntry& other : locks) {
    if (!conflicts_with(other, request)) continue;
    TRY(context.txn.list(context.layout.get_host_word(other.host)));
    other.is_broken = 1;
  }
  // This precedes the commit, so that no write through the handle can miss the lock.
  if (request.type != LockType::kUnlock) file.lock_incarnation = request.incarnation;
  TRY(store_locks(context, set, apply_request(locks, request)));
  return std::nullopt;
}

// Programs do not repeat a failed unlock, and close() cannot.
void defer_unlock(const OpenFile& file, const FileLock& lock, LockKind kind) {
  file.volume.defer_transaction(
      fmt::format("release the lock of kind {} and owner {:x} on bytes {} to {} of inode {}",
                  static_cast<int>(kind), lock.owner, lock.first_byte, lock.last_byte,
                  to_integer(file.get_inode_number())),
      [attributes = file.attributes, lock, kind](Context& context) -> Result<void> {
        // `file` may be closed by now, and any handle can release an owner's locks.
        OpenFile handle(context.volume, O_PATH);
        handle.attributes = attributes;
        TRY(try_set_lock(context, handle, lock, kind));
        return {};
      });
}

Result<std::optional<LockEntry>> run_lock_request(OpenFile& file, const Caller& caller,
                                                  const FileLock& lock, LockKind kind) {
  uint32_t no_number = 0;
  file.handle_number.compare_exchange_strong(no_number, file.volume.generate_handle_number());
  auto conflict = file.volume.run(caller, Access::kCoordinate, [&](Context& context) {
    return try_set_lock(context, file, lock, kind);
  });
  if (!conflict && conflict.error().is_outage && lock.type == LockType::kUnlock) {
    defer_unlock(file, lock, kind);
  }
  return !conflict && conflict.error().code == ENOSPC ? make_error(ENOLCK) : conflict;
}

// Repeats `find_conflict` while `should_retry` accepts the conflict and the time that has passed.
template <typename Finder, typename Predicate>
Result<std::optional<LockEntry>> wait_for_no_conflict(OpenFile& file, const Caller& caller,
                                                      const Finder& find_conflict,
                                                      const Predicate& should_retry) {
  Environment& environment = file.volume.get_environment();
  const auto start_time = environment.get_monotonic_time();
  for (auto wait = kMinLockWait;; wait = std::min(2 * wait, kMaxLockWait)) {
    const std::optional<LockEntry> conflict = TRY(find_conflict());
    if (!conflict || !should_retry(*conflict, environment.get_monotonic_time() - start_time)) {
      return conflict;
    }
    if (caller.stop_token.stop_requested()) return make_error(EINTR);
    environment.sleep_for(wait);
  }
}

// Like `find_conflict`, but never reports a lock whose last close returned before this call. A new
// close_sequence shows that the handle outlived the close that this call found.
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
  return context.txn.list(context.layout.get_slot(set.entries.front().slot));
}

Result<void> release_handle_locks(OpenFile& file) {
  const auto release = [inode = file.get_inode_number(), incarnation = file.lock_incarnation.load(),
                        handle = file.handle_number.load()](Context& context) -> Result<void> {
    LockSet set = TRY(load_locks(context, inode));
    LockVector locks(set.locks, context.txn.get_arena());
    std::erase_if(locks, [&](const LockEntry& lock) {
      return lock.incarnation == incarnation && lock.handle == handle;
    });
    return store_locks(context, set, locks);
  };
  Result<void> result = file.volume.run({}, Access::kCoordinate, release);
  if (result || !result.error().is_outage) return result;
  file.volume.defer_transaction(
      fmt::format("release the locks of handle {}", file.handle_number.load()), release);
  return {};
}

Result<void> remove_abandoned_locks(Context& context, InodeNumber inode) {
  LockSet set = TRY(load_locks(context, inode));
  return store_locks(context, set, TRY(select_unabandoned_locks(context, set)));
}

Result<std::optional<HostIndex>> find_mapping_host(Context& context, InodeNumber inode) {
  for (const LockEntry& lock :
       TRY(select_unabandoned_locks(context, TRY(load_locks(context, inode))))) {
    if (lock.kind == LockKind::kMapping && lock.is_broken == 0) return lock.host;
  }
  return std::nullopt;
}

Result<void> check_not_running(Context& context, const Inode& inode) {
  if ((inode.record.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) return {};
  const LockSet set = TRY(load_locks(context, inode.record.number));
  for (const LockEntry& lock : set.locks) {
    if (lock.kind != LockKind::kExecution || lock.incarnation == get_incarnation(context)) continue;
    if (TRY(load_owner_state(context, lock)) == HostState::kLive) {
      return make_error(ETXTBSY, "host {} is running the file", static_cast<uint32_t>(lock.host));
    }
  }
  return {};
}

Result<void> File::set_lock(const Caller& caller, const FileLock& lock, bool should_wait) {
  if (!lock.is_flock && lock.first_byte > std::min(lock.last_byte, FileLock().last_byte))
    return make_error(EINVAL);
  const auto try_lock = [&] {
    return run_lock_request(*state_, caller, lock, get_lock_kind(lock));
  };
  if (!should_wait) {
    if (TRY(find_lasting_conflict(*state_, caller, try_lock))) return make_error(EAGAIN);
    return {};
  }
  if (!TRY(try_lock())) return {};
  // As in Linux, a waiting flock conversion gives up the old lock, or two would deadlock.
  if (lock.is_flock) {
    TRY(run_lock_request(*state_, caller, {.is_flock = true, .owner = lock.owner},
                         LockKind::kFlock));
  }
  TRY(wait_for_no_conflict(*state_, caller, try_lock, [](const auto&...) { return true; }));
  return {};
}

Result<std::optional<FileLock>> File::find_conflicting_lock(const Caller& caller,
                                                            const FileLock& lock) {
  uint64_t incarnation = 0;
  const auto find_conflict = [&](Context& context) -> Result<std::optional<LockEntry>> {
    incarnation = get_incarnation(context);
    return find_live_conflict(context, TRY(load_locks(context, state_->get_inode_number())),
                              make_lock_entry(context, *state_, lock, get_lock_kind(lock)));
  };
  const std::optional<LockEntry> conflict = TRY(find_lasting_conflict(
      *state_, caller, [&] { return state_->volume.run(caller, Access::kRead, find_conflict); }));
  if (!conflict) return std::nullopt;
  return FileLock{conflict->type,       lock.is_flock,
                  conflict->owner,      conflict->incarnation == incarnation ? conflict->pid : 0,
                  conflict->first_byte, conflict->last_byte};
}

Result<void> File::set_closing(const Caller& caller, bool is_closing) {
  if (state_->lock_incarnation == 0) return {};
  return state_->volume.run(caller, Access::kCoordinate, [&](Context& context) -> Result<void> {
    LockSet set = TRY(load_locks(context, state_->get_inode_number()));
    LockVector locks(set.locks, context.txn.get_arena());
    for (LockEntry& lock : locks) {
      if (!is_set_through(lock, *state_)) continue;
      lock.close_sequence = is_closing ? lock.close_sequence % UINT8_MAX + 1 : 0;
    }
    return store_locks(context, set, locks);
  });
}

Result<void> File::mark_running(const Caller& caller) {
  const FileLock mark{.type = LockType::kShared,
                      .owner = reinterpret_cast<uintptr_t>(state_.get())};
  TRY(run_lock_request(*state_, caller, mark, LockKind::kExecution));
  return {};
}

// The previous claim may end with munmap(), which nothing announces, so every conflict waits.
Result<void> File::claim_mapping(const Caller& caller) {
  const auto try_claim = [&] {
    const FileLock claim{.type = LockType::kExclusive,
                         .owner = reinterpret_cast<uintptr_t>(state_.get())};
    return run_lock_request(*state_, caller, claim, LockKind::kMapping);
  };
  const auto conflict = TRY(wait_for_no_conflict(
      *state_, caller, try_claim, [](const LockEntry&, std::chrono::nanoseconds elapsed) {
        return elapsed < kReleaseTimeout;
      }));
  if (!conflict) return {};
  return make_error(EBUSY, "host {} has a writable mapping of the file with st_ino {}",
                    static_cast<uint32_t>(conflict->host), state_->attributes.serial_number);
}

}  // namespace poolfs
