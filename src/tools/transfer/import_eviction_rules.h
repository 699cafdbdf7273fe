// An import never makes the target pool's own files evictable, and never changes their budget.
#pragma once

#include "tools/transfer/archive_entry.h"

namespace poolfs {

// What a directory of the stream gets in the target pool.
struct EvictionRules {
  bool is_independent = false;
  uint64_t max_size = 0;  // For the root of a cache tree. 0 means no budget.
  std::vector<std::string> omissions{};
  std::string notice{};  // Set if the pool's own files join a cache tree.
};

// True if anything below `directory`, except a directory, is not as in the base image.
Result<bool> has_own_files(FileSystem& file_system, InodeNumber directory);
// For the directory `entry`, which may exist in `parent`.
Result<EvictionRules> merge_eviction_rules(FileSystem& file_system, InodeNumber parent,
                                           const ArchiveEntry& entry);

}  // namespace poolfs
