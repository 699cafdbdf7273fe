// Cache trees. See journal/cache/cache-trees.md.
//
// Invariants:
// 1. A directory's `cache_tree` and `is_independent` change only from 0, and with kInvalidating
//    (R6). So a change of its entries that has read the old values conflicts on its shard (R2).
// 2. A directory whose `cache_tree` is neither 0 nor its parent's is the root of that tree. The
//    tree's CacheTreeRecord exists exactly as long as the root has a name.
// 3. A directory with `cache_tree` 0 whose parent is in a tree keeps that parent. Otherwise it
//    could move from a directory that create_cache_tree() has not visited into one that it has, and
//    never join the tree.
// 4. kImmutable is never cleared. Setting it writes the inode's table slot, and so does every
//    change of the file's size or bytes. So a change that has not seen the flag cannot commit after
//    it.
// 5. The transaction that gives a directory a name also stores its short name.
#pragma once

#include "fs/cache_tree/cache_entries.h"
#include "fs/directory/path_guards.h"

namespace poolfs {

// `directory_depth` is that of FileLocation.
CacheEntryKind get_cache_entry_kind(const InodeRecord& file, const InodeRecord& directory,
                                    const DirectoryLabel& parent_label, std::string_view name,
                                    uint32_t directory_depth);
// Classifies `file` under `name` in `directory`, which is in a tree. Loads the record of the
// directory's parent, and if the name fits a layout, those of up to kUnrecognizedDepth ancestors.
// Appends those on whose names the result depends to `path`, for require_unchanged_path().
Result<CacheEntryKind> load_cache_entry_kind(Context& context, const Inode& file,
                                             const Inode& directory, std::string_view name,
                                             PathDirectories* path = nullptr);
// True if `file` under `name` in `directory` is a cache entry or a directory below `scope.root`.
// That holds at the commit only with require_unchanged_path() for `path`.
Result<bool> is_entry_in_scope(Context& context, const Inode& file, const Inode& directory,
                               std::string_view name, const EntryScope& scope,
                               PathDirectories& path);
// True if a rename of `inode` to `name` in `directory` makes it immutable.
Result<bool> should_freeze_file(Context& context, const Inode& inode, const Inode& directory,
                                std::string_view name);
// Fails with EXDEV if moving `directory` from `old_parent` to `new_parent` violates 2 or 3.
Result<void> check_cache_tree_boundary(const Inode& directory, const Inode& old_parent,
                                       const Inode& new_parent);
// True if the subdirectory `name` of `parent` is likely to be one of a few hot directories. The
// many directories of a fan-out spread their load by themselves. Calls `before_broadcast` if the
// answer needs a request to every partition.
Result<bool> should_distribute_child(Context& context, const Inode& parent, std::string_view name,
                                     bool exists,
                                     const std::function<Result<void>()>& before_broadcast = {});
// The next three functions update a record, which the caller stores.
void set_directory_name(Inode& directory, std::string_view name);
// For the first name of `inode`, which is no directory: moves it into the tree of `new_parent`, and
// makes it immutable if `should_freeze`.
void assign_cache_tree(Inode& inode, const Inode& new_parent, bool should_freeze);
void mark_published_file(Inode& file, const Inode& directory);
// For an attempt that removes the name of `inode` in `parent`: frees the index of a tree's root.
Result<void> release_cache_tree(Context& context, const Inode& inode, const Inode& parent);

}  // namespace poolfs
