// Takes the samples from which entries are evicted. See journal/cache/eviction-cutoff.md and
// journal/partitions/partition-eviction.md.
//
// Invariant: a candidate is no newer than the tree's EvictionCutoff, or its sample includes a
// uniform one. A walk is cheap but biased, so it only proposes candidates. If too few of them are
// that old, a uniform sample supplies others, and the next cutoff.
//
// In a partitioned pool, the walk of a large tree covers few partitions, so that its evictions
// need few requests and hazard scans. It has at least two, and their candidates compete by age. So
// all partitions keep entries of about the same age, however many each has.
#pragma once

#include <map>
#include <mutex>

#include "fs/eviction/tree_walker.h"
#include "fs/usage/tree_records.h"

namespace poolfs {

struct SampleRequest {
  size_t candidate_count = 0;
  int64_t file_count = 0;  // An estimate for the whole tree.
  // If it is neither empty nor complete, the walk has only names of these partitions, unless they
  // have no cache entry.
  PartitionSet partitions{};
  bool must_be_uniform = false;
};

// Returns how many of the first candidates are no newer than `sample.cutoff`.
size_t count_old_candidates(const TreeSample& sample);

// Thread-safe.
class TreeSampler {
 public:
  explicit TreeSampler(Volume& volume) : volume_(volume) {}

  // The candidates are least recently used first.
  Result<TreeSample> take_sample(Worker& worker, const CacheTree& tree,
                                 const SampleRequest& request);
  // Returns the later valid cutoff of `tree.state` and of this host's latest uniform sample.
  EvictionCutoff select_cutoff(const CacheTree& tree, int64_t file_count);
  void forget_trees();

 private:
  // A walk of one partition, or without one, of the whole tree.
  using WalkKey = std::pair<InodeNumber, std::optional<PartitionIndex>>;
  struct TreeState {
    TreeWalker::Directories distributed_directories;
    std::optional<std::chrono::nanoseconds> search_time;  // Of `distributed_directories`.
    // For each partition, a last-use time among the oldest of its latest sample.
    std::array<Timestamp, kMaxPartitionCount> oldest_uses{};
    EvictionCutoff cutoff;
  };

  Result<TreeWalker::Directories> find_distributed_directories(Worker& worker,
                                                               const CacheTreeRecord& tree);
  // Returns all partitions in the order in which to sample them.
  std::vector<PartitionIndex> order_partitions(Worker& worker, const CacheTreeRecord& tree);
  Result<TreeSample> sample_partitions(Worker& worker, const CacheTreeRecord& tree,
                                       const SampleRequest& request, bool is_restricted);
  Result<TreeSample> propose_candidates(Worker& worker, const CacheTreeRecord& tree,
                                        const SampleRequest& request);
  Result<TreeSample> continue_walk(Worker& worker, const CacheTreeRecord& tree,
                                   std::optional<TreeWalker::Scope> scope, size_t candidate_count);

  Volume& volume_;
  std::mutex mutex_;  // Guards the maps, and is never held during a batch.
  std::map<WalkKey, TreeWalker> idle_walkers_;
  std::map<InodeNumber, TreeState> trees_;  // By root.
};

}  // namespace poolfs
