// R2 for a commit that depends on every directory of a path.
//
// Each directory has several *path guards*. Such a commit writes one guard of each directory, which
// its worker selects, so concurrent commits rarely share a word. A rename of the directory, or a
// change of its attributes, writes all of its guards. The guards are bucket versions of the overlay
// table: writing one with its value unchanged only makes other transactions retry.
#pragma once

#include "fs/inode/inode.h"

namespace poolfs {

// A prime, so that the first workers of different hosts get different guards. All hosts of a pool
// must agree on it.
inline constexpr uint32_t kPathGuardCount = 61;

struct PathDirectory {
  InodeNumber number{};
  uint64_t content_version = 0;
  PartitionIndex partition{};  // Of the copy that the attempt has loaded.

  bool operator==(const PathDirectory&) const = default;
};
using PathDirectories = std::vector<PathDirectory>;

// Lets a remote host's next batch fetch the words that require_unchanged_path() loads.
void refresh_path_guards(Context& context, const PathDirectories& directories,
                         PartitionIndex partition);
// The same for invalidate_path_guards().
void refresh_all_path_guards(Context& context, const Inode& directory);
// The next two must follow the attempt's table lookups, which load a bucket's version themselves.
// `partition` is that of the commit. Any copy's guard protects a distributed directory.
Result<void> require_unchanged_path(Context& context, const PathDirectories& directories,
                                    PartitionIndex partition);
// True if assume_unchanged_path() can replace refresh_path_guards() and require_unchanged_path().
bool can_assume_unchanged_path(const Context& context, const PathDirectories& directories,
                               PartitionIndex partition);
// Needs no round trip before the commit, whose batch gives each guard a known transaction ID, and
// compares the directories afterwards.
Result<void> assume_unchanged_path(Context& context, const PathDirectories& directories);
// Writes the guards of this copy alone. A distributed directory needs kInvalidating instead.
Result<void> invalidate_path_guards(Context& context, const Inode& directory);

}  // namespace poolfs
