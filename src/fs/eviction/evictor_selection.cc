// Which entries a host evicts: the least recently used part of a random sample.
#include <numeric>

#include "common/thread/parallel_tasks.h"
#include "fs/eviction/evict_entries.h"
#include "fs/eviction/evictor.h"
#include "fs/eviction/pressure.h"
#include "fs/runtime/volume.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

constexpr size_t kCandidatesPerEviction = 6;
constexpr size_t kMinEvictionsPerSample = 64;
constexpr size_t kMaxEvictionsPerSample = 1024;
constexpr size_t kEvictionsPerHazardScan = 64;
// An operation's step in a tree with fewer entries shrinks in proportion, since every writer of
// every host may take one at the same time.
constexpr size_t kFullStepEntryCount = 4096;
// Other hosts may have taken all the oldest candidates of a sample.
constexpr int kMaxFailedSampleCount = 3;

// Returns the length of the shortest prefix of `candidates` that covers `debt`.
size_t count_needed_candidates(std::span<const EvictionCandidate> candidates, TreeUsage debt) {
  size_t count = 0;
  for (; count < candidates.size() && debt.has_positive_count(); ++count) {
    debt = debt - TreeUsage{candidates[count].block_count, 1};
  }
  return count;
}

// Evicts the oldest candidates of `sample` until they cover `debt`. After the first call of
// `evict_part`, it tries only one further candidate for each that was open. A candidate that is
// gone gets no substitute: the host that evicted it is probably evicting the next ones too.
Result<TreeUsage> evict_oldest_candidates(
    TreeSample& sample, const TreeUsage& debt,
    const std::function<Result<EvictionResult>(std::span<const EvictionCandidate>)>& evict_part) {
  std::span<EvictionCandidate> remainder = sample.candidates;
  size_t max_count =
      sample.is_complete ? remainder.size() : divide_up(remainder.size(), kCandidatesPerEviction);
  TreeUsage evicted;
  while (const size_t count =
             std::min(count_needed_candidates(remainder, debt - evicted), max_count)) {
    sort_by_location(remainder.first(count));
    const EvictionResult result = TRY(evict_part(remainder.first(count)));
    evicted = evicted + result.usage;
    max_count = result.open_count;
    remainder = remainder.subspan(count);
  }
  return evicted;
}

Result<EvictionResult> evict_in_parallel(Volume& volume, const std::stop_token& stop_token,
                                         const CacheTreeRecord& tree,
                                         std::span<const EvictionCandidate> candidates,
                                         size_t thread_count) {
  std::vector<EvictionResult> results(divide_up(candidates.size(), kEvictionsPerHazardScan));
  TRY(run_parallel_tasks(results.size(), thread_count, [&](size_t index) -> Result<void> {
    const auto remainder = candidates.subspan(index * kEvictionsPerHazardScan);
    const auto part = remainder.first(std::min(remainder.size(), kEvictionsPerHazardScan));
    results[index] = TRY(volume.run_with_worker(
        WorkerKind::kBackgroundWriter, stop_token,
        [&](const auto& writer) { return evict_entries(volume, stop_token, writer, tree, part); }));
    return {};
  }));
  return std::reduce(results.begin(), results.end());
}

}  // namespace

Result<TreeSample> Evictor::take_sample(Worker& worker, const CacheTree& tree,
                                        size_t eviction_count) {
  std::unique_lock lock(mutex_);
  auto node = idle_walkers_.extract(tree.record.root);
  lock.unlock();
  TreeWalker walker = node ? std::move(node.mapped()) : TreeWalker(volume_, tree.record);
  eviction_count = std::clamp(eviction_count, kMinEvictionsPerSample, kMaxEvictionsPerSample);
  TreeSample sample = TRY(walker.take_sample(worker, kCandidatesPerEviction * eviction_count));
  lock.lock();
  idle_walkers_.insert_or_assign(tree.record.root, std::move(walker));
  return sample;
}

