#include "fs/eviction/tree_sampler.h"

#include <random>

#include "fs/runtime/volume.h"

namespace poolfs {
namespace {

constexpr size_t kMinPartitionsPerSample = 2;
// A sample of a tree with fewer files for each candidate comes from all partitions.
constexpr int64_t kMinFilesPerCandidate = 2;
// A walk also finds a newer directory, through the one partition that has its name.
constexpr std::chrono::seconds kMaxSearchAge{20};
// TreeState::oldest_uses has the time of the candidate at 1 / this of a sample.
constexpr size_t kOldestUseDivisor = 6;
// The cutoff is the first quartile of at least 384 entries. It is above the tree's median with a
// probability below 1e-22.
constexpr size_t kCutoffDivisor = 4;
// A complete sample has no error, so its cutoff can be the median. That halves the whole walks of a
// tree with more than kMinFilesPerSparseEntry files for each entry.
constexpr size_t kSparseCutoffDivisor = 2;
constexpr int64_t kMinFilesPerSparseEntry = 100;
// A walk suffices if at least 1 / this of its candidates are no newer than the cutoff.
constexpr size_t kMinOldDivisor = 8;

}  // namespace

size_t count_old_candidates(const TreeSample& sample) {
  return std::ranges::upper_bound(sample.candidates, sample.cutoff.time, {},
                                  &EvictionCandidate::last_use_time) -
         sample.candidates.begin();
}

void TreeSampler::forget_trees() {
  const std::scoped_lock lock(mutex_);
  idle_walkers_.clear();
  trees_.clear();
}

Result<TreeSample> TreeSampler::continue_walk(Worker& worker, const CacheTreeRecord& tree,
                                              std::optional<TreeWalker::Scope> scope,
                                              size_t candidate_count) {
  const WalkKey key{tree.root, scope ? std::optional(scope->partition) : std::nullopt};
  std::unique_lock lock(mutex_);
  auto node = idle_walkers_.extract(key);
  lock.unlock();
  TreeWalker walker = node ? std::move(node.mapped()) : TreeWalker(volume_, tree);
  walker.set_scope(std::move(scope));
  TreeSample sample = TRY(walker.take_sample(worker, candidate_count));
  lock.lock();
  idle_walkers_.insert_or_assign(key, std::move(walker));
  return sample;
}

Result<TreeWalker::Directories> TreeSampler::find_distributed_directories(
    Worker& worker, const CacheTreeRecord& tree) {
  const std::chrono::nanoseconds now = volume_.get_environment().get_monotonic_time();
  std::unique_lock lock(mutex_);
  if (const TreeState& state = trees_[tree.root];
      state.search_time && now - *state.search_time < kMaxSearchAge) {
    return state.distributed_directories;
  }
  lock.unlock();
  auto directories = TRY(TreeWalker(volume_, tree).find_distributed_directories(worker));
  lock.lock();
  trees_[tree.root].distributed_directories = directories;
  trees_[tree.root].search_time = now;
  return directories;
}

// The first is the one that had the oldest entries, or one without a sample. The rest is random.
std::vector<PartitionIndex> TreeSampler::order_partitions(Worker& worker,
                                                          const CacheTreeRecord& tree) {
  std::vector<PartitionIndex> partitions;
  for (const PartitionIndex partition : volume_.get_layout().get_partitions())
    partitions.push_back(partition);
  std::ranges::shuffle(partitions, std::minstd_rand(worker.connection.generate_random()));
  const std::scoped_lock lock(mutex_);
  const auto& oldest_uses = trees_[tree.root].oldest_uses;
  std::iter_swap(partitions.begin(),
                 std::ranges::min_element(partitions, {}, [&](PartitionIndex partition) {
                   return oldest_uses[to_integer(partition)];
                 }));
  return partitions;
}

Result<TreeSample> TreeSampler::sample_partitions(Worker& worker, const CacheTreeRecord& tree,
                                                  const SampleRequest& request,
                                                  bool is_restricted) {
  const TreeWalker::Directories directories = TRY(find_distributed_directories(worker, tree));
  TreeSample sample;
  if (directories.empty()) return sample;
  const size_t min_count = is_restricted ? request.partitions.size() : kMinPartitionsPerSample;
  size_t partition_count = 0;
  for (const PartitionIndex partition : order_partitions(worker, tree)) {
    if (is_restricted && !request.partitions.contains(partition)) continue;
    TreeSample part = TRY(continue_walk(worker, tree, TreeWalker::Scope{partition, directories},
                                        divide_up(request.candidate_count, min_count)));
    {
      const std::scoped_lock lock(mutex_);
      trees_[tree.root].oldest_uses[to_integer(partition)] =
          part.candidates.empty()
              ? volume_.get_clock().get_time()
              : part.candidates[part.candidates.size() / kOldestUseDivisor].last_use_time;
    }
    std::ranges::move(part.candidates, std::back_inserter(sample.candidates));
    if (++partition_count >= min_count && sample.candidates.size() >= request.candidate_count)
      break;
  }
  sort_by_last_use(sample.candidates);
  return sample;
}

Result<TreeSample> TreeSampler::propose_candidates(Worker& worker, const CacheTreeRecord& tree,
                                                   const SampleRequest& request) {
  const Layout& layout = volume_.get_layout();
  const bool is_restricted =
      !request.partitions.empty() && request.partitions != layout.get_partitions();
  const bool is_large =
      request.file_count > kMinFilesPerCandidate * static_cast<int64_t>(request.candidate_count);
  if (is_restricted || (layout.is_partitioned() && is_large)) {
    TreeSample sample = TRY(sample_partitions(worker, tree, request, is_restricted));
    if (!sample.candidates.empty()) return sample;
  }
  return continue_walk(worker, tree, std::nullopt, request.candidate_count);
}

EvictionCutoff TreeSampler::select_cutoff(const CacheTree& tree, int64_t file_count) {
  const Timestamp now = volume_.get_clock().get_time();
  const std::scoped_lock lock(mutex_);
  const auto state = trees_.find(tree.record.root);
  // The first of equal elements is selected, so an invalid cutoff never is.
  return std::ranges::max(
      {EvictionCutoff{}, tree.state.get_cutoff(),
       state == trees_.end() ? EvictionCutoff{} : state->second.cutoff},
      {}, [&](const EvictionCutoff& cutoff) { return cutoff.get_valid_time(now, file_count); });
}

Result<TreeSample> TreeSampler::take_sample(Worker& worker, const CacheTree& tree,
                                            const SampleRequest& request) {
  TreeSample proposal = TRY(propose_candidates(worker, tree.record, request));
  if (proposal.is_complete) return proposal;
  proposal.cutoff = select_cutoff(tree, request.file_count);
  const size_t old_count = count_old_candidates(proposal);
  if (!request.must_be_uniform && old_count > 0 &&
      old_count * kMinOldDivisor >= proposal.candidates.size()) {
    proposal.candidates.resize(old_count);
    return proposal;
  }
  TreeSample sample =
      TRY(TreeWalker(volume_, tree.record)
              .take_uniform_sample(worker, request.candidate_count, request.file_count));
  if (sample.candidates.empty()) return sample;
  const bool is_sparse = sample.is_complete && request.file_count / kMinFilesPerSparseEntry >
                                                   std::ssize(sample.candidates);
  const size_t cutoff_index =
      (sample.candidates.size() - 1) / (is_sparse ? kSparseCutoffDivisor : kCutoffDivisor);
  sample.cutoff = {sample.candidates[cutoff_index].last_use_time,
                   static_cast<uint32_t>(std::clamp<int64_t>(request.file_count, 0, UINT32_MAX))};
  if (!sample.is_complete) {
    std::ranges::move(proposal.candidates, std::back_inserter(sample.candidates));
    sort_by_last_use(sample.candidates);
  }
  const std::scoped_lock lock(mutex_);
  trees_[tree.record.root].cutoff = sample.cutoff;
  return sample;
}

}  // namespace poolfs
