#pragma once

#include <map>
#include <mutex>
#include <set>

#include "poolfs/restorer.h"
#include "tools/transfer/archive_entry.h"

namespace poolfs {

// Repeats `step` after EIO, which a fence of this host causes. `step` must be idempotent, since its
// last write may have taken effect.
Result<void> retry_after_fence(const std::function<Result<void>()>& step);

// Repeats `step(is_retry)` if `prune` has removed its directory, if its file was evicted before it
// had all its links, or if this host has expired and lost its unnamed file.
Result<void> retry_after_removal(const std::function<Result<void>(bool)>& step);

// The directories of an import. All paths are resolved by this table, and so never through a
// symbolic link.
class ImportDirectories {
 public:
  ImportDirectories(FileSystem& file_system, Restorer& restorer)
      : file_system_(file_system), restorer_(restorer) {}

  // Creates the directory unless it exists, and sets its owner, mode and cache tree. It replaces a
  // file of another type. It omits a budget or an independence that this pool's own files lack.
  // Thread-safe.
  Result<void> add_directory(const ArchiveEntry& entry);
  // Adds the ancestors of `path` again that another host has removed, except for the root of a
  // cache tree. Thread-safe.
  Result<void> restore_removed_parents(std::string_view path);
  // Thread-safe.
  Result<InodeNumber> find_parent_inode(std::string_view path);
  // Frees the name of the directory at `path` for a file. Fails with EISDIR if anything below it is
  // not as in the base image. Thread-safe.
  Result<void> remove_base_directory(std::string_view path);
  // True if the stream gives the cache tree of the file at `path` a budget. Thread-safe.
  Result<bool> has_budget(std::string_view path);
  // Evicts a few entries of each such tree. Returns false if none has any.
  Result<bool> evict_entries();
  // Both ignore a repeated `text`. Thread-safe.
  void add_omission(std::string text);
  void add_notice(std::string text);
  const std::set<std::string>& get_omissions() const { return omissions_; }
  const std::set<std::string>& get_notices() const { return notices_; }
  // Call it last, since each new name changes the times of its directory.
  Result<void> complete_directories();

 private:
  struct Directory {
    InodeNumber inode = kRootInode;
    bool is_tree_root = false;
    bool has_budget = false;  // Its tree has.
    Attributes source{};      // From the stream.
    std::string extended_attributes{};
  };

  struct BaseTree {
    std::vector<std::pair<InodeNumber, DirectoryEntry>> names;  // With their parents, top first.
    bool has_sealed_file = false;
  };

  Result<void> try_add_directory(const ArchiveEntry& entry);
  // Fails with EISDIR if anything below `path` is pinned, or is not from the base image.
  Result<BaseTree> list_base_tree(std::string_view path);
  // No name of a sealed file can be removed, so the source pool has renamed this directory too.
  Result<void> displace_directory(std::string_view path, const BaseTree& tree);
  // A merged directory could not give the name of a sealed file to another file.
  Result<void> displace_sealed_links(std::string_view path);
  Result<Directory> find_parent(std::string_view path);
  Result<void> restore_attributes(InodeNumber directory, const ArchiveEntry& entry,
                                  uint64_t max_size);

  FileSystem& file_system_;
  Restorer& restorer_;
  std::mutex mutex_;
  std::set<std::string> omissions_;
  std::set<std::string> notices_;
  std::vector<InodeNumber> roots_with_budget_;
  std::map<std::string, Directory, std::less<>> directories_;
};

}  // namespace poolfs
