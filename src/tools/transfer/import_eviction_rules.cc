#include "tools/transfer/import_eviction_rules.h"

#include <sys/stat.h>

#include "common/token_file_attributes.h"
#include "common/units.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

// Adds the subdirectories of `directory` to `pending`.
Result<bool> has_own_child(FileSystem& file_system, InodeNumber directory,
                           std::vector<InodeNumber>& pending) {
  const Listing listing = TRY(file_system.list_directory({}, directory));
  for (const DirectoryEntry& entry : listing.entries) {
    if (directory == kRootInode && entry.name == kTokenFileName) continue;
    const Attributes attributes = TRY(file_system.get_attributes({}, entry.inode));
    if (attributes.is_sealed) continue;
    // A base inode keeps its number through writes and renames.
    if (is_base_inode(entry.inode) && TRY(TransferSupport::find_base_entry(
                                          file_system, {}, directory, entry.name)) != entry.inode)
      return true;
    if (S_ISDIR(entry.type)) {
      pending.push_back(entry.inode);
    } else if (!TRY(TransferSupport::is_unchanged_base_file(file_system, {}, entry.inode))) {
      return true;
    }
  }
  return false;
}

Result<uint64_t> load_budget(FileSystem& file_system, InodeNumber root) {
  for (const CacheTreeStatus& tree : TRY(file_system.get_cache_trees({}))) {
    if (tree.root == root) return tree.max_size;
  }
  return 0;
}

}  // namespace

Result<bool> has_own_files(FileSystem& file_system, InodeNumber directory) {
  for (std::vector pending{directory}; !pending.empty();) {
    const InodeNumber next = pending.back();
    pending.pop_back();
    const Result<bool> result = has_own_child(file_system, next, pending);
    // Another host is changing the directory.
    if (has_vanished(result) || TRY(result)) return true;
  }
  return false;
}

Result<EvictionRules> merge_eviction_rules(FileSystem& file_system, InodeNumber parent,
                                           const ArchiveEntry& entry) {
  EvictionRules rules{entry.attributes.is_independent, entry.max_size};
  if (!entry.is_tree_root && !rules.is_independent) return rules;
  const Result<Attributes> found = file_system.lookup({}, parent, get_entry_name(entry.path));
  if (!found && found.error().code == ENOENT) return rules;
  const Attributes existing = TRY(found);
  if (!S_ISDIR(existing.mode) || existing.is_sealed) return rules;
  const uint64_t max_size = entry.is_tree_root ? TRY(load_budget(file_system, existing.inode)) : 0;
  const bool joins_tree = entry.is_tree_root && existing.cache_tree == 0;
  const bool becomes_independent = rules.is_independent && !existing.is_independent;
  const bool changes_budget = rules.max_size != 0 && rules.max_size != max_size;
  if (!(joins_tree || becomes_independent || changes_budget) ||
      !TRY(has_own_files(file_system, existing.inode))) {
    return rules;
  }
  if (joins_tree)
    rules.notice = fmt::format("made {} a cache tree, with the files that it had", entry.path);
  if (becomes_independent) {
    rules.is_independent = false;
    rules.omissions.push_back(fmt::format(
        "the independence of {}: the files that this pool has there would become cache entries; "
        "`poolfs cache create --independent` sets it",
        entry.path));
  }
  if (changes_budget) {
    rules.max_size = max_size;
    rules.omissions.push_back(
        fmt::format("the budget {} of {}: this pool has files there, with {}; `poolfs cache create "
                    "--max-size` sets it",
                    format_size(entry.max_size), entry.path,
                    max_size != 0 ? "the budget " + format_size(max_size) : "no budget"));
  }
  return rules;
}

}  // namespace poolfs
