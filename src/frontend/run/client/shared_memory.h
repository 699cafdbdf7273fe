// The memory that one process shares with the daemon. It carries one call at a time.
//
// Invariants:
// 1. The process may store anything anywhere at any time. The daemon copies a request and its path
//    before it checks them, and never waits for a store without a timeout.
// 2. The process stores `state` and then loads `thread_state`. The daemon's thread stores
//    `thread_state` and then loads `state`. So no request is left to a sleeping or absent thread.
//    `is_client_sleeping` and `state` are paired in the same way.
// 3. A request has no effect before `state` is kRunning.
#pragma once

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "frontend/run/client/protocol.h"

namespace poolfs::run {

enum class SlotState : uint32_t { kIdle, kSubmitted, kRunning };
// The process asks for a thread by sending a byte on the socket.
enum class ThreadState : uint32_t { kAbsent, kAwake, kSleeping };

struct alignas(64) Slot {
  std::atomic<SlotState> state;
  std::atomic<ThreadState> thread_state;
  std::atomic<uint32_t> is_client_sleeping;
  // Results of get_cpu_id(), or 0.
  std::atomic<uint32_t> client_cpu_id;
  std::atomic<uint32_t> daemon_cpu_id;
  int64_t result;
  RpcRequest request;
  alignas(64) std::array<std::byte, kMaxDataSize> data;
};

inline uint32_t get_cpu_id() { return sched_getcpu() + 1; }

// Returns false after the timeout, which is below 1000 ms.
template <typename T>
bool wait_on_futex(std::atomic<T>& word, T expected, long timeout_ms) {
  const timespec timeout{0, timeout_ms * 1'000'000};
  return syscall(SYS_futex, &word, FUTEX_WAIT, static_cast<uint32_t>(expected), &timeout) == 0 ||
         errno != ETIMEDOUT;
}

inline void wake_futex(void* word) { syscall(SYS_futex, word, FUTEX_WAKE, 1); }

// Polls before a wait, which saves waking a CPU. That helps only while the peer runs on another CPU
// and answers soon, so each timeout in a row doubles the number of waits that follow without it.
class Spinner {
 public:
  bool spin_until(const auto& is_done, const std::atomic<uint32_t>& peer_cpu_id,
                  uint64_t cycle_count) {
    if (is_done()) return true;
    if (peer_cpu_id.load(std::memory_order_relaxed) == get_cpu_id()) return false;
    if (skip_count_ > 0) {
      --skip_count_;
      return false;
    }
    for (const uint64_t start = __rdtsc(); __rdtsc() - start < cycle_count; _mm_pause()) {
      if (!is_done()) continue;
      timeout_count_ = 0;
      return true;
    }
    skip_count_ = (1U << timeout_count_) / 2;
    timeout_count_ = std::min(timeout_count_ + 1, kMaxTimeoutCount);
    return false;
  }

 private:
  static constexpr uint32_t kMaxTimeoutCount = 9;

  uint32_t timeout_count_ = 0;
  uint32_t skip_count_ = 0;
};

}  // namespace poolfs::run
