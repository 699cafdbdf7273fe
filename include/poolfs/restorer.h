#pragma once

#include <map>

#include "poolfs/file_system.h"

namespace poolfs {

// A host that gives files the attributes that they had in another pool, including those that no
// system call can set. It acts as root. Thread-safe.
//
// Of `attributes`, it uses the permission bits, the owner, the origin, the times except
// `change_time`, `is_immutable` and `publish_directory`, which is 0 or a directory of this pool.
class Restorer {
 public:
  using ExtendedAttributes = std::map<std::string, std::string, std::less<>>;

  // Joins the pool as a new host. Destruction leaves it.
  static Result<std::unique_ptr<Restorer>> join(std::shared_ptr<Pool> pool);
  ~Restorer();

  // Like FileSystem::publish_file().
  Result<InodeNumber> create_file(InodeNumber parent, std::string_view name,
                                  const Attributes& attributes, std::span<const std::byte> content);
  // Like File::publish(), for a `file` of create_unnamed_file() that is still open.
  Result<InodeNumber> publish_file(InodeNumber file, InodeNumber parent, std::string_view name,
                                   const Attributes& attributes);
  // Lets a `file` of create_unnamed_file() grow beyond half of its cache tree's limit. The two
  // calls above never apply that limit.
  Result<void> remove_size_limit(InodeNumber file);
  // Creates a symbolic link, a FIFO or a device node, of the type and device in `attributes`. It
  // replaces any file at `name` in the same atomic step.
  Result<InodeNumber> create_node(InodeNumber parent, std::string_view name,
                                  const Attributes& attributes, std::string_view symlink_target,
                                  const ExtendedAttributes& extended_attributes);
  // Like FileSystem::link(), but replaces any file at `name` in the same atomic step.
  Result<void> link_file(InodeNumber file, InodeNumber parent, std::string_view name);
  // For any type but a directory.
  Result<void> set_node_attributes(InodeNumber node, const Attributes& attributes);
  // True if a regular file with `attributes` would be a cache entry at `name`.
  Result<bool> is_cache_entry(InodeNumber parent, std::string_view name,
                              const Attributes& attributes);

  // Creates the directory with mode 0700 unless it exists. "." names the root. If it is in no cache
  // tree, it becomes the root of a new one or joins its parent's, without its subdirectories, which
  // FileSystem::create_cache_tree() adds. Fails with ENOTSUP if `is_tree_root` and it is already
  // part of its parent's tree.
  Result<InodeNumber> restore_directory(InodeNumber parent, std::string_view name,
                                        bool is_tree_root, bool is_independent);
  // Sets the label and the budget of the tree whose root is `directory`.
  Result<void> set_tree_options(InodeNumber directory, const CacheTreeOptions& options);
  // Evicts a few entries of the tree of `directory`, even within its protected share. Returns false
  // if it has no budget or no entry to evict.
  Result<bool> evict_entries(InodeNumber directory);

 private:
  explicit Restorer(std::unique_ptr<JoinedVolume> joined);

  std::unique_ptr<JoinedVolume> joined_;
};

}  // namespace poolfs
