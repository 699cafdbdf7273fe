#pragma once

#include <atomic>
#include <cstdint>

namespace poolfs {

// Stores `value`, unless `maximum` is at least as large.
inline void raise_maximum(std::atomic<uint64_t>& maximum, uint64_t value) {
  uint64_t current = maximum;
  while (current < value && !maximum.compare_exchange_weak(current, value)) {
  }
}

}  // namespace poolfs
