// The lock records of one inode, and the rules that relate their entries.
#pragma once

#include "fs/inode/open_file.h"

namespace poolfs {

inline constexpr size_t kLocksPerRecord = (kBlockSize - sizeof(LockRecord)) / sizeof(LockEntry);

using LockVector = std::pmr::vector<LockEntry>;

// The locks of one inode, within one attempt.
struct LockSet {
  InodeNumber inode{};
  std::pmr::vector<TableEntry> entries;  // The last one is not present.
  LockVector locks;
};

// The host record that decides about `lock`, which is set on `inode`.
inline PoolOffset get_owner_word(const Layout& layout, InodeNumber inode, const LockEntry& lock) {
  return layout.get_host_word(lock.host, layout.get_home_partition(inode));
}

// Lets a remote host fetch what load_locks() needs with its next batch, if `inode` has no locks.
void prefetch_locks(Context& context, InodeNumber inode);
Result<LockSet> load_locks(Context& context, InodeNumber inode);
// `locks` may have up to kLocksPerRecord more entries than `set`. Removes its last queue entries if
// there is no space for them, so that they never make a request fail.
Result<void> store_locks(Context& context, LockSet& set, LockVector& locks);
// Removes the selected locks of the first record that has any, which works on a full pool. Returns
// false if there is none.
Result<bool> remove_first_locks(Context& context, InodeNumber inode,
                                const std::function<bool(const LockEntry&)>& is_selected);

inline uint64_t get_incarnation(const Context& context) {
  return context.host.get_pool_context().incarnation;
}
// Returns kDead for any incarnation that has ended.
Result<HostState> load_owner_state(Context& context, const LockSet& set, const LockEntry& lock);
Result<LockVector> select_unabandoned_locks(Context& context, const LockSet& set);

inline LockKind get_lock_kind(const FileLock& lock) {
  return lock.is_flock ? LockKind::kFlock : LockKind::kRecord;
}
LockEntry make_lock_entry(const Context& context, OpenFile& file, const FileLock& lock,
                          LockKind kind);

// are_overlapping() and are_incompatible() ignore the `owner` and the `state` of both entries.
inline bool are_overlapping(const LockEntry& left, const LockEntry& right) {
  return left.kind == right.kind && left.first_byte <= right.last_byte &&
         right.first_byte <= left.last_byte;
}
inline bool are_incompatible(const LockEntry& lock, const LockEntry& request) {
  return request.type != LockType::kUnlock && are_overlapping(lock, request) &&
         (lock.type == LockType::kExclusive || request.type == LockType::kExclusive);
}
inline bool is_held_by_requester(const LockEntry& lock, const LockEntry& request) {
  return lock.incarnation == request.incarnation && lock.owner == request.owner &&
         lock.kind == request.kind && lock.state == LockState::kHeld;
}
inline bool is_set_through(const LockEntry& lock, const OpenFile& file) {
  return lock.incarnation == file.lock_incarnation && lock.handle == file.handle_number;
}

LockingHandles list_locking_handles(const Context& context, InodeNumber inode,
                                    const LockVector& locks);
// True if `file` has held a lock at the end of an earlier incarnation than `incarnation`.
inline bool has_lost_lock(const OpenFile& file, uint64_t incarnation) {
  return file.volume.get_held_locks().has_lost_lock(file.get_inode_number(), file.handle_number,
                                                    incarnation);
}
Result<void> check_not_broken(const Context& context, const OpenFile& file, const LockSet& set);
// Returns the oldest lock that a live host holds in conflict with `request`. Returns a lock whose
// handle is being closed only if there is no other.
Result<std::optional<LockEntry>> find_live_conflict(Context& context, const LockSet& set,
                                                    const LockVector& locks,
                                                    const LockEntry& request);
// Extends `lock` over the adjacent entries that its owner has set through other handles.
LockEntry merge_owner_range(const LockVector& locks, LockEntry lock);
// Applies a `request` that has no live conflict to `locks`, and breaks the conflicting locks of
// expired hosts.
Result<void> grant_request(Context& context, OpenFile& file, LockVector& locks,
                           const LockEntry& request);

}  // namespace poolfs
