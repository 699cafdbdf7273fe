#pragma once

#include <map>
#include <mutex>

#include "poolfs/file_system.h"
#include "tools/transfer/archive_entry.h"

namespace poolfs {

// The directories of an import. All paths are resolved by this table, and so never through a
// symbolic link.
class ImportDirectories {
 public:
  explicit ImportDirectories(FileSystem& file_system) : file_system_(file_system) {}

  // Creates the directory unless it exists, and sets its owner, mode and cache tree. Thread-safe.
  Result<void> add_directory(const ArchiveEntry& entry);
  // Thread-safe.
  Result<InodeNumber> find_parent_inode(std::string_view path);
  // Call it last, since each new name changes the times of its directory.
  Result<void> restore_times_and_pins();

 private:
  struct Directory {
    InodeNumber inode = kRootInode;
    InodeNumber tree_root{};  // 0 outside the cache trees of the stream.
    Attributes source{};      // From the stream.
  };

  Result<Directory> find_parent(std::string_view path);
  Result<InodeNumber> create_directory(const Directory& parent, const ArchiveEntry& entry);
  Result<void> restore_attributes(const Attributes& directory, const ArchiveEntry& entry);

  FileSystem& file_system_;
  std::mutex mutex_;
  std::map<std::string, Directory, std::less<>> directories_;
};

}  // namespace poolfs
