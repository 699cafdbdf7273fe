// The dependent reads with which a remote host gets a key's record, and what that leads to, in the
// batch that scans the key's buckets. They only fill the validated batch and the cached words.
#pragma once

#include "overlay/key_hash.h"
#include "txn/transaction.h"

namespace poolfs {

enum class DependentReadScope : uint8_t {
  kMetadata,  // The record, the inode that it names, and that inode's line.
  // With this value and the following ones, the lookup scans even if it has cached the name of a
  // regular file. Another host may have replaced the file, and validating the cached name would
  // take a round trip too.
  kLastName,
  kContent,  // Also the first blocks of the inode.
  kRemoval,  // Also the name's guard and listing page, and the inode's word of the reclaim bitmap.
  // For a name that is probably absent, and will be inserted. The lookup sends nothing, and the
  // commit checks the absence. If the name may exist, this acts as kRemoval.
  kInsertion,
};

// Runs `bucket_loads`, which are those of the probe positions 0 and 1 of `hash`.
Result<void> scan_with_dependent_reads(Transaction& txn,
                                       std::span<const PoolOperation, 2> bucket_loads,
                                       RecordKind kind, const KeyHash& hash,
                                       DependentReadScope read_scope);
// A name is absent for as long as its bucket version has the word that preceded the scan (R5).
struct ScannedAbsence {
  size_t key_index = 0;
  PoolOffset bucket_version{};
  Word word;
};
// Runs the scans of many keys in one batch, so that the lookups of present keys need no further
// one. `absences` gets the keys, in their order, that no slot can hold.
Result<void> fetch_entries(Transaction& txn, std::span<const EntryKey> keys,
                           std::vector<ScannedAbsence>* absences = nullptr);

}  // namespace poolfs
