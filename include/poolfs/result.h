#pragma once

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace poolfs {

enum class RetryReason : uint8_t;

struct Error {
  int code = 0;         // An errno value.
  std::string message;  // Empty when `code` says everything, as for ENOENT.
  // With EIO: the timeout or an AbortScope has ended a wait for the memory server. A change of the
  // call takes effect whole or not at all, and before any later call of this host reaches the pool.
  bool is_outage = false;
  RetryReason
      retry_reason{};  // Internal to the library. It is 0 in every error that a call returns.
};

template <typename T>
using Result = tl::expected<T, Error>;

// Returns `error.message`, or the system's text for `error.code` when there is no message.
std::string describe_error(const Error& error);

}  // namespace poolfs
