// A damaged reservation can name units that a file owns, and no other structure shows that. Each
// reservation word therefore has a check code, which every single flipped bit violates.
//
// Format 1 has no codes. A host adds them to all words of a worker in one transaction when it takes
// the worker over, so a word without a code is damaged if another word of its worker has one.
#pragma once

#include "txn/protocol.h"

namespace poolfs {

inline constexpr unsigned kCheckCodeShift = 32 + Reservation::kBitmapIndexBits;

constexpr uint64_t remove_check_code(uint64_t value) {
  return value & ~(uint64_t{7} << kCheckCodeShift);
}
// The code is 1 + `value` mod 7. A flipped bit changes `value` by a power of two, which is never a
// multiple of 7, so the code no longer matches. An empty word stays 0.
constexpr uint64_t add_check_code(uint64_t value) {
  return value == 0 ? 0 : value | (value % 7 + 1) << kCheckCodeShift;
}

// Fails with EIO unless `words`, the reservation of the worker whose latest transaction has
// `latest_transaction_id`, is intact. Returns false if it has no check codes yet.
Result<bool> check_reservation(ReconnectingConnection& connection, std::span<const Word> words,
                               TransactionId latest_transaction_id);

}  // namespace poolfs
