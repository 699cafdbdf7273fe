// The files of an origin that the scans of a directory may have missed.
//
// A scan misses what moves from a directory that it has not listed into one that it has. An inode
// never leaves its table slot, so a table scan finds each file, but not its path. For a whole cache
// tree, it tells the location: a file below the root remains unless a scan has seen it as no entry.
//
// The location is unknown for a part of a tree, and outside trees. If such a file has the same
// change time in the table scans before and after a directory scan, and so has each directory that
// ends below the root, then that scan has seen the file, or it was not always below the root.
// A directory that has changed is as good as an unchanged one if the scan has listed it, and has
// opened the listed inode for each name of a directory.
#pragma once

#include "tools/prune/inode_table.h"

namespace poolfs::prune {

class UnverifiedFiles {
 public:
  UnverifiedFiles(const DirectoryHandle& root, const OriginFilter& filter, size_t thread_count)
      : root_(root), query_(filter.make_query()), thread_count_(thread_count) {}

  // Adds every matching file of the pool. Files that are created later are never added.
  Result<void> load_files();
  // `tree` was scanned after the previous call, and its entries were evicted.
  Result<void> remove_verified_files(const ScannedTree& tree);
  size_t get_count() const { return write_counts_.size(); }

 private:
  bool is_scan_complete(const ScannedTree& tree) const;
  bool has_changed_directory(const InodeVersions& old_versions, const ScannedTree& tree) const;

  const DirectoryHandle& root_;
  InodeQuery query_;
  size_t thread_count_;
  InodeVersions versions_;   // Of the latest table scan.
  uint64_t move_count_ = 0;  // Of directories, before the latest table scan.
  // For each unverified file, the number of scans during which it was written.
  std::unordered_map<InodeNumber, int> write_counts_;
};

}  // namespace poolfs::prune
