#include "common/thread/thread_group.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

namespace poolfs {
namespace {

// Ignored by default, and not used by anything else in the process.
constexpr int kWakeSignal = SIGURG;
constexpr std::chrono::minutes kWarningInterval{1};

std::atomic<int> exhausted_group_count = 0;

}  // namespace

ThreadGroup::ThreadGroup() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigaction(kWakeSignal, &action, nullptr);
}

Result<void> ThreadGroup::spawn_thread(const char* name, std::function<void()> body) {
  const std::scoped_lock lock(mutex_);
  if (is_stopping()) return make_error(ENOTCONN);
  const auto position = running_.emplace(running_.end());
  try {
    *position = std::thread([this, name, position, body = std::move(body)] {
      pthread_setname_np(pthread_self(), name);
      body();
      const std::scoped_lock exit_lock(mutex_);
      join_finished_thread();
      finished_ = std::move(*position);
      running_.erase(position);
      thread_finished_.notify_all();
    });
  } catch (const std::system_error& error) {
    running_.erase(position);
    if (const auto now = std::chrono::steady_clock::now(); now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn(
          "cannot start thread {}: {}; requests wait for the existing threads. Raise TasksMax or "
          "`ulimit -u`",
          name, error.what());
    }
    return make_error(error.code().value(), "cannot start thread {}: {}", name, error.what());
  }
  return {};
}

void ThreadGroup::stop_threads(const std::function<void()>& wake_threads) {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  // A signal that arrives between a thread's check and its system call is lost, so it is repeated.
  while (!running_.empty()) {
    for (std::thread& thread : running_) pthread_kill(thread.native_handle(), kWakeSignal);
    lock.unlock();
    wake_threads();
    lock.lock();
    thread_finished_.wait_for(lock, std::chrono::milliseconds(10),
                              [this] { return running_.empty(); });
  }
  join_finished_thread();
  set_exhausted(false);
}

void ThreadGroup::set_exhausted(bool is_exhausted) {
  if (is_exhausted_ != is_exhausted && is_exhausted_.exchange(is_exhausted) != is_exhausted) {
    exhausted_group_count += is_exhausted ? 1 : -1;
  }
}

bool ThreadGroup::is_any_group_exhausted() { return exhausted_group_count > 0; }

void ThreadGroup::interrupt_thread(pid_t thread_id) { tgkill(getpid(), thread_id, kWakeSignal); }

void ThreadGroup::join_finished_thread() {
  if (finished_.joinable()) finished_.join();
}

}  // namespace poolfs
