// The per-host words of a directory.
//
// R6: every change of a directory's entries lists the time word of one lane, or the lane table word
// if it adds a lane. Listing all of those therefore fails every change that is in flight.
//
// A host shares an existing lane until it meets a conflict, so only a contended directory has many.
// A remote host adds further lanes if its own commits conflict.
#pragma once

#include "fs/inode.h"

namespace poolfs {

// The lane that an attempt changes a directory through.
struct Lane {
  uint32_t line = 0;
  LaneVersion version;  // Of this change.
};

inline PoolOffset get_lane_word(const Layout& layout, uint32_t line, LaneWord word) {
  return get_word_address(layout.get_unit(Heap::kLine, line), word);
}

Result<std::span<const LaneTableEntry>> load_lanes(Context& context, const Inode& directory);
// Replaces the lane table.
Result<void> store_lanes(Context& context, const Inode& directory,
                         std::span<const LaneTableEntry> lanes, Priority priority);

// Announces the words of the lanes that enter_lane() may choose.
Result<void> prefetch_usable_lanes(Context& context, const Inode& directory);
// Starts a change of `directory`'s entries, once per attempt. Copies it up if need be.
Result<Lane> enter_lane(Context& context, Inode& directory);
Result<void> add_to_counts(Context& context, const Lane& lane, int entry_count,
                           int subdirectory_count);
// Advances the lane's version and record count. A listing derives from them how many name records
// it must find, so every addition and removal of one is counted.
Result<void> count_record_changes(Context& context, const Lane& lane, int added_count,
                                  int removed_count);

// For a commit that depends on `directory`'s permissions but changes none of its entries: lists a
// word that every change of those permissions lists (R2).
Result<void> require_unchanged_permissions(Context& context, const Inode& directory);
// Fails with EBUSY or ENOTEMPTY, or lists what keeps `directory` empty until the commit.
Result<void> require_removable_directory(Context& context, const Inode& directory);
// Fails every operation that has checked the attributes before the latest change, and clears
// kRestamping. Only finitely many of those can interfere, so this never starves.
Result<void> finish_restamping(Context& context, Inode& directory);

// Combines the record, the times and the lanes of any inode.
Result<Attributes> load_attributes(Context& context, const Inode& inode);
// Announces the words that load_attributes() will load.
Result<void> refresh_attributes(Context& context, const Inode& inode);

}  // namespace poolfs
