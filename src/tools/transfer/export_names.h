// Decides the path of each file of an export, while other hosts move files and directories.
#pragma once

#include <unordered_map>

#include "fs/transfer_support.h"
#include "tools/transfer/archive_entry.h"

namespace poolfs {

struct SourceDirectory {
  ArchiveEntry entry;
  InodeNumber parent{};
  bool has_base_path = false;              // The base image has this directory at the same path.
  std::vector<DirectoryEntry> children{};  // Sorted by name.
  // Another directory that the stream has at this path, and that receives the files of this one.
  const SourceDirectory* merge_target = nullptr;
};

// A tree of directories. Each inode that exists throughout collect_names() is in it, under a name
// that it had in a directory during the call, unless `omissions` says otherwise. A file that was
// moved can have more names than links.
struct SourceNames {
  uint32_t get_name_count(InodeNumber inode) const;
  // Returns null if `inode` is not in `scanned_inodes`.
  const LinkedInode* find_scanned_inode(InodeNumber inode) const;

  // From the table scan before the first listing, sorted by inode. Each `name_count` is lowered to
  // the lowest link count that has been seen.
  std::vector<LinkedInode> scanned_inodes;
  std::unordered_map<InodeNumber, SourceDirectory> directories;
  std::vector<InodeNumber> directory_order;  // Each follows its parent.
  std::unordered_map<InodeNumber, uint32_t> name_counts;
  std::vector<std::string> omissions;
};

// Without `includes_sealed`, the sealed directories other than the root have no children. The root
// of an attached image never has any.
Result<SourceNames> collect_names(FileSystem& file_system, bool includes_sealed);

}  // namespace poolfs
