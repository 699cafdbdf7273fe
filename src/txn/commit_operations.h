// The CASes of the protocol in txn/protocol.h. A `batch` is a vector of operations or a
// BatchExecutor.
#pragma once

#include "format/words.h"

namespace poolfs {

inline Word make_write_intent(const DescriptorEntry& entry, TransactionId transaction_id) {
  return make_word(entry.expected.value, transaction_id, WordState::kPending);
}

// The word that an entry's address holds from its first CAS until the cleanup.
inline Word make_interim_word(std::span<const DescriptorEntry> entries,
                              const DescriptorEntry& entry, TransactionId transaction_id) {
  return &entry == &entries.back()
             ? make_word(entry.new_value, transaction_id, WordState::kCommitted)
             : make_write_intent(entry, transaction_id);
}

// Appends the CASes that follow the commit.
void append_cleanup_operations(auto& batch, const Layout& layout, TransactionId transaction_id,
                               std::span<const DescriptorEntry> entries) {
  batch.push_back(PoolOperation::make_cas(
      layout.get_status_word(get_transaction_worker(transaction_id)),
      make_word(entries.size(), transaction_id, WordState::kClean),
      make_word(entries.size() | kStatusDone, transaction_id, WordState::kClean)));
  for (const DescriptorEntry& entry : entries) {
    batch.push_back(
        PoolOperation::make_cas(entry.address, make_interim_word(entries, entry, transaction_id),
                                make_word(entry.new_value, transaction_id, WordState::kClean)));
  }
}

// Appends the CASes that take a transaction from its entry `first_index` to completion, if no word
// differs from its expected value.
void append_commit_operations(auto& batch, const Layout& layout, TransactionId transaction_id,
                              std::span<const DescriptorEntry> entries, size_t first_index) {
  for (const DescriptorEntry& entry : entries.subspan(first_index)) {
    batch.push_back(PoolOperation::make_cas(
        entry.address, entry.expected, make_interim_word(entries, entry, transaction_id), true));
  }
  append_cleanup_operations(batch, layout, transaction_id, entries);
}

}  // namespace poolfs
