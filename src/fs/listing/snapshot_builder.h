// Finds the name records that a directory had at a snapshot version V, and never delays a writer.
// specs/listing.pml models the protocol, and docs/internals/design.md has an example.
//
// Invariants:
// 1. A record is added only with proof that it existed at V. Its insert version is not after V, and
//    either it was seen in a listing slot after V was loaded, or its remove version is after V.
// 2. The records that existed at V had different listing slots, so the slot is a key that removes
//    duplicates.
// 3. V includes the number of records. By 1 and 2, the snapshot is complete exactly if it has that
//    many. So a removal log may drop any record at any time: that can only cause a retry.
#pragma once

#include "fs/listing/entry_map.h"
#include "fs/listing/snapshot_version.h"

namespace poolfs {

struct SnapshotState {
  SnapshotVersion snapshot_version{};
  // The positions of the removal logs, loaded before `snapshot_version`. So every removal after
  // `snapshot_version` is logged at or after these heads. Empty if they were not loaded. A local
  // directory
  // needs only those of its home.
  std::vector<RemovalLogState> removal_logs{};
  EntryMap records{};             // By make_slot_key(), with whiteouts.
  EntryMap base_entries{};        // Those of the base image that none of `records` hides.
  uint32_t base_entry_count = 0;  // Including the hidden ones.

  bool is_complete() const { return records.get_size() == snapshot_version.record_count; }
};

// Loads the positions of the removal logs that can have records of `directory`.
Result<std::vector<RemovalLogState>> load_directory_removal_logs(ReconnectingConnection& connection,
                                                                 InodeNumber directory,
                                                                 bool is_distributed);

// Returns the snapshot of a directory with the image's `entries`, from before its first change.
SnapshotState make_base_snapshot(std::span<const DirectoryEntry> entries);

// Returns the snapshot at `snapshot_version`, which may be incomplete. It shares what is unchanged
// with `previous`, whose snapshot version is not later and which may be incomplete too.
Result<SnapshotState> advance_snapshot(ReconnectingConnection& connection, InodeNumber directory,
                                       const SnapshotState& previous,
                                       SnapshotVersion snapshot_version,
                                       std::vector<RemovalLogState> removal_logs,
                                       bool has_requested_retention);

}  // namespace poolfs
