#include "fs/cache_trees.h"

#include "fs/permissions.h"

namespace poolfs {
namespace {

bool is_tree_root(const Inode& inode, const Inode& parent) {
  const uint16_t tree = inode.record.cache_tree;
  return inode.is_directory() && tree != 0 && tree != parent.record.cache_tree;
}

Result<TableEntry> find_tree_entry(Context& context, uint16_t tree) {
  return find_entry(context.txn, {RecordKind::kCacheTree, InodeNumber{tree}});
}

Result<void> check_may_add_directory(const Caller& caller, const Attributes& directory) {
  if (directory.cache_tree != 0 || is_superuser(caller) || caller.uid == directory.uid) return {};
  return make_error(EPERM);
}

Result<void> store_directory_tree(Context& context, Inode& directory, uint16_t tree) {
  TRY(check_not_sealed(directory));
  TRY(check_may_add_directory(context.caller, get_partial_attributes(directory)));
  directory.record.cache_tree = tree;
  directory.record.set_flag(kRestamping);
  return store_inode(context, directory);
}

// Tries the index after the one that was tried last, so a freed index is reused as late as
// possible. Returns false if that index is in use.
Result<bool> try_create_root(Context& context, InodeNumber number) {
  Inode directory = TRY(load_directory(context, number));
  if (directory.record.is_orphan()) return make_error(ENOENT);
  if (directory.record.cache_tree != 0) return true;
  if (const uint16_t parent_tree =
          TRY(load_inode(context, directory.record.parent)).record.cache_tree) {
    TRY(store_directory_tree(context, directory, parent_tree));
    return true;
  }
  Transaction& txn = context.txn;
  const PoolOffset cursor = context.layout.get_cache_tree_word();
  const auto tree = static_cast<uint16_t>(TRY(txn.load(cursor)) % kMaxCacheTreeCount + 1);
  TRY(txn.store(cursor, tree));
  TableEntry entry = TRY(find_tree_entry(context, tree));
  if (entry.is_present) return false;
  const auto bytes = txn.build_record({get_bytes(CacheTreeRecord{.index = tree, .root = number})});
  TRY(store_entry(txn, entry, TRY(context.get_allocator().write_record(bytes, Priority::kNormal)),
                  bytes));
  TRY(store_directory_tree(context, directory, tree));
  return true;
}

Result<void> create_root(Volume& volume, const Caller& caller, InodeNumber number) {
  for (uint32_t count = 0; count < kMaxCacheTreeCount; ++count) {
    if (TRY(volume.run(caller, Access::kWrite,
                       [&](Context& context) { return try_create_root(context, number); }))) {
      return {};
    }
  }
  return make_error(ENOSPC, "the pool already has {} cache trees", kMaxCacheTreeCount);
}

Result<void> inherit_tree(Context& context, InodeNumber number) {
  Inode directory = TRY(load_directory(context, number));
  if (directory.record.cache_tree != 0 || directory.is_sealed || directory.record.is_orphan()) {
    return {};
  }
  return store_directory_tree(context, directory,
                              TRY(load_inode(context, directory.record.parent)).record.cache_tree);
}

// Calls `visit` for `root` and each directory below it, and lists a directory only afterwards.
// `visit` returns the directory's current attributes. Skips sealed and freed directories.
template <typename Visitor>
Result<void> walk_directories(FileSystem& file_system, const Caller& caller, InodeNumber root,
                              const Visitor& visit) {
  std::vector<InodeNumber> pending{root};
  const auto visit_and_list = [&](InodeNumber number) -> Result<void> {
    const Attributes attributes = TRY(visit(number));
    // The link count is 2 plus the number of subdirectories.
    if (attributes.is_sealed || attributes.link_count <= 2) return {};
    const Listing listing = TRY(file_system.list_directory(caller, number));
    for (const DirectoryEntry& entry : listing.entries) {
      if (S_ISDIR(entry.type)) pending.push_back(entry.inode);
    }
    return {};
  };
  while (!pending.empty()) {
    const InodeNumber number = pending.back();
    pending.pop_back();
    if (auto result = visit_and_list(number); !result && result.error().code != ESTALE) {
      return result;
    }
  }
  return {};
}

}  // namespace

Result<void> check_cache_tree_boundary(const Inode& directory, const Inode& old_parent,
                                       const Inode& new_parent) {
  const uint16_t tree = directory.record.cache_tree;
  if (is_tree_root(directory, old_parent) ||
      (tree == old_parent.record.cache_tree && tree == new_parent.record.cache_tree)) {
    return {};
  }
  return make_error(EXDEV);
}

bool assign_cache_tree(Inode& inode, const Inode& new_parent) {
  InodeRecord& record = inode.record;
  const auto old_fields = std::pair(record.cache_tree, record.flags);
  record.cache_tree = new_parent.record.cache_tree;
  if (record.cache_tree != 0 && S_ISREG(record.mode)) record.set_flag(kImmutable);
  return std::pair(record.cache_tree, record.flags) != old_fields;
}

Result<void> release_cache_tree(Context& context, const Inode& inode, const Inode& parent) {
  if (!is_tree_root(inode, parent)) return {};
  TableEntry entry = TRY(find_tree_entry(context, inode.record.cache_tree));
  if (!entry.is_present) {
    return make_error(EIO, "cache tree {} has no record", inode.record.cache_tree);
  }
  TRY(context.txn.list(context.layout.get_cache_tree_word()));
  TRY(context.get_allocator().free_record(entry.reference));
  return remove_entry(context.txn, entry);
}

Result<void> FileSystem::create_cache_tree(const Caller& caller, InodeNumber directory) {
  if (volume_->is_read_only()) return make_error(EROFS);
  // No step can be undone, so a refusal should precede the first.
  if (!is_superuser(caller)) {
    TRY(walk_directories(*this, caller, directory, [&](InodeNumber number) -> Result<Attributes> {
      const Attributes attributes = TRY(get_attributes(caller, number));
      if (!S_ISDIR(attributes.mode)) return make_error(ENOTDIR);
      if (!attributes.is_sealed) TRY(check_may_add_directory(caller, attributes));
      return attributes;
    }));
  }
  TRY(create_root(*volume_, caller, directory));
  // get_attributes() finishes the restamping. A concurrent mkdir then has committed, and is in the
  // listing, or it starts again and inherits the index.
  return walk_directories(*this, caller, directory, [&](InodeNumber number) -> Result<Attributes> {
    TRY(volume_->run(caller, Access::kWrite,
                     [&](Context& context) { return inherit_tree(context, number); }));
    return get_attributes(caller, number);
  });
}

}  // namespace poolfs
