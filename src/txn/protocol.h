// Multi-word compare-and-swap with helping. specs/transaction.pml models this file.
//
// Invariants:
// 1. R1: a word never holds the same 16 bytes twice, so a delayed CAS fails. A transaction's first
//    change gives it a new transaction ID. Cleanup and rollback keep that ID, but not the state.
// 2. Entries are sorted by partition, and then by address. The last is the primary, and the CAS on
//    it is the commit.
// 3. The primary stays kCommitted until the status word in its partition says done, and every write
//    intent there is gone.
// 4. A worker stores its status word before its entries, and only once its previous transaction has
//    left no write intent. A copy of the entries is therefore valid if the status word still has
//    the transaction ID.
// 5. The entries of one partition form a *segment*, which the worker's area in that partition
//    describes. With several segments, each area's partition set word names all their partitions.
//    Every payload and descriptor is stored before the first write intent.
// 6. A write intent can outlive the cleanup of a primary in another partition. So no reader may use
//    the old value of a write intent, and the status word beside the primary keeps the outcome.
//
// txn/vote_commit.h has a faster commit for several partitions, which is not lock-free by itself.
#pragma once

#include <vector>

#include "session/reconnecting_connection.h"

namespace poolfs {

// Completes or rolls back a published transaction. The owner and every helper run this. The entries
// before `first_index` have had their write intents. Returns true only if the transaction has
// committed; after false, the status word beside the primary tells.
Result<bool> drive_transaction(ReconnectingConnection& connection, TransactionId transaction_id,
                               std::span<const DescriptorEntry> entries, size_t first_index = 0);

// Returns a clean word that `address` held after it held `word`, helping if need be.
Result<Word> resolve_word(ReconnectingConnection& connection, PoolOffset address, Word word);

// Resolves every word of a range that was just loaded.
Result<void> resolve_words(ReconnectingConnection& connection, PoolOffset address,
                           std::span<Word> words);

// load_word() and load_words() apply resolve_word() to each word, so they return only clean words.
Result<Word> load_word(ReconnectingConnection& connection, PoolOffset address);
Result<void> load_words(ReconnectingConnection& connection, PoolOffset address,
                        std::span<Word> words);
// Runs a batch of reads and loads, and then resolves every loaded word.
Result<void> load_batch(ReconnectingConnection& connection, std::span<PoolOperation> batch);

// Changes one word without a descriptor, under a random transaction ID. Returns false if the word
// differed from `expected`, or if the outcome is unknown: the caller then loads it again.
Result<bool> swap_word(ReconnectingConnection& connection, PoolOffset address, Word expected,
                       uint64_t value);

// Removes every write intent of the latest transaction of `worker`, whose previous owner is dead.
// Returns the sequence number of that transaction.
Result<uint64_t> recover_worker(ReconnectingConnection& connection, WorkerIndex worker);

}  // namespace poolfs
