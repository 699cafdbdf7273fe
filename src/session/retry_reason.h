// Why an attempt has ended without a result. One loop handles each reason. RetryReason lists the
// reasons from the innermost loop to the outermost.
#pragma once

#include "common/result.h"

namespace poolfs {

enum class RetryReason : uint8_t {
  kNone,
  kConflict,          // run_transaction(): a word of the read set has changed.
  kConnectionBroken,  // run_transaction(): any prefix of the batch has run.
  kReservationEmpty,  // Allocator::run() refills the reservation.
  kFenced,            // Membership::run_with_worker() joins as a new incarnation.
  kNeedsRetryAction,  // Volume::run() first does what the attempt has requested.
  kPartitionStalled,  // Volume::run() waits for the partition without a writer.
};

// Only `retry_reason` tells these errors apart, so no errno of a system call is taken for one.
inline tl::unexpected<Error> request_retry(RetryReason reason, std::string message = {}) {
  return tl::unexpected<Error>(
      Error{.code = ERESTART, .message = std::move(message), .retry_reason = reason});
}

template <typename T>
RetryReason get_retry_reason(const Result<T>& result) {
  return result ? RetryReason::kNone : result.error().retry_reason;
}

}  // namespace poolfs
