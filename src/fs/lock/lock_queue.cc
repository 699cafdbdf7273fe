#include "fs/lock/lock_queue.h"

#include <algorithm>
#include <bit>

#include "common/thread/abortable_wait.h"
#include "fs/lock/lock_set.h"

namespace poolfs {
namespace {

// The poll interval is the time since the locks last changed, divided by this. So a released lock
// stays unused for at most a quarter of the time for which it was held.
constexpr int kPollsPerHoldTime = 4;
constexpr int kAdvancesPerHandoffTimeout = 5;
// A longer step is a pause or an outage, which is no evidence against another waiter.
constexpr auto kMaxStepTime = kHandoffTimeout / kAdvancesPerHandoffTimeout;

bool is_delayed(const WaiterState& waiter) {
  return waiter.status == WaiterStatus::kBehindBlockedWaiter ||
         waiter.status == WaiterStatus::kBehindReadyWaiter;
}

bool is_granted(const WaiterState& waiter) { return waiter.status == WaiterStatus::kGranted; }

}  // namespace

Result<void> LockQueue::wait_for_lock(File& file, const FileLock& lock,
                                      const std::stop_token& stop_token,
                                      std::optional<LockKind> kind,
                                      const std::function<Result<void>()>& notify_holder) {
  LockQueue queue(file);
  queue.add_waiter(0, file, lock, kind);
  Result<void> notification;
  do {
    if (!queue.needs_advance()) {
      queue.volume_.get_environment().sleep_for(queue.get_poll_interval());
      poll_queues(std::array{&queue}, stop_token);
    } else if (FinishedWaiters finished = queue.advance_waiters(stop_token); !finished.empty()) {
      return std::move(finished.front().second);
    } else if (notify_holder) {
      notification = notify_holder();
    }
  } while (notification && !is_stopped_or_aborted(stop_token));
  queue.leave_queue(stop_token);
  return notification ? translate_error({EINTR, {}}, stop_token) : notification;
}

Result<bool> LockQueue::try_lock_in_order(File& file, const FileLock& lock,
                                          const std::stop_token& stop_token,
                                          std::optional<LockKind> kind) {
  LockQueue queue(file);
  queue.options_.may_add_entries = false;
  queue.add_waiter(0, file, lock, kind);
  FinishedWaiters finished = queue.advance_waiters(stop_token);
  if (!finished.empty()) TRY(std::move(finished.front().second));
  return !finished.empty();
}

Result<bool> LockQueue::has_queued_waiter(const File& file, const std::stop_token& stop_token) {
  const auto find_waiter = [&](Context& context) -> Result<bool> {
    const LockSet set = TRY(load_locks(context, file.state_->get_inode_number()));
    for (const LockEntry& entry : set.locks) {
      if (entry.state != LockState::kWaiting) continue;
      if (TRY(load_owner_state(context, set, entry)) == HostState::kLive) return true;
    }
    return false;
  };
  return file.state_->volume.run({.stop_token = stop_token}, Access::kRead, find_waiter);
}

LockQueue::LockQueue(const File& file)
    : volume_(file.state_->volume),
      options_{.inode = file.state_->get_inode_number(),
               .queue_id = volume_.generate_handle_number()} {}

void LockQueue::add_waiter(uint64_t id, File& file, const FileLock& lock,
                           std::optional<LockKind> kind) {
  waiters_.push_back({.file = file.state_.get(),
                      .lock = lock,
                      .kind = kind.value_or(get_lock_kind(lock)),
                      .id = id});
  needs_advance_ = true;
}

void LockQueue::remove_waiter(uint64_t id) {
  std::erase_if(waiters_, [id](const WaiterState& waiter) { return waiter.id == id; });
  needs_advance_ = true;
}

void LockQueue::leave_queue(const std::stop_token& stop_token) {
  waiters_.clear();
  if (outcome_.has_queue_entries) advance_waiters(stop_token);
}

LockQueue::FinishedWaiters LockQueue::advance_waiters(const std::stop_token& stop_token) {
  const std::chrono::nanoseconds elapsed =
      std::exchange(time_since_advance_, {}) + take_elapsed_time();
  for (WaiterState& waiter : waiters_) {
    if (is_delayed(waiter)) waiter.delay += elapsed;
    if (waiter.status == WaiterStatus::kBehindReadyWaiter) waiter.ready_delay += elapsed;
  }
  HeldLocks& holders = volume_.get_held_locks();
  const uint64_t grant_count = holders.get_grant_count();
  std::vector<WaiterState> waiters;
  auto outcome =
      volume_.run({.stop_token = stop_token}, Access::kCoordinate, [&](Context& context) {
        waiters = waiters_;
        return grant_waiters(context, options_, waiters);
      });
  needs_advance_ = !outcome || outcome->has_stored_locks;
  if (outcome) {
    const LockingHandles& handles = outcome->locking_handles;
    holders.record_releases(handles, grant_count);
    for (const WaiterState& waiter : waiters) {
      if (is_granted(waiter))
        holders.record_grant(handles.inode, waiter.file->handle_number, handles.incarnation);
    }
    if (outcome->lock_hash != outcome_.lock_hash) time_since_change_ = {};
    outcome_ = std::move(*outcome);
    waiters_ = std::move(waiters);
    options_.max_grant_count = SIZE_MAX;
  } else {
    fail_waiters(waiters, outcome.error(), stop_token);
  }

  FinishedWaiters finished;
  std::erase_if(waiters_, [&](const WaiterState& waiter) {
    if (waiter.error) finished.emplace_back(waiter.id, tl::make_unexpected(*waiter.error));
    if (is_granted(waiter)) finished.emplace_back(waiter.id, Result<void>());
    return waiter.error || is_granted(waiter);
  });
  needs_advance_ = needs_advance_ || !finished.empty();
  has_delayed_waiter_ = std::ranges::any_of(waiters_, is_delayed);
  if (!outcome && waiters_.empty() && std::exchange(outcome_.has_queue_entries, false)) {
    volume_.defer_transaction(fmt::format("remove the entries of lock queue {}", options_.queue_id),
                              [options = options_](Context& context) -> Result<bool> {
                                TRY(grant_waiters(context, options, {}));
                                return false;
                              });
  }
  return finished;
}

void LockQueue::fail_waiters(std::span<const WaiterState> attempted_waiters, const Error& error,
                             const std::stop_token& stop_token) {
  if (error.code == EINTR) return;
  const bool lacks_space = error.code == ENOSPC || error.code == ENOLCK;
  // The failed commit may have taken effect, so assume that it has added queue entries, which must
  // be removed later.
  if (!lacks_space) outcome_.has_queue_entries = options_.may_add_entries;
  const auto grant_count = std::ranges::count_if(attempted_waiters, is_granted);
  if (lacks_space && grant_count > 1) {
    options_.max_grant_count = 1;
    return;
  }
  const bool affects_all = lacks_space ? grant_count == 0 : !stop_token.stop_requested();
  for (size_t index = 0; index < waiters_.size(); ++index) {
    if (affects_all || (grant_count > 0 && is_granted(attempted_waiters[index]))) {
      waiters_[index].error = lacks_space ? make_error(ENOLCK).value() : error;
    }
  }
}

std::chrono::nanoseconds LockQueue::take_elapsed_time() {
  const std::chrono::nanoseconds now = volume_.get_environment().get_monotonic_time();
  return std::min<std::chrono::nanoseconds>(now - std::exchange(accounted_time_, now),
                                            kMaxStepTime);
}

std::chrono::nanoseconds LockQueue::get_poll_interval() const {
  // Each waiter ahead in the queue needs at least one poll interval to take the lock, so poll less
  // often behind many.
  const size_t factor = outcome_.has_queue_entries ? outcome_.min_predecessor_count + 1 : 1;
  const size_t multiple =
      std::max<size_t>(time_since_change_ / (kPollsPerHoldTime * kMinLockPollInterval), 1) * factor;
  return std::min<std::chrono::nanoseconds>(kMinLockPollInterval * std::bit_floor(multiple),
                                            kMaxLockPollInterval);
}

void LockQueue::poll_queues(std::span<LockQueue* const> queues, const std::stop_token& stop_token) {
  std::vector<PoolOperation> batch;
  for (const LockQueue* queue : queues) {
    std::ranges::copy(queue->outcome_.comparisons, std::back_inserter(batch));
  }
  const Result<void> result = queues.front()->volume_.run_with_connection(
      stop_token,
      [&](ReconnectingConnection& connection) { return connection.execute_reads(batch); });
  std::span<const PoolOperation> remainder = batch;
  for (LockQueue* queue : queues) {
    const auto comparisons = remainder.first(queue->outcome_.comparisons.size());
    remainder = remainder.subspan(comparisons.size());
    const std::chrono::nanoseconds interval = queue->get_poll_interval();
    queue->time_since_advance_ += std::max(interval, queue->take_elapsed_time());
    queue->time_since_change_ += interval;
    const bool may_time_out =
        queue->has_delayed_waiter_ && queue->time_since_advance_ >= kMaxStepTime;
    if (!result || may_time_out || std::ranges::any_of(comparisons, [](const PoolOperation& word) {
          return word.observed != word.expected;
        })) {
      queue->needs_advance_ = true;
    }
  }
}

}  // namespace poolfs
