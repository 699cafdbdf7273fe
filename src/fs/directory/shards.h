// The shards of a directory. Each has its own version, time, counts and listing pages, so hosts
// that use different shards write no common word.
//
// R6: every change of a directory's entries writes the time word of one shard, and the shard table
// word if it adds a shard. So a transaction that writes all of those words conflicts with every
// change in flight. Without that, a paused create could commit into a directory that was removed
// meanwhile.
//
// A host shares an existing shard until it meets a conflict, so only a contended directory has
// many. A remote host adds further shards if its own commits conflict.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// The shard that an attempt changes a directory through.
struct DirectoryShard {
  uint32_t line = 0;
  ShardVersion version;                                 // Of this change.
  std::optional<PoolOffset> subdirectory_count_word{};  // Only in a distributed directory.
};

using ShardWords = std::array<Word, kWordsPerLine>;

inline PoolOffset get_shard_word(const Layout& layout, uint32_t line, ShardWord word) {
  return get_word_address(layout.get_unit(Heap::kLine, line), word);
}

Result<std::span<const ShardTableEntry>> load_shards(Context& context, const Inode& directory);
// Like load_shards(), and calls Transaction::refresh() for each shard's line.
Result<std::span<const ShardTableEntry>> refresh_shards(Context& context, const Inode& directory);
// Lets a remote host load the shard tables of all `directories` in at most two round trips.
Result<void> fetch_shard_tables(Context& context, std::span<const Inode> directories);
// Returns clean words of the line of each shard of `copies`, in that order. They do not join the
// read set, and the attempt validates that afterwards.
Result<std::vector<ShardWords>> load_shard_lines(Context& context, std::span<const Inode> copies);
// Replaces the shard table.
Result<void> store_shards(Context& context, const Inode& directory,
                          std::span<const ShardTableEntry> shards, Priority priority);

// Prefetches the words of the shards that enter_shard() may choose.
Result<void> prefetch_usable_shards(Context& context, const Inode& directory);
// Starts a change of the entries that `directory` has in `partition`, once per attempt. Copies it
// up if need be. `directory` may be any copy.
Result<DirectoryShard> enter_shard(Context& context, Inode& directory, PartitionIndex partition);
// Like enter_shard() for the partition of `copy`, but the directory keeps its times.
Result<DirectoryShard> enter_shard_keeping_times(Context& context, Inode& copy);
// A delayed change has stored `shard_time`. If another shard has a later time, the change has left
// the directory's times as they were, and this stores the current time instead.
Result<void> renew_hidden_time(Context& context, const ShardTime& shard_time);
Result<void> add_to_counts(Context& context, const DirectoryShard& shard, int entry_count,
                           int subdirectory_count);
// Advances the shard's version and record count. A listing derives from them how many name records
// it must find, so every addition and removal of one is counted.
Result<void> count_record_changes(Context& context, const DirectoryShard& shard, int added_count,
                                  int removed_count);

// For a commit that depends on the permissions of `directory` but changes none of its entries. Adds
// a word to the write set that every change of those permissions writes too, so the commit cannot
// follow a chmod that it has not seen (R2).
Result<void> require_unchanged_permissions(Context& context, const Inode& directory);
// R6: makes the commit conflict with every change of the entries of this copy that is in flight.
// Requires that it is in the overlay.
Result<void> add_shards_to_write_set(Context& context, const Inode& directory);
// Fails with EBUSY if `directory` is pinned, and with ENOTEMPTY if it has entries. Otherwise calls
// add_shards_to_write_set() for all copies.
Result<void> require_removable_directory(Context& context, const Inode& directory);
// Writes the time word of every shard of this copy and all its path guards, which fails each
// operation that has read the attributes from before kInvalidating. No new operation passes that
// flag, so only the finitely many in flight can conflict, and this cannot starve.
Result<void> invalidate_shards(Context& context, const Inode& directory);
// The second step of a change of the directory's attributes: calls invalidate_shards(), and clears
// kInvalidating. A distributed directory may need several calls.
Result<void> finish_invalidating(Context& context, Inode& directory);
// A call that has set kInvalidating must run this before it returns, so no stop token applies.
Result<void> complete_invalidation(Volume& volume, InodeNumber directory);

// Combines the record, the times and the shards of any inode.
Result<Attributes> load_attributes(Context& context, const Inode& inode);
// Prefetches the words that load_attributes() will load.
Result<void> refresh_attributes(Context& context, const Inode& inode);

}  // namespace poolfs
