// Samples whose order of last uses is that of the whole tree, whatever its directories are. See
// journal/cache/eviction-cutoff.md.
#include "fs/cache_tree/cache_trees.h"
#include "fs/eviction/tree_walker.h"

namespace poolfs {
namespace {

// Reading a bucket and its records costs about as much as walking this many files.
constexpr uint64_t kFilesPerBucket = 2;
constexpr uint64_t kMaxBucketsPerStep = 4096;
// A walk keeps this fraction of the files, so that its cost is shared by many evictions.
constexpr uint64_t kWalkedFilesPerCandidate = 8;
constexpr uint64_t kMaxWalkCandidateCount = 6144;

using InodeRecords = std::map<InodeNumber, InodeRecord>;

// Returns the records of `numbers`, and of the ancestors that classify a name in `tree`.
Result<InodeRecords> load_ancestors(Transaction& txn, const CacheTreeRecord& tree,
                                    std::set<InodeNumber> numbers) {
  InodeRecords records;
  for (uint32_t level = 0; level <= kUnrecognizedDepth && !numbers.empty(); ++level) {
    const std::vector keys(numbers.begin(), numbers.end());
    const std::vector<LocatedInode> inodes = TRY(find_inodes(txn, keys));
    for (size_t index = 0; index < keys.size(); ++index)
      records[keys[index]] = inodes[index].record;
    numbers.clear();
    for (const LocatedInode& inode : inodes) {
      if (inode.record.cache_tree == tree.index && !records.contains(inode.record.parent))
        numbers.insert(inode.record.parent);
    }
  }
  return records;
}

uint32_t compute_depth(InodeRecords& records, const CacheTreeRecord& tree, InodeNumber number) {
  uint32_t depth = 0;
  for (uint32_t level = 0; number != tree.root; ++level, number = records[number].parent) {
    if (level == kUnrecognizedDepth) return kUnrecognizedDepth;
    depth += count_layout_levels(view_short_name(records[number].get_label().short_name));
  }
  return depth;
}

}  // namespace

Result<void> TreeWalker::visit_buckets(Worker& worker, uint64_t first_bucket, uint64_t bucket_count,
                                       TreeSample& sample) {
  const Layout& layout = volume_->get_layout();
  ReadBatch batch;
  std::vector<std::span<const Word>> ranges;
  for (const PartitionIndex partition : layout.get_partitions()) {
    const uint64_t bucket =
        to_integer(partition) * layout.get_partition_bucket_count() + first_bucket;
    ranges.push_back(batch.add_words(layout.get_bucket(bucket), bucket_count * kWordsPerBucket));
  }
  TRY(batch.execute_batch(worker.connection));
  std::vector<NameReference> references;
  for (const auto words : ranges) {
    for (size_t index = 0; index < words.size(); ++index) {
      if (index % kWordsPerBucket != 0 && words[index].value != 0)
        references.emplace_back(nullptr, RecordReference(words[index].value));
    }
  }
  std::vector<Child> children = TRY(read_names(worker.connection, batch, references));

  std::set<InodeNumber> parents;
  for (const Child& child : children) parents.insert(child.name.record.parent);
  InodeRecords records = TRY(load_ancestors(worker.txn, tree_, parents));
  std::map<InodeNumber, Directory> directories;
  for (const InodeNumber number : parents) {
    const InodeRecord& record = records[number];
    if (!S_ISDIR(record.mode) || record.cache_tree != tree_.index) continue;
    directories[number] = {record, records[record.parent].get_label(),
                           compute_depth(records, tree_, number)};
  }
  std::erase_if(children, [&](const Child& child) {
    return !directories.contains(child.name.record.parent);
  });
  for (Child& child : children) child.directory = &directories[child.name.record.parent];
  TRY(load_inodes(worker, children));
  return visit_children(worker, children, sample);
}

// Reservoir sampling.
Result<TreeSample> TreeWalker::sample_whole_tree(Worker& worker, size_t candidate_count) {
  TRY(restart_walk(worker));
  TreeSample sample;
  uint64_t entry_count = 0;
  while (!is_finished()) {
    if (worker.connection.is_stop_requested()) return make_error(EINTR);
    TreeSample part = TRY(count_next_files(worker));
    sample.usage = sample.usage + part.usage;
    for (EvictionCandidate& candidate : part.candidates) {
      if (++entry_count <= candidate_count) {
        sample.candidates.push_back(std::move(candidate));
      } else if (const uint64_t index = worker.connection.generate_random() % entry_count;
                 index < candidate_count) {
        sample.candidates[index] = std::move(candidate);
      }
    }
  }
  sample.is_complete = entry_count <= candidate_count;
  return sample;
}

// A hash selects the bucket of a name, so equal ranges of all partitions hold a uniform sample.
// Their cost is inverse to the tree's share of the table, so a small tree is walked instead.
Result<TreeSample> TreeWalker::take_uniform_sample(Worker& worker, size_t candidate_count,
                                                   int64_t file_count) {
  const Layout& layout = volume_->get_layout();
  const uint64_t walk_size = std::max<int64_t>(file_count, 1);
  // These count the buckets of one partition.
  const uint64_t table_size = layout.get_partition_bucket_count();
  const uint64_t expected_count = divide_up(table_size * candidate_count, walk_size);
  const uint64_t max_count =
      std::min(table_size, walk_size / kFilesPerBucket / layout.get_partition_count());
  const uint64_t step_size =
      std::min(divide_up(expected_count, 2), kMaxBucketsPerStep / layout.get_partition_count());
  const uint64_t first_bucket = worker.connection.generate_random() % table_size;
  TreeSample sample;
  for (uint64_t visited_count = 0; expected_count < max_count && visited_count < max_count &&
                                   sample.candidates.size() < candidate_count;) {
    const uint64_t bucket = (first_bucket + visited_count) % table_size;
    const uint64_t count = std::min({step_size, table_size - bucket, max_count - visited_count});
    TRY(visit_buckets(worker, bucket, count, sample));
    visited_count += count;
  }
  if (sample.candidates.size() < candidate_count) {
    const uint64_t kept_count =
        std::min(walk_size / kWalkedFilesPerCandidate, kMaxWalkCandidateCount);
    sample = TRY(sample_whole_tree(worker, std::max(candidate_count, kept_count)));
  }
  sample.is_uniform = true;
  sort_by_last_use(sample.candidates);
  return sample;
}

}  // namespace poolfs
