#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <memory>
#include <mutex>

#include "frontend/cache/overload_detector.h"

namespace poolfs {

// A semaphore that grants its slots in arrival order. Thread-safe. If any caller waits for slots,
// the holder of a slot must wait only for the pool: never for a client, and never for a slot whose
// holders can wait for this queue.
class AdmissionQueue {
 public:
  struct Releaser {
    void operator()(AdmissionQueue* queue) const { queue->release_slot(); }
  };
  using Slot = std::unique_ptr<AdmissionQueue, Releaser>;

  // `waiter_count` is a gauge, which several queues may share. See OverloadDetector for
  // `max_delay`.
  AdmissionQueue(size_t slot_count, std::atomic<uint64_t>& waiter_count,
                 std::chrono::milliseconds max_delay = {})
      : waiter_count_(waiter_count), free_count_(slot_count), detector_(max_delay) {}

  [[nodiscard]] Slot acquire_slot() {
    std::unique_lock lock(mutex_);
    if (free_count_ > 0) {
      --free_count_;
    } else {
      waiters_.push_back({{}, Clock::now(), waiters_.size() + 1});
      const std::future<void> grant = waiters_.back().grant.get_future();
      lock.unlock();
      ++waiter_count_;
      grant.wait();
      --waiter_count_;
    }
    return Slot(this);
  }

  // Returns null if no slot is free.
  [[nodiscard]] Slot try_acquire_slot() {
    const std::lock_guard lock(mutex_);
    if (free_count_ == 0) return nullptr;
    --free_count_;
    return Slot(this);
  }

  // Call it before a request has done any work. A request that it lets pass is never refused later.
  bool should_refuse_request() {
    const std::lock_guard lock(mutex_);
    return !waiters_.empty() && detector_.should_refuse_request(Clock::now(), waiters_.size());
  }

 private:
  using Clock = OverloadDetector::Clock;

  struct Waiter {
    std::promise<void> grant;
    Clock::time_point arrival_time;
    size_t position;
  };

  void release_slot() {
    std::unique_lock lock(mutex_);
    if (waiters_.empty()) {
      ++free_count_;
      return;
    }
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    const Clock::time_point now = Clock::now();
    detector_.record_grant(now, now - waiter.arrival_time, waiter.position, waiters_.size());
    lock.unlock();
    waiter.grant.set_value();
  }

  std::atomic<uint64_t>& waiter_count_;
  std::mutex mutex_;
  size_t free_count_;  // 0 while there are waiters.
  std::deque<Waiter> waiters_;
  OverloadDetector detector_;
};

}  // namespace poolfs
