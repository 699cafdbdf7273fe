// Looks up the inodes that a TreeWalker visits. A damaged record counts as a missing one.
#pragma once

#include <span>
#include <vector>

#include "format/records.h"
#include "overlay/table.h"

namespace poolfs {

struct LocatedInode {
  InodeRecord record;  // Zeroed if there is none.
  SlotIndex slot{};
  uint32_t count_line = 0;  // Of a copy of a distributed directory.
};

// These return one element for each key or number, and run a transaction for each batch of them.
Result<std::vector<LocatedInode>> find_inodes(Transaction& txn, std::span<const EntryKey> all_keys);
Result<std::vector<LocatedInode>> find_inodes(Transaction& txn,
                                              std::span<const InodeNumber> numbers);

PartitionIndex get_name_partition(const Layout& layout, const DecodedName& name);
// Returns the inode that `name` refers to now.
Result<LocatedInode> find_current_inode(Transaction& txn, const DecodedName& name);

}  // namespace poolfs
