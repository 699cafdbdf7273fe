// The commit that changes several partitions in one round trip. specs/partitioned_commit.pml
// models it, together with the ordered commit of txn/protocol.h.
//
// The owner sends each segment to its partition, all at once. A segment places a write intent on
// every word, and then CASes the *vote word* of the worker's area to yes.
//
// Invariants:
// 1. The transaction has committed once every vote says yes, so the last of those CASes commits.
// 2. Only the owner places write intents and votes yes. Whoever meets a write intent swaps each
//    missing vote to no, which fails the owner's CAS. So no host waits for the owner.
// 3. The sequence number in a vote word only grows. A worker votes again only after the cleanup in
//    all partitions, so a later number shows that no write intent is left.
// 4. A helper can abort such a transaction, so an operation that keeps failing commits in order.
#pragma once

#include "session/reconnecting_connection.h"
#include "txn/commit_operations.h"

namespace poolfs {

inline Word make_vote(TransactionId transaction_id, bool is_yes) {
  return make_word(is_yes ? 1 : 0, transaction_id, WordState::kClean);
}

// Returns the vote word of `worker` in each of `partitions`.
Result<std::vector<Word>> load_votes(ReconnectingConnection& connection, WorkerIndex worker,
                                     PartitionSet partitions);

// Returns true if the transaction has committed. Otherwise it never will, or its cleanup is over.
Result<bool> force_votes(ReconnectingConnection& connection, TransactionId transaction_id,
                         PartitionSet partitions);

// Removes the write intents of `entries`, which are whole segments of a decided transaction that
// writes `partitions`.
Result<void> clean_voted_segments(ReconnectingConnection& connection, TransactionId transaction_id,
                                  PartitionSet partitions, std::span<const DescriptorEntry> entries,
                                  bool is_committed);

}  // namespace poolfs
