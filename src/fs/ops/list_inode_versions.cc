// The inodes of an origin, and whether they are below a directory, for `poolfs prune`.
//
// An inode has no reference to its directory. But no directory can leave or enter a cache tree, and
// a file's record has the index of its tree. So the position of a tree's root decides for all its
// files, however they move.
#include "fs/directory/ancestors.h"
#include "fs/inode/permissions.h"
#include "fs/inode/table_scan.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

// A file that is older than its tree has the index 0 until the tree has been counted.
Result<bool> are_all_trees_counted(Volume& volume, const Caller& caller) {
  TreeIndexCache cache;
  const auto trees = volume.run_with_worker(
      WorkerKind::kReader, caller.stop_token,
      [&](const WorkerLease& lease) { return load_cache_trees(lease.worker.txn, cache); });
  if (is_corruption(trees)) return false;
  return std::ranges::all_of(TRY(trees), [](const CacheTree& tree) {
    return tree.record.has_verified_files != 0 && tree.state.recount_time != 0 &&
           tree.state.recount_threshold != 0;
  });
}

Result<InodeLocation> locate_file(Context& context, const InodeRecord& file, InodeNumber directory,
                                  bool are_trees_counted) {
  using enum InodeLocation;
  const uint16_t directory_tree = TRY(load_directory(context, directory)).record.cache_tree;
  // Such a file can have further names in trees that its record does not name.
  const bool is_shared = file.get_file_state().is_shared_by_trees != 0;
  if (file.cache_tree == 0)
    return directory_tree != 0 && are_trees_counted && !is_shared ? kOutside : kUnknown;
  const auto tree = TRY(load_tree_record(context.txn, file.cache_tree));
  if (!tree || tree->has_verified_files == 0) return kUnknown;
  const auto ancestors = TRY(load_ancestors(context, TRY(load_directory(context, tree->root))));
  if (std::ranges::find(ancestors, directory) != ancestors.end()) return kBelow;
  return file.cache_tree != directory_tree && are_trees_counted && !is_shared ? kOutside : kUnknown;
}

bool is_visible(const Caller& caller, const InodeRecord& record) {
  return is_superuser(caller) || caller.uid == record.uid;
}

// Fails with ESTALE if the result must omit the inode.
Result<InodeVersion> load_inode_version(Context& context, InodeNumber number, InodeNumber directory,
                                        bool are_trees_counted) {
  const Inode inode = TRY(load_inode(context, number));
  if (inode.record.link_count == 0) return make_error(ESTALE);
  InodeVersion version{.inode = number};
  if (inode.is_directory()) {
    version.parent = inode.record.parent;
  } else if (const auto location = locate_file(context, inode.record, directory, are_trees_counted);
             !is_corruption(location)) {
    version.location = TRY(location);
  }
  if (!is_visible(context.caller, inode.record)) {
    if (version.location != InodeLocation::kBelow) return make_error(ESTALE);
    return version;
  }
  refresh_times(context, inode);
  const InodeTimes times = TRY(load_times(context, inode));
  version.modify_time = times[kModifyTimeWord];
  version.change_time = times[kChangeTimeWord];
  return version;
}

}  // namespace

Result<InodeVersionPage> FileSystem::list_inode_versions(const Caller& caller,
                                                         InodeNumber directory,
                                                         const InodeQuery& query) {
  if (query.bucket_count > InodeVersionPage::kMaxBucketCount) return make_error(EOVERFLOW);
  const Layout& layout = volume_->get_layout();
  InodeVersionPage page{.table_bucket_count = layout.get_geometry().bucket_count};
  page.directory_move_count = TRY(volume_->run(caller, Access::kRead, [&](Context& context) {
    context.txn.refresh(layout.get_directory_move_word());
    return context.txn.load(layout.get_directory_move_word());
  }));
  const uint64_t first_bucket = std::min(query.first_bucket, page.table_bucket_count);
  const uint64_t end_bucket = std::min(first_bucket + query.bucket_count, page.table_bucket_count);
  // Before the records are read, so that those have the indices of the count.
  const bool are_trees_counted = TRY(are_all_trees_counted(*volume_, caller));
  std::vector<InodeNumber> numbers;
  const auto select_inode = [&](std::span<const std::byte> bytes, TransactionId) {
    const auto inode = decode_inode(layout, bytes);
    if (!inode) return;
    const InodeRecord& record = inode->record;
    const bool is_selected = S_ISDIR(record.mode)
                                 ? is_visible(caller, record)
                                 : record.can_be_evicted() && query.matches_origin(record.origin) &&
                                       (is_visible(caller, record) || record.cache_tree != 0);
    if (is_selected) numbers.push_back(record.number);
  };
  TRY(scan_table_records(*volume_, caller, RecordKind::kInode, first_bucket, end_bucket,
                         select_inode));
  if (numbers.size() > page.versions.size()) return make_error(EOVERFLOW);
  for (const InodeNumber number : numbers) {
    const Result<InodeVersion> version = volume_->run(caller, Access::kRead, [&](Context& context) {
      return load_inode_version(context, number, directory, are_trees_counted);
    });
    if (!version && (version.error().code == ESTALE || is_corruption(version))) continue;
    page.versions[page.count] = TRY(version);
    ++page.count;
  }
  return page;
}

}  // namespace poolfs