Result<bool> Evictor::evict_debt(const std::stop_token& stop_token, const CacheTree& tree,
                                 const TreeUsage& limit, const Report& report,
                                 size_t thread_count) {
  TreeUsage debt = report.debt;
  const TreeUsage usage = get_known_usage(tree).clamp_counts({1, 1}, kUnlimitedUsage);
  const double files_per_block =
      static_cast<double>(usage.file_count) / static_cast<double>(usage.block_count);
  const TreeCounters::Entry& entry = volume_.get_tree_counters().get_entry(tree.get_index());
  bool has_evicted = false;
  // A sample takes many round trips, so a small remainder is left to the next round.
  const TreeUsage max_remainder{debt.block_count / 4, debt.file_count / 4};
  while ((debt - max_remainder).has_positive_count() && !stop_token.stop_requested()) {
    const auto eviction_count =
        std::max<size_t>(std::max<int64_t>(debt.file_count, 0),
                         static_cast<size_t>(std::max(
                             files_per_block * static_cast<double>(debt.block_count), 0.0)));
    const TreeUsage written_usage = entry.get_usage() + entry.get_evicted_usage();
    TreeSample sample =
        TRY(volume_.run_with_worker(WorkerKind::kReader, stop_token, [&](const auto& lease) {
          return take_sample(lease.worker, tree, eviction_count);
        }));
    if (sample.is_complete) {
      debt = (sample.usage - limit).clamp_counts({}, debt);
      if (!debt.has_positive_count()) {
        TRY(store_counted_usage(stop_token, tree.get_index(), sample.usage, /*recount=*/nullptr,
                                {written_usage - entry.get_evicted_usage(),
                                 report.stored_usage.value_or(tree.state.usage)}));
      }
    }
    const TreeUsage evicted = TRY(evict_oldest_candidates(sample, debt, [&](const auto& part) {
      return evict_in_parallel(volume_, stop_token, tree.record, part, thread_count);
    }));
    if (evicted.file_count == 0) break;
    has_evicted = true;
    debt = debt - evicted;
  }
  return has_evicted;
}

Result<bool> Evictor::evict_for_operation(const std::stop_token& stop_token,
                                          const WorkerLease& writer, uint16_t own_tree,
                                          EvictionScope scope, bool lacks_blocks,
                                          size_t file_count) {
  if (volume_.is_read_only() || (scope == EvictionScope::kOwnTree && own_tree == 0)) return false;
  const auto tree_word =
      find_recent_word(writer.worker.connection, volume_.get_layout().get_cache_tree_word());
  if (tree_word && tree_word->value == 0) return false;
  std::vector<CacheTree> trees = TRY(load_trees(stop_token));
  std::erase_if(trees, [](const CacheTree& tree) { return !tree.has_budget(); });
  if (trees.empty()) return false;
  const auto count = lacks_blocks ? &TreeUsage::block_count : &TreeUsage::file_count;
  std::multimap<int64_t, const CacheTree*, std::greater<>> trees_by_size;
  for (const CacheTree& tree : trees) trees_by_size.emplace(get_known_usage(tree).*count, &tree);

  std::vector<const CacheTree*> sources;
  int64_t protected_size = compute_protected_usage(volume_.get_layout(), trees.size()).*count;
  if (scope == EvictionScope::kOwnTree) {
    const auto tree = std::ranges::find(trees, own_tree, &CacheTree::get_index);
    if (tree == trees.end()) return false;
    // Compute a pressure limit first. It bounds the size of one file, which could otherwise
    // displace all entries.
    if (max_block_count_ == kUnlimitedUsage.block_count) {
      TRY(update_pressure_limit(stop_token, trees, /*max_age=*/{}));
    }
    sources.push_back(&*tree);
    protected_size = 2 * get_known_usage(*tree).*count;
  }
  for (const auto& [size, tree] : trees_by_size) {
    if (size > protected_size) sources.push_back(tree);
  }
  for (const CacheTree* tree : sources) {
    for (int failed_count = 0; failed_count < kMaxFailedSampleCount; ++failed_count) {
      TreeSample sample = TRY(take_sample(writer.worker, *tree, file_count));
      // Treat the sample as partial, which limits this step to its oldest part. The operation's
      // need is unknown, and `file_count` could empty a small tree.
      const bool is_complete = std::exchange(sample.is_complete, false);
      const size_t entry_count = std::max<int64_t>(
          std::ssize(sample.candidates), is_complete ? 0 : get_known_usage(*tree).file_count);
      const size_t step_size =
          divide_up(file_count * std::min(entry_count, kFullStepEntryCount), kFullStepEntryCount);
      const TreeUsage debt{.file_count = static_cast<int64_t>(step_size)};
      const auto evict_part = [&](const auto& part) -> Result<EvictionResult> {
        EvictionResult result = TRY(evict_entries(volume_, stop_token, writer, tree->record, part));
        // Concurrent operations choose the same few candidates, and one could lose them in every
        // sample. So a reduced step goes on to the next ones, as it does after open files.
        if (step_size < file_count && result.usage.file_count == 0) result.open_count = part.size();
        return result;
      };
      const TreeUsage evicted = TRY(evict_oldest_candidates(sample, debt, evict_part));
      if (evicted.file_count > 0) return true;
      if (is_complete && sample.candidates.empty()) break;
    }
  }
  return false;
}

}  // namespace poolfs
