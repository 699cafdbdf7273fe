#pragma once

#include <atomic>
#include <cstddef>

namespace poolfs {

// Numbers the threads in the order of their first calls, so that they can use different shards.
inline size_t get_thread_number() {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t number = thread_count++;
  return number;
}

}  // namespace poolfs
