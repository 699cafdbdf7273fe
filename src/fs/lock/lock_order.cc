#include "fs/lock/lock_order.h"

#include <algorithm>
#include <set>

#include "fs/lock/lock_set.h"

namespace poolfs {
namespace {

// Every change rewrites all lock entries of the inode, so the queue is bounded. A waiter without an
// entry is treated as the last in the queue.
constexpr size_t kMaxQueueEntryCount = 512;
constexpr uint8_t kMaxDoublingCount = 10;
constexpr uint8_t kMaxMappingDoublingCount = 4;

class GrantAttempt {
 public:
  GrantAttempt(Context& context, const GrantOptions& options, LockSet& set, LockVector locks)
      : context_(context), options_(options), set_(set), locks_(std::move(locks)) {}

  Result<GrantOutcome> run_attempt(std::span<WaiterState> waiters) {
    for (WaiterState& waiter : waiters) {
      if (grant_count_ == options_.max_grant_count || !has_room_to_grow()) return store_outcome();
      TRY(update_waiter(waiter));
    }
    update_queue_entries(waiters);
    return store_outcome();
  }

 private:
  // One transaction can add at most kLocksPerRecord entries, and a grant that splits a range adds
  // two.
  bool has_room_to_grow() const { return locks_.size() + 2 <= set_.locks.size() + kLocksPerRecord; }

  LockEntry make_request(const WaiterState& waiter) const {
    return make_lock_entry(context_, *waiter.file, waiter.lock, waiter.kind);
  }

  bool is_own_entry(const LockEntry& entry) const {
    return entry.is_queued() && entry.handle == options_.queue_id &&
           entry.incarnation == get_incarnation(context_);
  }

  LockVector::iterator find_own_entry(const LockEntry& request) {
    return std::ranges::find_if(locks_, [&](const LockEntry& entry) {
      return is_own_entry(entry) && entry.kind == request.kind && entry.type == request.type &&
             entry.first_byte == request.first_byte && entry.last_byte == request.last_byte;
    });
  }

  // True if `request` must wait behind the queue entry `entry`. A requester that already holds a
  // lock in either range need not: `entry` may be waiting for that lock, and each would wait for
  // the other.
  Result<bool> is_delayed_by(const LockEntry& entry, const LockEntry& request) {
    if (entry.state != LockState::kWaiting || !are_incompatible(entry, request) ||
        TRY(load_owner_state(context_, set_, entry)) != HostState::kLive) {
      return false;
    }
    return std::ranges::none_of(locks_, [&](const LockEntry& lock) {
      return is_held_by_requester(lock, request) &&
             (are_overlapping(lock, request) || are_overlapping(lock, entry));
    });
  }

  // For a waiter that no held lock blocks. Returns false if it must still wait for a predecessor.
  Result<bool> accept_handoff(WaiterState& waiter, const LockEntry& request) {
    bool has_timed_out = false;
    for (LockEntry& entry : std::span(locks_.begin(), find_own_entry(request))) {
      if (!TRY(is_delayed_by(entry, request))) continue;
      if (!has_timed_out) {
        if (std::exchange(waiter.predecessor, entry) != entry)
          waiter.delay = waiter.ready_delay = {};
        waiter.status = TRY(find_live_conflict(context_, set_, locks_, entry))
                            ? WaiterStatus::kBehindBlockedWaiter
                            : WaiterStatus::kBehindReadyWaiter;
        const auto timeout =
            kHandoffTimeout * (1 << std::min(entry.close_sequence, kMaxDoublingCount));
        const auto ready_timeout = entry.kind == LockKind::kMapping ? timeout : kHandoffTimeout;
        has_timed_out = waiter.ready_delay >= ready_timeout || waiter.delay >= timeout;
        if (!has_timed_out) return false;
      }
      entry.state = LockState::kOvertaken;
    }
    return true;
  }

  void reset_overtaken_entry(WaiterState& waiter, const LockEntry& request,
                             const std::optional<LockEntry>& holder) {
    const auto entry = find_own_entry(request);
    if (entry == locks_.end() || entry->state != LockState::kOvertaken) return;
    entry->state = LockState::kWaiting;
    const std::optional<LockEntry> previous = std::exchange(waiter.holder_when_overtaken, holder);
    const bool has_new_holder = holder && previous && !is_held_by_requester(*holder, *previous);
    const bool should_double = entry->kind == LockKind::kMapping
                                   ? entry->close_sequence < kMaxMappingDoublingCount
                                   : has_new_holder && entry->close_sequence < kMaxDoublingCount;
    if (should_double) ++entry->close_sequence;
  }

