// A *distributed* directory has a copy of its inode in every partition. Each copy has its own line,
// shards and path guards, and acts as an ordinary directory for the names of its partition.
//
// Invariants:
// 1. One commit inserts all copies, and a directory stays distributed.
// 2. store_inode() and store_time() change all copies in one commit. So the copies differ only in
//    their lines and in their DirectoryCopyHeader, and an operation may use any of them.
// 3. Hazard slots, locks, extended attributes and the reclaim bit belong to the home copy. Only
//    that gets kDeleting, and it is freed last.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

inline bool is_known_distributed(const Context& context, InodeNumber directory) {
  return context.layout.is_partitioned() &&
         context.volume.get_distributed_directories().has_directory(directory);
}

// Returns `preferred_partition` if `directory` is known to have a copy there, or else its home.
inline PartitionIndex choose_copy(const Context& context, InodeNumber directory,
                                  PartitionIndex preferred_partition) {
  return is_known_distributed(context, directory) ? preferred_partition
                                                  : context.layout.get_home_partition(directory);
}

// Returns a partition from which on a host may visit all in turn, so that hosts spread their load.
inline PartitionIndex choose_random_partition(const Context& context) {
  return PartitionIndex(context.layout.is_partitioned()
                            ? context.worker.connection.generate_random() %
                                  context.layout.get_partition_count()
                            : 0);
}

// Lets a remote host look up the uncached copies of `directory` in one round trip.
Result<void> fetch_copies(Context& context, InodeNumber directory);
// Returns all copies in the order of their partitions, even if they have kInvalidating. A local
// directory is its own only copy.
Result<std::pmr::vector<Inode>> load_copies(Context& context, const Inode& directory);
// Requires that `copy` is distributed.
Result<DirectoryCopy> decode_copy_state(const Inode& copy);
// Replaces or inserts this copy alone.
Result<void> store_copy(Context& context, Inode& copy, const DirectoryCopy& state);

// store_inode() for a distributed directory. With kInvalidating, this begins a barrier: see
// fs/directory/barrier.h.
Result<void> store_copies(Context& context, Inode& directory);

// True if every partition can supply the units that insert_copies() needs.
Result<bool> has_space_for_copies(Context& context);
// Makes the local `directory` distributed, and returns its copies, which have `kind`. The attempt
// must not load `directory` again.
Result<std::pmr::vector<Inode>> insert_copies(Context& context, Inode& directory,
                                              std::string_view name, RecordKind kind);

// The word with the number of subdirectories that the names of `copy` add to the base image's.
Result<PoolOffset> locate_subdirectory_count(const Layout& layout, const Inode& copy);

}  // namespace poolfs
