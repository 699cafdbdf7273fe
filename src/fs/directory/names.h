// The entries of a directory: an overlay record, or else the base image's entry.
#pragma once

#include "fs/directory/listing_pages.h"

namespace poolfs {

// What a name in a directory refers to, within one attempt.
struct Name {
  InodeNumber directory{};
  std::string_view entry_name;
  InodeNumber inode = kNoInode;
  uint32_t type = 0;  // The S_IFMT bits.
  uint32_t serial_number = 0;
  uint16_t cache_tree = 0;     // Of `directory`.
  PartitionIndex partition{};  // Of its record, its shard and its listing page.
  SlotIndex inode_slot{};      // Only for writing the record: see kInodeSlotHintOffset.
  TableEntry entry;
  ListingPosition listing_position;  // If `entry` is present.
  // Set if the name would be inserted into the home of an overflowed directory.
  std::optional<PoolOffset> hashed_bucket_version{};

  bool exists() const { return inode != kNoInode; }
};

inline bool is_dot_or_dot_dot(std::string_view entry_name) {
  return entry_name == "." || entry_name == "..";
}

// Checks the search permission and the syntax of `entry_name`, which must not be "." or "..".
// `directory` may be any copy, but only that from load_parent() spares a further partition.
Result<Name> find_name(Context& context, const Inode& directory, std::string_view entry_name,
                       DependentReadScope read_scope = DependentReadScope::kMetadata);
// Fails with ENOENT if the name does not exist.
Result<Inode> load_named_inode(Context& context, const Name& name);
// Prefetches the words that changing or removing `name` will write.
Result<void> prefetch_name_change(Context& context, const Name& name);

// Makes `name` refer to `inode`, which has its line unless it is a base inode.
Result<void> bind_name(Context& context, const DirectoryShard& shard, Name& name,
                       const Inode& inode);
// Leaves a whiteout if the base image has the name.
Result<void> remove_name(Context& context, const DirectoryShard& shard, Name& name);
// Removes the record of `entry_name` from the local `directory`, even if it is a whiteout, and
// returns what it held. The caller updates the entry count, here and for store_name().
Result<Name> take_name_record(Context& context, const DirectoryShard& shard, const Inode& directory,
                              std::string_view entry_name);
// Writes the record of `name`. If it replaces one, it reuses that record's table slot and listing
// slot.
Result<void> store_name(Context& context, const DirectoryShard& shard, Name& name);
// Frees the record of name.entry without reading it, and writes that of `name` into its slots. The
// caller updates the counts of `shard`.
Result<void> replace_name_without_log(Context& context, const DirectoryShard& shard, Name& name);
// Makes `target` refer to `inode`, which is that of `source`, and removes `source`.
Result<void> move_name(Context& context, const DirectoryShard& source_shard, Name& source,
                       const DirectoryShard& target_shard, Name& target, const Inode& inode);

// Prefetches the words that drop_link() will write.
void prefetch_link_drop(Context& context, const Name& name, const Inode& inode);
// Like prefetch_link_drop(), but also fetches the words that are cached.
void refresh_link_drop(Context& context, const Name& name, const Inode& inode);
// The inode becomes an orphan when it loses its last link. For a directory, the caller has called
// require_removable_directory().
Result<void> drop_link(Context& context, const Name& name, Inode& inode);

}  // namespace poolfs
