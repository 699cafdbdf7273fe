// An intercepted call of a libc function. functions.inc lists the functions.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "frontend/run/client/client.h"

namespace poolfs::preload {

// A register, which converts from and to any integer or pointer.
struct Argument {
  template <typename Value = long>
  requires std::is_scalar_v<Value> Argument(Value value = 0) : bits((long)value) {}
  template <typename Value>
  requires std::is_scalar_v<Value>
  operator Value() const { return (Value)bits; }

  long bits;
};

using Arguments = std::array<Argument, 6>;

struct InterceptedCall {
  // Calls libc's function. It must take no arguments on the stack.
  long call_next() const;

  Arguments& arguments;
  uintptr_t& return_address;
  uintptr_t next_function;
};

// The function's return value, with errno set. Without one, the call continues in libc.
using Outcome = std::optional<long>;

using run::kFallback;

// `result` is a return value, a negated errno or kFallback.
inline Outcome make_outcome(long result) {
  if (result == kFallback) return std::nullopt;
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

// A system call that is neither intercepted nor trapped, and is no cancellation point. Returns a
// negated errno on failure, and leaves errno unchanged.
long call_kernel(long number, Argument = {}, Argument = {}, Argument = {}, Argument = {},
                 Argument = {}, Argument = {});

bool is_intercepted_function(const char* name);

}  // namespace poolfs::preload
