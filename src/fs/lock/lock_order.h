// Decides which of a host's waiters get their locks, in one transaction.
//
// The lock records of an inode also hold queue entries, in the order of arrival. The waiters of one
// LockQueue that request the same type and range share one entry, which moves to the end when any
// of them is served. So each other host overtakes the first of them at most once for each entry.
//
// 1. Only a held lock excludes. A queue entry merely delays the later, incompatible waiters, and
//    no request that does not wait.
// 2. The delay is bounded (P3), since the entry's host may be paused, or the holder that blocks
//    the entry may depend on the delayed waiter. After kHandoffTimeout the waiter takes its lock,
//    and marks the entries before it kOvertaken. Those keep their positions but delay nobody, until
//    their host resets them.
// 3. Shared holders that overlap for longer than kHandoffTimeout would overtake for ever. So an
//    entry doubles its timeout whenever it is overtaken behind another holder than the previous
//    time. The doubled timeout applies only while a held lock blocks the entry.
// 4. A host that hands over a mapping lock requests it again at once, and would overtake a slow
//    host for ever. So such an entry doubles its timeout at each reset, and the doubled timeout
//    also applies while the lock is free. A host that is paused repeatedly resets its entry too,
//    so the doubling ends at 4 s.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "format/records.h"
#include "fs/state/held_locks.h"

namespace poolfs {

struct Context;
struct OpenFile;

inline constexpr std::chrono::milliseconds kHandoffTimeout{250};

enum class WaiterStatus {
  kNew,
  kBehindHolder,
  kBehindBlockedWaiter,  // Only `predecessor` delays it, and a held lock blocks that.
  kBehindReadyWaiter,    // Only `predecessor` delays it, and no held lock blocks that.
  kGranted,
  kFailed,
};

struct WaiterState {
  OpenFile* file = nullptr;
  FileLock lock;
  LockKind kind{};
  uint64_t id = 0;
  WaiterStatus status{};
  std::optional<Error> error{};  // For kFailed.
  LockEntry predecessor{};
  std::chrono::nanoseconds delay{};        // For how long `predecessor` has delayed it.
  std::chrono::nanoseconds ready_delay{};  // The part of `delay` in kBehindReadyWaiter.
  std::optional<LockEntry> holder_when_overtaken{};
};

struct GrantOptions {
  InodeNumber inode{};
  uint32_t queue_id = 0;  // A handle number, which identifies the queue's entries.
  bool may_add_entries = true;
  size_t max_grant_count = SIZE_MAX;
};

struct GrantOutcome {
  LockingHandles locking_handles;
  bool has_stored_locks = false;
  bool has_queue_entries = false;
  size_t min_predecessor_count = SIZE_MAX;  // Over the entries of the queue.
  uint64_t lock_hash = 0;                   // Of the entries that the attempt loaded.
  // Compare the slot of the first lock record, and the record of each host with an entry. While all
  // succeed, another attempt grants nothing unless a waiter's timeout has ended. Empty if
  // `has_stored_locks`.
  std::vector<PoolOperation> comparisons;
};

// One attempt. Updates `waiters`, which are in the order of arrival, and the queue's entries.
Result<GrantOutcome> grant_waiters(Context& context, const GrantOptions& options,
                                   std::span<WaiterState> waiters);

}  // namespace poolfs
