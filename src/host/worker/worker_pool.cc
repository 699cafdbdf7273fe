#include "host/worker/worker_pool.h"

#include "common/thread/abortable_wait.h"

namespace poolfs {
namespace {

constexpr std::chrono::microseconds kMinWorkerWait{25};
// Adding a writer takes about ten round trips, so a request first waits for a busy one.
constexpr std::chrono::microseconds kMaxWorkerWait{1600};
constexpr std::chrono::seconds kFailedSearchDelay{1};
// From a failed search to the next successful one, only one thread searches at a time: each failure
// has read all partitions. See journal/partitions/idle-and-overload-traffic.md.
constexpr int kMaxSearchingThreadCount = 32;
constexpr uint32_t kIdleSweepsBeforeRemoval = 10;

const std::stop_token* get_connection_token(const std::stop_token& stop_token) {
  return stop_token.stop_possible() ? &stop_token : nullptr;
}

WorkerLease lend_worker(SlotLock lock, Host& host, WorkerSlot& slot,
                        const std::stop_token& stop_token) {
  slot.worker->connection.exchange_stop_token(get_connection_token(stop_token));
  return {std::move(lock), host, *slot.worker};
}

Result<void> sweep_slot(WorkerSet& workers, WorkerSlot& slot, const std::stop_token& stop_token) {
  if (!slot.worker) return {};
  Worker& worker = *slot.worker;
  if (worker.allocator && worker.allocator->keeps_surplus()) return {};
  worker.connection.exchange_stop_token(get_connection_token(stop_token));
  const bool is_surplus = ++slot.idle_sweep_count >= kIdleSweepsBeforeRemoval &&
                          (!worker.allocator || workers.is_borrowed(worker));
  if (is_surplus || slot.is_recalled || !slot.is_usable) return workers.remove_worker(slot);
  if (!worker.allocator) return {};
  const bool is_idle = slot.commit_count == worker.connection.get_count(Counter::kCommits);
  // Returning and refilling a reservation takes about four round trips in each partition.
  const uint32_t min_count = std::max(worker.txn.get_layout().get_partition_count() / 2, 1U);
  const uint32_t count = is_idle ? slot.sweep_count_since_commit + 1 : 0;
  if (count == min_count || (is_idle && worker.txn.has_abandoned_commit()))
    TRY(WorkerSet::return_space(worker));
  slot.sweep_count_since_commit = count;
  slot.commit_count = worker.connection.get_count(Counter::kCommits);
  return {};
}

}  // namespace

SlotLock WorkerPool::Lock::try_lock() {
  return SlotLock(is_held.load(std::memory_order_relaxed) || is_held.exchange(true) ? nullptr
                                                                                    : &is_held);
}

Result<WorkerLease> WorkerPool::borrow_worker(WorkerKind kind, const std::stop_token& stop_token) {
  if (kind == WorkerKind::kReader) return borrow_reader(stop_token);
  const size_t reversed_count = kind == WorkerKind::kBackgroundWriter ? writers_per_host_ : 0;
  for (auto wait = kMinWorkerWait;; wait = std::min(2 * wait, kMaxWorkerWait)) {
    for (size_t step = 0; step < writer_locks_.size(); ++step) {
      const size_t index = step < reversed_count ? reversed_count - 1 - step : step;
      if (auto lease = try_borrow_worker(index, stop_token)) {
        WorkerSlot& slot = lease->host.get_workers().get_writer_slot(index);
        if (slot.is_recalled.load(std::memory_order_relaxed)) continue;
        slot.idle_sweep_count = 0;
        return std::move(*lease);
      }
    }
    if (wait == kMaxWorkerWait) {
      if (auto lease = try_add_writer(stop_token)) return std::move(*lease);
    }
    if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    environment_.sleep_for(wait);
  }
}

WorkerLease WorkerPool::borrow_reader(const std::stop_token& stop_token) {
  for (size_t index = 0;; ++index) {
    SlotLock lock = reader_locks_[index].try_lock();
    if (!lock) continue;
    Host& host = *host_;
    WorkerSlot& slot = host.get_workers().get_reader_slot(index);
    if (!slot.worker) host.get_workers().add_reader(slot);
    slot.idle_sweep_count = 0;
    return lend_worker(std::move(lock), host, slot, stop_token);
  }
}

std::optional<WorkerLease> WorkerPool::try_borrow_worker(size_t index,
                                                         const std::stop_token& stop_token) {
  SlotLock lock = writer_locks_[index].try_lock();
  if (!lock) return std::nullopt;
  Host& host = *host_;
  WorkerSlot& slot = host.get_workers().get_writer_slot(index);
  if (!slot.is_usable) return std::nullopt;
  return lend_worker(std::move(lock), host, slot, stop_token);
}

std::optional<WorkerLease> WorkerPool::try_add_writer(const std::stop_token& stop_token) {
  const int other_thread_count = searching_thread_count_++;
  const auto end_search = [](std::atomic<int>* thread_count) { --*thread_count; };
  const std::unique_ptr<std::atomic<int>, decltype(end_search)> scope(&searching_thread_count_);
  std::chrono::nanoseconds search_time = next_search_time_;  // 0 unless a search has failed.
  if (environment_.get_monotonic_time() < search_time ||
      other_thread_count >= (search_time.count() == 0 ? kMaxSearchingThreadCount : 1)) {
    return std::nullopt;
  }
  for (size_t index = 0;; ++index) {
    SlotLock lock = writer_locks_[index].try_lock();
    if (!lock) continue;
    Host& host = *host_;
    WorkerSlot& slot = host.get_workers().get_writer_slot(index);
    if (slot.worker) continue;
    // An error is dropped here. The request gets the same error when it runs on an existing writer.
    if (host.get_workers().add_writer(slot, get_connection_token(stop_token)).value_or(false)) {
      next_search_time_.compare_exchange_strong(search_time, {});
      return lend_worker(std::move(lock), host, slot, stop_token);
    }
    next_search_time_ = environment_.get_monotonic_time() + kFailedSearchDelay;
    return std::nullopt;
  }
}

void WorkerPool::set_latest_host(Host& host) {
  writer_locks_.grow_to(std::max(host.get_workers().get_writer_slot_count(), writers_per_host_));
  host_ = &host;
}

Result<void> WorkerPool::adjust_reservations(const std::stop_token& stop_token) {
  for (size_t index = 0; index < writer_locks_.size(); ++index) {
    if (const auto lease = try_borrow_worker(index, stop_token)) {
      TRY(lease->worker.allocator->adjust_reservation());
    }
  }
  return {};
}

Result<void> WorkerPool::release_idle_workers(const std::stop_token& stop_token) {
  {
    const WorkerLease reader = borrow_reader(stop_token);
    TRY(reader.host.get_workers().recall_writers(reader.worker.connection));
  }
  for (const bool is_writer : {true, false}) {
    GrowingArray<Lock>& locks = is_writer ? writer_locks_ : reader_locks_;
    for (size_t index = 0; index < locks.size(); ++index) {
      const SlotLock lock = locks[index].try_lock();
      if (!lock) continue;
      WorkerSet& workers = host_.load()->get_workers();
      WorkerSlot& slot =
          is_writer ? workers.get_writer_slot(index) : workers.get_reader_slot(index);
      TRY(sweep_slot(workers, slot, stop_token));
    }
  }
  return {};
}

// A lock that is added after size() was read needs no check: its first holder comes after
// set_latest_host(), and so uses the latest incarnation.
bool WorkerPool::skip_free_workers(size_t& position) const {
  for (; position < 2 * std::max(writer_locks_.size(), reader_locks_.size()); ++position) {
    const GrowingArray<Lock>& locks = position % 2 == 0 ? writer_locks_ : reader_locks_;
    if (position / 2 < locks.size() && locks[position / 2].is_held) return false;
  }
  return true;
}

}  // namespace poolfs
