// Removes the directories of one scan that are empty or that prune has emptied.
//
// A publisher that finds a directory and then creates a file in it fails with ENOENT if the
// directory is removed in between. So a directory stays if it has changed since the last use of
// what was evicted from it, or if a tool or a user could not simply create it again.
//
// An empty directory can be part of a larger whole, as `refs` is of a Git repository. So one that
// is not independent is removed only with its last published entry. The HTTP listener creates it
// again.
#pragma once

#include <optional>

#include "tools/prune/eviction.h"

namespace poolfs::prune {

// Sets CacheDirectory::is_removable. Parents precede their children in `directories`.
void mark_removable_directories(std::deque<CacheDirectory>& directories);

class EmptyDirectories {
 public:
  EmptyDirectories() = default;
  // `tree` must outlive this object.
  explicit EmptyDirectories(const ScannedTree& tree);

  // Accounts for a victim that is gone.
  void subtract_victim(const Victim& victim);
  // The removable directories that are empty, and the latest time at which one of them changed.
  size_t get_count() const { return candidates_.size(); }
  Timestamp find_latest_change_time() const;

  // Removes the emptied directories, those unchanged since `cutoff_time`, and the ancestors that
  // this leaves empty. Returns their number.
  Result<uint64_t> remove_directories(const DirectoryHandle& root, Timestamp cutoff_time,
                                      size_t thread_count);

 private:
  struct State {
    size_t entry_count = 0;
    // Set once prune has removed an entry: the latest last use of those.
    std::optional<Timestamp> last_use_time{};
  };

  // Returns true if `directory` is now empty and removable.
  bool subtract_entry(const CacheDirectory& directory, std::optional<Timestamp> last_use_time,
                      bool is_published);

  std::vector<State> states_;  // By CacheDirectory::index.
  std::vector<const CacheDirectory*> candidates_;
};

}  // namespace poolfs::prune
