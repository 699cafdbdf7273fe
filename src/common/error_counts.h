#pragma once

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>

namespace poolfs {

// The failed requests of a mount. Thread-safe.
struct ErrorCounts {
  // ENOENT is a lookup's normal result, and too frequent for a shared counter.
  void count_error(int code) {
    if (code != ENOENT && code > 0 && code < std::ssize(counts)) ++counts[code];
  }

  std::array<std::atomic<uint64_t>, 256> counts{};  // By errno.
  std::atomic<uint64_t> timed_out_count = 0;        // Those that an outage has ended.
};

}  // namespace poolfs
