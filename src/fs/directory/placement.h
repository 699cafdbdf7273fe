// Which partition holds a name, and which copies of the directories an operation on it uses.
#pragma once

#include "fs/inode/directory_copies.h"

namespace poolfs {

// The next three functions are part of the format.
struct NameHash {
  uint64_t of_stem = 0;  // Equal for a digest and its temporary names.
  uint64_t of_name = 0;
};
NameHash hash_name(const Layout& layout, InodeNumber directory, std::string_view name);
// The partition of `name` if `directory` is distributed, and has not overflowed.
inline PartitionIndex hash_name_to_partition(const Layout& layout, InodeNumber directory,
                                             std::string_view name) {
  return PartitionIndex(hash_name(layout, directory, name).of_stem % layout.get_partition_count());
}
// In an overflowed directory the result is never the home, which is every name's alternative.
PartitionIndex select_name_partition(const Layout& layout, const InodeRecord& directory,
                                     const NameHash& hash);

inline PartitionIndex get_name_partition(const Layout& layout, const Inode& directory,
                                         std::string_view name) {
  if (!directory.is_distributed()) return directory.get_partition();
  return select_name_partition(layout, directory.record,
                               hash_name(layout, directory.record.number, name));
}

// Like load_directory(), and prefers the copy in the partition of `name`.
Result<Inode> load_parent(Context& context, InodeNumber directory, std::string_view name);
// Like load_directory(), and prefers the copy in the partition in which a walk of `path` probably
// ends. That is a random one if `path` leads to a distributed directory.
Result<Inode> load_path_start(Context& context, InodeNumber directory, std::string_view path);

// Returns the distributed subdirectory `name` of `parent` without loading the name record, which
// may be in another partition. The copy is in the partition of `parent`. Returns nothing unless the
// host has seen that subdirectory, and it still has this name. Checks the search permission.
Result<std::optional<Inode>> find_distributed_child(Context& context, const Inode& parent,
                                                    std::string_view name);

// Returns the partition for the inode of a new subdirectory of the local `parent`. It is that of
// `parent`, unless another one is much emptier. So one tree can fill the whole pool.
Result<PartitionIndex> choose_subdirectory_partition(Context& context, const Inode& parent,
                                                     std::string_view name);

// True if the pool is partitioned, and `directory` or one of its ancestors is local or has
// overflowed.
Result<bool> needs_fixed_partition(Transaction& txn, InodeNumber directory);

}  // namespace poolfs
