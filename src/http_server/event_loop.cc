#include "http_server/event_loop.h"

#include <sched.h>
#include <sys/epoll.h>

#include <algorithm>

namespace poolfs::http {

size_t count_usable_cpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

Result<void> EventLoop::start_threads() {
  epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll_.is_valid()) return make_system_error("epoll_create1");
  return add_thread();
}

void EventLoop::stop_threads() {
  threads_.stop_threads([this] {
    const std::lock_guard lock(parking_mutex_);
    for (std::condition_variable* resumption : parked_threads_) resumption->notify_one();
  });
}

Result<void> EventLoop::control_descriptor(int operation, int descriptor, uint32_t events,
                                           void* source) {
  epoll_event event{.events = events, .data = {.ptr = source}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0) return {};
  return make_system_error("epoll_ctl");
}

void EventLoop::run_dedicated_task(const std::function<void()>& task) {
  if (options_.concurrency == 1 || (polling_count_ == 0 && !add_thread())) return;
  --thread_count_;
  task();
  ++thread_count_;
}

Result<void> EventLoop::add_thread() {
  ++thread_count_;
  ++polling_count_;
  if (const std::lock_guard lock(parking_mutex_); !parked_threads_.empty()) {
    parked_threads_.back()->notify_one();
    parked_threads_.pop_back();
    return {};
  }
  Result<void> result = threads_.spawn_thread(options_.thread_name, [this] { run_poller(); });
  if (!result) {
    --thread_count_;
    --polling_count_;
  }
  return result;
}

bool EventLoop::park_thread() {
  std::condition_variable resumption;
  std::unique_lock lock(parking_mutex_);
  parked_threads_.push_back(&resumption);
  resumption.wait_for(lock, kTickInterval);  // NOLINT(bugprone-spuriously-wake-up-functions)
  return std::erase(parked_threads_, &resumption) == 0;
}

void EventLoop::run_poller() {
  while (!threads_.is_stopping()) {
    epoll_event event{};
    const int count = epoll_wait(epoll_.get(), &event, 1, kTickInterval.count());
    const bool is_last_poller = --polling_count_ == 0;
    const Clock::time_point start_time = Clock::now();
    if (auto tick_time = next_tick_time_.load();
        start_time >= tick_time &&
        next_tick_time_.compare_exchange_strong(tick_time, start_time + kTickInterval)) {
      options_.handle_tick();
    }
    // The kernel wakes the most recent poller first, so surplus threads reach their timeout.
    if (count == 0 && !is_last_poller) {
      --thread_count_;
      return;
    }
    if (count <= 0) {
      ++polling_count_;
      continue;
    }
    event_count_.fetch_add(1, std::memory_order_relaxed);
    if (is_last_poller) replace_last_poller();
    options_.handle_event(event.data.ptr, event.events);
    // The watchdog has replaced this thread.
    if (thread_count_ > options_.concurrency && Clock::now() - start_time >= kStallInterval &&
        try_remove_surplus_thread()) {
      return;
    }
    if (polling_count_ < max_polling_count_) {
      ++polling_count_;
    } else {
      --thread_count_;
      if (!park_thread()) return;
    }
  }
}

void EventLoop::replace_last_poller() {
  if (thread_count_ < options_.concurrency && add_thread()) return;
  if (has_watchdog_ || has_watchdog_.exchange(true)) return;
  if (!threads_.spawn_thread(options_.thread_name, [this] { run_watchdog(); }))
    has_watchdog_ = false;
}

bool EventLoop::try_remove_surplus_thread() {
  size_t count = thread_count_;
  return count > options_.concurrency && thread_count_.compare_exchange_strong(count, count - 1);
}

void EventLoop::run_watchdog() {
  for (int idle_count = 0; !threads_.is_stopping();) {
    const uint64_t previous_count = event_count_;
    std::this_thread::sleep_for(kStallInterval);
    if (event_count_ != previous_count) {
      idle_count = 0;
    } else if (polling_count_ == 0) {
      // Doubling lets the events pass a burst of blocking ones in a few intervals.
      size_t count = std::clamp<size_t>(thread_count_, 1, kMaxAddedThreadCount);
      while (count > 0 && add_thread()) --count;
    } else if (++idle_count >= 50) {
      has_watchdog_ = false;
      // The last poller may have taken an event before that store.
      if (polling_count_ > 0 || has_watchdog_.exchange(true)) return;
    }
  }
}

}  // namespace poolfs::http
