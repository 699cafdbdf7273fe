// Adds a directory and all below it to a cache tree. cache_trees.h has the invariants.
#include "fs/cache_tree/cache_trees.h"
#include "fs/eviction/budget.h"
#include "fs/inode/permissions.h"
#include "fs/ops/distribute.h"
#include "fs/transfer_support.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

bool needs_change(const Attributes& directory, const CacheTreeOptions& options) {
  return directory.cache_tree == 0 || (options.is_independent && !directory.is_independent);
}

Result<void> check_may_add_directory(const Caller& caller, const Attributes& directory,
                                     const CacheTreeOptions& options) {
  // A budget lets the hosts remove files from every directory of the tree, so setting one needs the
  // ownership of each.
  const bool is_affected = needs_change(directory, options) || options.max_size;
  if (!is_affected || is_superuser(caller) || caller.uid == directory.uid) return {};
  return make_error(EPERM);
}

// Adds `directory` to `tree`, unless it is in a tree already, and applies `options.is_independent`.
Result<void> store_directory_tree(Context& context, Inode& directory, uint16_t tree,
                                  const CacheTreeOptions& options) {
  const Attributes attributes = get_partial_attributes(directory);
  if (!needs_change(attributes, options)) return {};
  TRY(check_not_sealed(directory));
  TRY(check_may_add_directory(context.caller, attributes, options));
  if (options.is_independent) {
    directory.record.set_label({directory.record.get_label().short_name, /*is_independent=*/1});
  }
  if (directory.record.cache_tree == 0) directory.record.cache_tree = tree;
  directory.record.set_flag(kInvalidating);
  return store_inode(context, directory);
}

// Tries the index after the one that was tried last, so a freed index is reused as late as
// possible. Returns false if that index is in use.
Result<bool> try_create_root(Context& context, InodeNumber number,
                             const CacheTreeOptions& options) {
  Inode directory = TRY(load_directory(context, number));
  if (directory.record.is_orphan()) return make_error(ENOENT);
  if (const uint16_t existing_tree =
          directory.record.cache_tree != 0
              ? directory.record.cache_tree
              : TRY(load_inode(context, directory.record.parent)).record.cache_tree) {
    TRY(store_directory_tree(context, directory, existing_tree, options));
    return true;
  }
  Transaction& txn = context.txn;
  const PoolOffset cursor = context.layout.get_cache_tree_word();
  const uint64_t tried_count = TRY(txn.load(cursor));
  const auto tree = static_cast<uint16_t>(tried_count % kMaxCacheTreeCount + 1);
  TRY(txn.store(cursor, tried_count + 1));
  if (TRY(load_tree_record(txn, tree))) return false;
  CacheTree new_tree{{.index = tree, .has_verified_files = 1, .root = number}, {}};
  postpone_recount(new_tree.state);
  TRY(store_tree_record(context, new_tree.record));
  TRY(store_tree_state(context, new_tree));
  TRY(store_directory_tree(context, directory, tree, options));
  return true;
}

Result<void> create_root(Volume& volume, const Caller& caller, InodeNumber number,
                         const CacheTreeOptions& options) {
  for (uint32_t count = 0; count < kMaxCacheTreeCount; ++count) {
    if (TRY(volume.run(caller, Access::kWrite, [&](Context& context) {
          return try_create_root(context, number, options);
        }))) {
      return {};
    }
  }
  return make_error(ENOSPC, "the pool already has {} cache trees", kMaxCacheTreeCount);
}

// Adds the directory `number` to its parent's tree. `name` comes from a listing and may be
// outdated, so it is stored only if the directory has no short name: a rename since the listing
// would have stored one.
Result<void> inherit_tree(Context& context, InodeNumber number, std::string_view name,
                          const CacheTreeOptions& options) {
  Inode directory = TRY(load_directory(context, number));
  if (directory.is_sealed || directory.record.is_orphan()) return {};
  const bool lacks_short_name =
      !name.empty() && !is_short_name_known(directory.record.get_label().short_name);
  if (lacks_short_name) set_directory_name(directory, name);
  if (!needs_change(get_partial_attributes(directory), options)) {
    return lacks_short_name ? store_inode(context, directory) : Result<void>();
  }
  const InodeRecord parent = TRY(load_inode(context, directory.record.parent)).record;
  return store_directory_tree(
      context, directory, parent.cache_tree,
      {.is_independent = options.is_independent && parent.is_independent()});
}

// Calls `visit` for `root` and each directory below it, and lists a directory only afterwards.
// `visit` receives the number and the name, which is empty for `root`, and returns the directory's
// current attributes. Skips sealed and freed directories.
template <typename Visitor>
Result<void> walk_directories(FileSystem& file_system, const Caller& caller, InodeNumber root,
                              const Visitor& visit) {
  std::vector<std::pair<InodeNumber, std::string>> pending{{root, ""}};
  const auto visit_and_list = [&](InodeNumber number, std::string_view name) -> Result<void> {
    const Attributes attributes = TRY(visit(number, name));
    // The link count is 2 plus the number of subdirectories.
    if (attributes.is_sealed || attributes.link_count <= 2) return {};
    const Listing listing = TRY(file_system.list_directory(caller, number));
    for (const DirectoryEntry& entry : listing.entries) {
      if (S_ISDIR(entry.type)) pending.emplace_back(entry.inode, entry.name);
    }
    return {};
  };
  while (!pending.empty()) {
    const auto [number, name] = std::move(pending.back());
    pending.pop_back();
    if (auto result = visit_and_list(number, name); !result && result.error().code != ESTALE) {
      return result;
    }
  }
  return {};
}

}  // namespace

Result<void> FileSystem::create_cache_tree(const Caller& caller, InodeNumber directory,
                                           const CacheTreeOptions& options) {
  if (volume_->is_read_only()) return make_error(EROFS);
  // The directories are converted by separate transactions, which cannot be undone. So check all
  // permissions before the first.
  if (options.max_size) {
    if (*options.max_size != 0) TRY(check_budget(*options.max_size));
    TRY(volume_->run(caller, Access::kRead,
                     [&](Context& context) { return check_may_have_budget(context, directory); }));
  }
  if (!is_superuser(caller)) {
    TRY(walk_directories(*this, caller, directory,
                         [&](InodeNumber number, std::string_view) -> Result<Attributes> {
                           const Attributes attributes = TRY(get_attributes(caller, number));
                           if (!S_ISDIR(attributes.mode)) return make_error(ENOTDIR);
                           if (!attributes.is_sealed)
                             TRY(check_may_add_directory(caller, attributes, options));
                           return attributes;
                         }));
  }
  TRY(TransferSupport::distribute_path(*this, caller, directory));
  TRY(create_root(*volume_, caller, directory, options));
  // get_attributes() completes the invalidation of the directory's shards before the walk reads its
  // entries. A concurrent mkdir has then either committed, and is in the listing, or it retries and
  // inherits the tree index.
  TRY(walk_directories(*this, caller, directory,
                       [&](InodeNumber number, std::string_view name) -> Result<Attributes> {
                         TRY(volume_->run(caller, Access::kWrite, [&](Context& context) {
                           return inherit_tree(context, number, name, options);
                         }));
                         if (!name.empty())
                           TRY(distribute_hot_directory(*volume_, caller, number, name));
                         return get_attributes(caller, number);
                       }));
  return update_tree_records(*volume_, caller, directory, options);
}

}  // namespace poolfs
