#pragma once

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace poolfs {

enum class RetryReason : uint8_t;

// Distinguishes causes that share an errno value.
enum class ErrorKind : uint8_t {
  kOther,
  kCorruption,          // EIO: bytes of the pool are invalid, so a repeated call fails too.
  kOutcomeUnknown,      // EIO: the host lost its access during a change, which may have committed.
  kPoolReplaced,        // EIO: the pool was replaced or has lost changes. Every later call fails.
  kPreconditionFailed,  // ECANCELED: a condition that the caller gave is false. Nothing changed.
};

struct Error {
  int code = 0;         // An errno value.
  std::string message;  // Empty when `code` says everything, as for ENOENT.
  // With EIO: the timeout or an AbortScope has ended a wait for the memory server. A change of the
  // call takes effect whole or not at all, and before any later call of this host reaches the pool.
  bool is_outage = false;
  ErrorKind kind = ErrorKind::kOther;
  RetryReason
      retry_reason{};  // Internal to the library. It is 0 in every error that a call returns.
};

template <typename T>
using Result = tl::expected<T, Error>;

template <typename T>
bool has_error_kind(const Result<T>& result, ErrorKind kind) {
  return !result && result.error().kind == kind;
}

// Returns `error.message`, or the system's text for `error.code` when there is no message.
std::string describe_error(const Error& error);

}  // namespace poolfs
