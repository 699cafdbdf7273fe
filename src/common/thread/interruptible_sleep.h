#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace poolfs {

// Returns false, without further delay, once `stop_token` has a stop request.
inline bool sleep_unless_stopped(std::chrono::nanoseconds duration,
                                 const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace poolfs
