// The hash table of inodes, names and locks. Word 0 of a bucket is its version.
//
// Invariants:
// 1. R4: an entry never moves, and removal leaves no tombstone. So a scan cannot overlook a key
//    that is present throughout, and a scan without a match is a miss.
// 2. R5: a miss adds the home bucket's version to the read set, as loaded before the scan, and an
//    insertion adds it to the write set. Otherwise two hosts could both miss a key, and insert it
//    into different slots.
// 3. Bit p of a bucket version's value is set exactly while a key of that home is at overflow
//    position p.
//
// An attempt must not look up a key that it has inserted.
#pragma once

#include "overlay/dependent_reads.h"

namespace poolfs {

// A key and what the table holds for it, within one attempt.
struct TableEntry {
  KeyHash hash;
  bool is_present = false;
  bool is_guarded = false;  // An insertion must write the bucket version.
  uint32_t position = 0;
  SlotIndex slot{};  // If absent: a slot that was free, or 0.
  RecordReference reference;
  std::span<const std::byte> record;
};

// Starts the cache misses of a lookup of `key`.
void prefetch_entry(Transaction& txn, const EntryKey& key);
Result<TableEntry> find_entry(Transaction& txn, const EntryKey& key,
                              DependentReadScope read_scope = DependentReadScope::kMetadata);
// For a key that exists, after find_entry() has met a damaged record. Returns its entry without
// `record`. Fails with EIO unless exactly one slot has the tag of `key`.
Result<TableEntry> find_damaged_entry(Transaction& txn, const EntryKey& key);
// Returns an absent entry without a scan. Only for a key that no other transaction can insert,
// which is the number of a new inode.
TableEntry make_unique_entry(const Layout& layout, const EntryKey& key);
// Makes the next batch cache both buckets of `key`, so that a later insertion can choose a slot
// without a round trip.
void prefetch_unique_entry(Transaction& txn, const EntryKey& key);
// Returns an entry that is not present if `slot` is empty.
Result<TableEntry> load_entry_at(Transaction& txn, SlotIndex slot);

// Makes the commit conflict with every change of `entry`. Adds its slot to the write set, or if it
// is absent, its home bucket's version.
Result<void> add_entry_to_write_set(Transaction& txn, const TableEntry& entry);
// The version of the home bucket of `entry`. It changes with every insertion of the key, and with
// invalidate_guard(), but not when the entry is replaced.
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
