// Waits for another thread, which may itself be waiting for a memory server.
#pragma once

#include <mutex>

#include "common/result.h"
#include "poolfs/abort_scope.h"

namespace poolfs {

inline bool is_stopped_or_aborted(const std::stop_token& stop_token) {
  return stop_token.stop_requested() || AbortScope::get_current_token().stop_requested();
}

// For a mutex that is held across pool accesses. Fails with EINTR if this thread is aborted.
inline Result<std::unique_lock<std::timed_mutex>> lock_unless_aborted(std::timed_mutex& mutex) {
  constexpr std::chrono::milliseconds kPollInterval{100};
  std::unique_lock lock(mutex, std::try_to_lock);
  // ThreadSanitizer does not intercept the function that waits on the steady clock.
  while (!lock && !lock.try_lock_until(std::chrono::system_clock::now() + kPollInterval)) {
    if (AbortScope::get_current_token().stop_requested()) return make_error(EINTR);
  }
  return lock;
}

}  // namespace poolfs
