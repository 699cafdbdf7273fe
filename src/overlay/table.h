// The hash table of inodes, names and locks.
//
// Invariants:
// 1. R4: an entry never moves, and removal leaves no tombstone. A scan that meets no match is a
//    miss.
// 2. R5: a miss adds the home guard to the read set, as loaded before the scan, and the insertion
//    lists it. Of two insertions of one key, at most one commits.
// 3. Bit p of a guard is set exactly while a key of that home is at overflow position p.
//
// An attempt must not look up a key that it has inserted.
#pragma once

#include "overlay/lookahead.h"

namespace poolfs {

// A key and what the table holds for it, within one attempt.
struct TableEntry {
  KeyHash hash;
  bool is_present = false;
  bool is_guarded = false;  // An insertion must list the guard.
  uint32_t position = 0;
  SlotIndex slot{};  // If absent: a slot that was free, or 0.
  RecordReference reference;
  std::span<const std::byte> record;
};

// Starts the cache misses of a lookup of `key`.
void prefetch_entry(Transaction& txn, const EntryKey& key);
Result<TableEntry> find_entry(Transaction& txn, const EntryKey& key,
                              Lookahead lookahead = Lookahead::kMetadata);
// For a key that no other transaction can insert: the number of a new inode.
TableEntry make_unique_entry(const Layout& layout, const EntryKey& key);
// Fetches hints with the next batch, from which a later insertion of that key chooses its slot.
void prefetch_unique_entry(Transaction& txn, const EntryKey& key);
// Returns an entry that is not present if `slot` is empty.
Result<TableEntry> load_entry_at(Transaction& txn, SlotIndex slot);

// Lists the word that any change of the entry lists: its slot, or its guard if it is absent.
Result<void> list_entry(Transaction& txn, const TableEntry& entry);
// The home guard changes with every insertion of the key, and with invalidate_guard().
Result<Word> load_guard(Transaction& txn, const TableEntry& entry);
Result<void> invalidate_guard(Transaction& txn, const TableEntry& entry);
// Inserts or replaces the entry. The caller has staged `record`, and frees the previous one.
// Fails with ENOSPC if the key has no free slot.
Result<void> store_entry(Transaction& txn, TableEntry& entry, RecordReference reference,
                         std::span<const std::byte> record);
Result<void> remove_entry(Transaction& txn, TableEntry& entry);

// The reclaim bitmap has one bit per slot, set while the entry needs a reclaimer's attention.
inline PoolOffset get_reclaim_word(const Layout& layout, SlotIndex slot) {
  return layout.get_reclaim_word(static_cast<uint64_t>(slot) / kSlotsPerReclaimWord);
}
void prefetch_reclaim_bit(Transaction& txn, SlotIndex slot);
Result<void> set_reclaim_bit(Transaction& txn, SlotIndex slot, bool is_set);

}  // namespace poolfs
