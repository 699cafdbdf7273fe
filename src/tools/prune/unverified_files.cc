#include "tools/prune/unverified_files.h"

#include <unordered_set>

namespace poolfs::prune {
namespace {

// A write changes the same times as a rename. So a file elsewhere that is written all the time, as
// a log is, counts as verified once this many scans have not found it.
constexpr int kMaxWriteCount = 3;

}  // namespace

Result<void> UnverifiedFiles::load_files() {
  move_count_ = TRY(load_move_count(root_));
  versions_ = TRY(scan_inode_table(root_, query_, thread_count_));
  for (const auto& [inode, version] : versions_) {
    if (version.parent == InodeNumber{} && version.location != InodeLocation::kOutside)
      write_counts_[inode] = 0;
  }
  return {};
}

// The move of a directory can also fail the eviction of a file that the scan has found.
bool UnverifiedFiles::is_scan_complete(const ScannedTree& tree) const {
  return !tree.has_missing_directory && std::ranges::none_of(tree.files, [&](const auto& file) {
    return write_counts_.contains(file.state.inode);
  });
}

// A new directory holds only what has moved there, or is new too. One of the base image enters the
// table with its first change.
bool UnverifiedFiles::has_changed_directory(const InodeVersions& old_versions,
                                            const ScannedTree& tree) const {
  const std::unordered_set<InodeNumber> scanned_directories = tree.list_directory_inodes();
  const bool is_complete = is_scan_complete(tree);
  // Not being a snapshot, the parents can form a cycle.
  std::unordered_set<InodeNumber> visited_directories;
  for (const auto& [inode, version] : versions_) {
    if (is_complete && scanned_directories.contains(inode)) continue;
    const auto old = old_versions.find(inode);
    if (old == old_versions.end() ? !is_base_inode(inode)
                                  : old->second.change_time == version.change_time) {
      continue;
    }
    for (InodeNumber ancestor = version.parent; visited_directories.insert(ancestor).second;) {
      if (scanned_directories.contains(ancestor)) return true;
      if (versions_.contains(ancestor)) {
        ancestor = versions_.at(ancestor).parent;
      } else if (ancestor != InodeNumber{} && ancestor != kRootInode && !is_base_inode(ancestor)) {
        // It was created or removed during the table scan, or it is another user's.
        return true;
      }
    }
  }
  return false;
}

Result<void> UnverifiedFiles::remove_verified_files(const ScannedTree& tree) {
  for (const InodeNumber inode : tree.non_entry_inodes) write_counts_.erase(inode);
  if (write_counts_.empty()) return {};
  const uint64_t old_move_count = std::exchange(move_count_, TRY(load_move_count(root_)));
  const InodeVersions old_versions =
      std::exchange(versions_, TRY(scan_inode_table(root_, query_, thread_count_)));
  std::erase_if(write_counts_, [&](const auto& file) {
    const auto version = versions_.find(file.first);
    return version == versions_.end() || version->second.location == InodeLocation::kOutside;
  });
  // chmod() and utimes() change the change time of a directory too.
  if (TRY(load_move_count(root_)) != old_move_count && has_changed_directory(old_versions, tree))
    return {};
  for (auto file = write_counts_.begin(); file != write_counts_.end();) {
    const InodeVersion& old_version = old_versions.at(file->first);
    const InodeVersion& version = versions_.at(file->first);
    if (version.location == InodeLocation::kBelow) {
      ++file;
      continue;
    }
    if (version.modify_time != old_version.modify_time) ++file->second;
    const bool is_verified =
        version.change_time == old_version.change_time || file->second == kMaxWriteCount;
    file = is_verified ? write_counts_.erase(file) : std::next(file);
  }
  return {};
}

}  // namespace poolfs::prune
