#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <memory>
#include <mutex>

namespace poolfs {

// A semaphore that grants its slots in arrival order. Thread-safe. If any caller waits for slots,
// the holder of a slot must wait only for the pool: never for a client, and never for another slot.
class AdmissionQueue {
 public:
  struct Releaser {
    void operator()(AdmissionQueue* queue) const { queue->release_slot(); }
  };
  using Slot = std::unique_ptr<AdmissionQueue, Releaser>;

  // `waiter_count` is a gauge, which several queues may share.
  AdmissionQueue(size_t slot_count, std::atomic<uint64_t>& waiter_count)
      : waiter_count_(waiter_count), free_count_(slot_count) {}

  [[nodiscard]] Slot acquire_slot() {
    std::unique_lock lock(mutex_);
    if (free_count_ > 0) {
      --free_count_;
    } else {
      const std::future<void> grant = waiters_.emplace_back().get_future();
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

 private:
  void release_slot() {
    std::unique_lock lock(mutex_);
    if (waiters_.empty()) {
      ++free_count_;
      return;
    }
    std::promise<void> waiter = std::move(waiters_.front());
    waiters_.pop_front();
    lock.unlock();
    waiter.set_value();
  }

  std::atomic<uint64_t>& waiter_count_;
  std::mutex mutex_;
  size_t free_count_;  // 0 while there are waiters.
  std::deque<std::promise<void>> waiters_;
};

}  // namespace poolfs