  Result<void> update_waiter(WaiterState& waiter) {
    if (Result<void> result = check_not_broken(context_, *waiter.file, set_); !result) {
      waiter.status = WaiterStatus::kFailed;
      waiter.error = std::move(result.error());
      return {};
    }
    const bool is_new =
        std::exchange(waiter.status, WaiterStatus::kBehindHolder) == WaiterStatus::kNew;
    LockEntry request = make_request(waiter);
    const std::optional<LockEntry> holder =
        TRY(find_live_conflict(context_, set_, locks_, request));
    if (!holder && TRY(accept_handoff(waiter, request))) {
      waiter.status = WaiterStatus::kGranted;
      ++grant_count_;
      return grant_request(context_, *waiter.file, locks_, request);
    }
    reset_overtaken_entry(waiter, request, holder);
    if (!is_new || !waiter.lock.is_flock) return {};
    // As in Linux, a waiting flock conversion gives up the old lock, or two would deadlock.
    request.type = LockType::kUnlock;
    return grant_request(context_, *waiter.file, locks_, request);
  }

  void update_queue_entries(std::span<const WaiterState> waiters) {
    enum class Use : uint8_t { kUnused, kWaiting, kServed };
    std::vector<Use> uses(locks_.size() + 1);
    for (const WaiterState& waiter : waiters) {
      if (waiter.status == WaiterStatus::kFailed) continue;
      Use& use = uses[find_own_entry(make_request(waiter)) - locks_.begin()];
      use = std::max(use, waiter.status == WaiterStatus::kGranted ? Use::kServed : Use::kWaiting);
    }
    for (ptrdiff_t index = std::ssize(locks_) - 1; index >= 0; --index) {
      if (is_own_entry(locks_[index]) && uses[index] != Use::kWaiting) {
        locks_.erase(locks_.begin() + index);
      }
    }
    if (!options_.may_add_entries) return;
    size_t entry_count = std::ranges::count_if(locks_, &LockEntry::is_queued);
    for (const WaiterState& waiter : waiters) {
      if (entry_count >= kMaxQueueEntryCount || !has_room_to_grow()) return;
      if (waiter.status == WaiterStatus::kGranted || waiter.status == WaiterStatus::kFailed)
        continue;
      LockEntry entry = make_request(waiter);
      if (find_own_entry(entry) != locks_.end()) continue;
      entry.state = LockState::kWaiting;
      entry.handle = options_.queue_id;
      locks_.push_back(entry);
      ++entry_count;
    }
  }

  Result<GrantOutcome> store_outcome() {
    TRY(store_locks(context_, set_, locks_));
    GrantOutcome outcome;
    outcome.locking_handles = list_locking_handles(context_, set_.inode, locks_);
    outcome.has_stored_locks = locks_ != set_.locks;
    outcome.lock_hash = std::hash<std::string_view>()(
        {reinterpret_cast<const char*>(set_.locks.data()), std::span(set_.locks).size_bytes()});
    std::set<PoolOffset> addresses;
    for (auto entry = locks_.begin(); entry != locks_.end(); ++entry) {
      addresses.insert(get_owner_word(context_.layout, set_.inode, *entry));
      if (!is_own_entry(*entry)) continue;
      outcome.has_queue_entries = true;
      const size_t count = std::count_if(locks_.begin(), entry, [&](const LockEntry& other) {
        return other.state == LockState::kWaiting && are_incompatible(other, *entry);
      });
      outcome.min_predecessor_count = std::min(outcome.min_predecessor_count, count);
    }
    if (outcome.has_stored_locks || locks_.empty()) return outcome;
    addresses.insert(context_.layout.get_slot(set_.entries.front().slot));
    for (const PoolOffset address : addresses) {
      outcome.comparisons.push_back(
          PoolOperation::make_compare(address, TRY(context_.txn.load_original(address))));
    }
    return outcome;
  }

  Context& context_;
  const GrantOptions& options_;
  LockSet& set_;
  LockVector locks_;
  size_t grant_count_ = 0;
};

}  // namespace

Result<GrantOutcome> grant_waiters(Context& context, const GrantOptions& options,
                                   std::span<WaiterState> waiters) {
  LockSet set = TRY(load_locks(context, options.inode));
  LockVector locks = TRY(select_unabandoned_locks(context, set));
  return GrantAttempt(context, options, set, std::move(locks)).run_attempt(waiters);
}

}  // namespace poolfs
