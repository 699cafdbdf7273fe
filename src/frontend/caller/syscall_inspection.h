// Some pairs of system calls give the daemon identical requests. They rarely need different
// answers, and then the requesting thread's state in /proc tells them apart. It never decides a
// permission.
//
// An optional result is empty for a worker of io_uring, a 32-bit program, and a thread that the
// daemon may not trace. After a timeout, a function fails if it returns a Result, and otherwise its
// result is empty too.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "common/bits.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/thread_status.h"

namespace poolfs {

inline constexpr std::chrono::seconds kInspectionTimeout{5};

template <typename T>
std::optional<T> read_thread_value(uint32_t thread_id, uint64_t address) {
  T value{};
  if (!read_thread_memory(thread_id, address, get_writable_bytes(value))) return std::nullopt;
  return value;
}

// Returns what `classify` makes of the thread's system call.
template <typename T = bool, typename Function>
std::optional<T> classify_system_call(uint32_t thread_id, Function classify) {
  const auto inspect = [=]() -> std::optional<T> {
    const std::optional<SystemCall> call = read_system_call(thread_id);
    if (!call) return std::nullopt;
    return classify(*call);
  };
  return run_inspection(kInspectionTimeout, inspect).value_or(std::nullopt);
}

}  // namespace poolfs
