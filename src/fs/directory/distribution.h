// Turns a local directory into a distributed one.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// One commit moves the directory's name records to their partitions, so it may have only this many.
inline constexpr int64_t kMaxMovedNameCount = 16;

// `name` is the current name of `directory`, which the attempt has validated. Changes nothing if
// `directory` has too many name records, or if a partition is full. The attempt must not load
// `directory` or look up one of its names afterwards.
Result<void> distribute_directory(Context& context, Inode& directory, std::string_view name);

// True if the local `directory` has too many name records to move, and every partition has space
// for a copy.
Result<bool> can_overflow(Context& context, const Inode& directory);
// Like distribute_directory(), but the name records stay in the home partition, which makes
// `directory` *overflowed*. Requires level 1.
Result<void> distribute_new_names(Context& context, Inode& directory, std::string_view name);

inline bool can_distribute(const Inode& directory) {
  return !directory.is_distributed() && !directory.is_sealed && !directory.record.is_orphan();
}

// Returns about the number of subdirectories of the distributed `directory`, or `max_count` if it
// has more. Calls `before_broadcast` if this copy alone does not decide.
Result<int64_t> estimate_subdirectory_count(Context& context, const Inode& directory,
                                            int64_t max_count,
                                            const std::function<Result<void>()>& before_broadcast);

}  // namespace poolfs
