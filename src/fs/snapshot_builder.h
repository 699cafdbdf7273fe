// Finds the name records that a directory had at a cut, and never delays a writer.
// specs/listing.pml models the protocol, and docs/design.md has an example.
//
// Invariants:
// 1. A record is added only with proof that it existed at the cut: its birth is not after the cut,
//    and it was in a listing slot after the cut, or its death is after the cut.
// 2. Those records had different listing slots at the cut, so the slot is a key that removes
//    duplicates.
// 3. The cut states the number of records. By 1 and 2, the snapshot is complete exactly if it has
//    that many. So a retire ring may drop any record at any time: that can only cause a retry.
#pragma once

#include "fs/entry_map.h"
#include "fs/listing_cut.h"

namespace poolfs {

struct SnapshotState {
  Cut cut{};
  // The retire rings before `cut`, so that every later death follows their heads. May be empty.
  std::vector<RingState> rings{};
  EntryMap records{};             // By make_slot_key(), with whiteouts.
  EntryMap base_entries{};        // Those of the base image that none of `records` hides.
  uint32_t base_entry_count = 0;  // Including the hidden ones.

  bool is_complete() const { return records.get_size() == cut.record_count; }
};

// Returns the snapshot of `directory` from before its first change.
Result<SnapshotState> load_base_snapshot(Channel& channel, const ImageReader& image,
                                         const ImageInode& directory);

// Returns the snapshot at `cut`, which may be incomplete. It shares what is unchanged with
// `previous`, whose cut is not later and which may be incomplete too.
Result<SnapshotState> advance_snapshot(Channel& channel, InodeNumber directory,
                                       const SnapshotState& previous, Cut cut,
                                       std::vector<RingState> rings, bool has_requested_retention);

}  // namespace poolfs
