#include "tools/prune/inode_table.h"

#include <bit>
#include <unordered_set>

#include "common/bits.h"
#include "common/thread/parallel_tasks.h"

namespace poolfs::prune {
namespace {

Result<void> append_versions(const DirectoryHandle& root, InodeQuery query,
                             std::vector<InodeVersion>& versions) {
  const Result<InodeVersionPage> page = root.list_inode_versions(query);
  if (page) {
    std::ranges::copy(std::span(page->versions).first(page->count), std::back_inserter(versions));
    return {};
  }
  if (page.error().code != EOVERFLOW || query.bucket_count == 1)
    return tl::make_unexpected(page.error());
  query.bucket_count /= 2;
  TRY(append_versions(root, query, versions));
  query.first_bucket += query.bucket_count;
  return append_versions(root, query, versions);
}

}  // namespace

Result<InodeVersions> scan_inode_table(const DirectoryHandle& root, const InodeQuery& query,
                                       size_t thread_count) {
  constexpr uint64_t kBucketsPerTask = InodeVersionPage::kMaxBucketCount;
  static_assert(std::has_single_bit(kBucketsPerTask));
  const uint64_t bucket_count = TRY(root.list_inode_versions(query)).table_bucket_count;
  std::mutex mutex;
  InodeVersions versions;
  const auto scan_buckets = [&](size_t index) -> Result<void> {
    InodeQuery task_query = query;
    task_query.first_bucket = index * kBucketsPerTask;
    task_query.bucket_count = kBucketsPerTask;
    std::vector<InodeVersion> additions;
    TRY(append_versions(root, task_query, additions));
    const std::scoped_lock lock(mutex);
    for (const InodeVersion& version : additions) versions[version.inode] = version;
    return {};
  };
  TRY(run_parallel_tasks(divide_up(bucket_count, kBucketsPerTask), thread_count, scan_buckets));
  return versions;
}

Result<uint64_t> load_move_count(const DirectoryHandle& root) {
  return TRY(root.list_inode_versions({})).directory_move_count;
}

bool lacks_directory(const ScannedTree& tree, const InodeVersions& earlier_versions,
                     const InodeVersions& versions) {
  const std::unordered_set<InodeNumber> scanned_directories = tree.list_directory_inodes();
  // Not being a snapshot, the parents can form a cycle.
  std::unordered_set<InodeNumber> visited_directories = tree.covered_directories;
  for (const auto& [inode, version] : versions) {
    const bool is_complete =
        scanned_directories.contains(inode) && !tree.incomplete_directories.contains(inode);
    if (is_complete || tree.covered_directories.contains(inode) ||
        !earlier_versions.contains(inode))
      continue;
    for (InodeNumber ancestor = version.parent; visited_directories.insert(ancestor).second;) {
      if (scanned_directories.contains(ancestor)) return true;
      if (versions.contains(ancestor)) ancestor = versions.at(ancestor).parent;
    }
  }
  return false;
}

}  // namespace poolfs::prune
