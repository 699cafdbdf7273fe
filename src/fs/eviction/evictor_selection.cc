// Which entries a host evicts: those of a sample that are no newer than the tree's cutoff.
#include <numeric>

#include "common/thread/parallel_tasks.h"
#include "fs/data/block_placement.h"
#include "fs/eviction/evict_entries.h"
#include "fs/eviction/evictor.h"
#include "fs/inode/inode.h"
#include "fs/runtime/volume.h"
#include "fs/state/orphan_slots.h"
#include "fs/state/partition_groups.h"
#include "fs/usage/pressure.h"

namespace poolfs {
namespace {

constexpr size_t kCandidatesPerEviction = 6;
constexpr size_t kMaxEvictionsPerSample = 1024;
// A scan of the hazard slots costs about 160 bytes for each host, so its share of the evictions
// grows with the host count.
constexpr size_t kMinEvictionsPerHazardScan = 64;
constexpr size_t kHostsPerEviction = 4;
// An operation's step in a tree with fewer entries shrinks in proportion, since every writer of
// every host may take one at the same time.
constexpr size_t kFullStepEntryCount = 4096;
// Other hosts may have taken all the oldest candidates of a sample.
constexpr int kMaxFailedSampleCount = 3;
// The pause after a walk of a whole tree that has too few entries: about five times its duration.
constexpr std::chrono::microseconds kWalkPausePerFile{20};

size_t count_candidates(size_t eviction_count) {
  return kCandidatesPerEviction *
         std::clamp<size_t>(eviction_count, kMinEvictionsPerSample, kMaxEvictionsPerSample);
}

// Returns the length of the shortest prefix of `candidates` that covers `target`.
size_t count_needed_candidates(std::span<const EvictionCandidate> candidates, TreeUsage target) {
  size_t count = 0;
  for (; count < candidates.size() && target.has_positive_count(); ++count) {
    target = target - TreeUsage{candidates[count].block_count, 1};
  }
  return count;
}

// Evicts up to `max_count` of the oldest candidates until they cover `target`, and removes those
// that it has tried from `remainder`. After the first call of
// `evict_part`, it tries only one further candidate for each that was open. A candidate that is
// gone gets no substitute: the host that evicted it is probably evicting the next ones too.
Result<TreeUsage> evict_oldest_candidates(
    std::span<EvictionCandidate>& remainder, size_t max_count, const TreeUsage& target,
    const std::function<Result<EvictionResult>(std::span<EvictionCandidate>)>& evict_part) {
  TreeUsage evicted;
  while (const size_t count =
             std::min(count_needed_candidates(remainder, target - evicted), max_count)) {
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
                                         std::span<EvictionCandidate> candidates,
                                         size_t thread_count, AtomicTreeUsage& reservation) {
  const size_t part_size = std::max(kMinEvictionsPerHazardScan,
                                    volume.get_membership().get_host_count() / kHostsPerEviction);
  const auto parts =
      group_by_partition(candidates, part_size, [&](const EvictionCandidate& candidate) {
        return volume.get_layout().get_home_partition(candidate.inode);
      });
  std::vector<EvictionResult> results(parts.size());
  TRY(run_parallel_tasks(results.size(), thread_count, [&](size_t index) -> Result<void> {
    results[index] = TRY(
        volume.run_with_worker(WorkerKind::kBackgroundWriter, stop_token, [&](const auto& writer) {
          return evict_entries(volume, stop_token, writer, tree, parts[index], reservation);
        }));
    return {};
  }));
  return std::reduce(results.begin(), results.end());
}

TreeUsage sum_usage(std::span<const EvictionCandidate> candidates) {
  TreeUsage usage;
  for (const auto& candidate : candidates) usage = usage + TreeUsage{candidate.block_count, 1};
  return usage;
}

// Returns the usage of the files of `tree` that have no name, and can still be written.
Result<TreeUsage> load_orphan_usage(Worker& worker, uint16_t tree) {
  TreeUsage usage;
  const auto slots = TRY(scan_reclaim_bitmap(worker.connection));
  for (const SlotIndex slot : slots) {
    const auto load_usage = [&]() -> Result<TreeUsage> {
      const TableEntry entry = TRY(load_entry_at(worker.txn, slot));
      if (!entry.is_present || TRY(decode_key(entry.record)).kind != RecordKind::kInode)
        return TreeUsage{};
      const InodeRecord record = TRY(decode_inode(worker.txn.get_layout(), entry.record)).record;
      const bool is_counted =
          record.cache_tree == tree && record.is_orphan() && !record.is_immutable();
      return is_counted ? TreeUsage{record.block_count, 1} : TreeUsage{};
    };
    auto result = run_transaction(worker.txn, load_usage);
    if (!is_corruption(result)) usage = usage + TRY(std::move(result));
  }
  return usage;
}

}  // namespace

bool Evictor::OperationStep::is_useful(const EvictionCandidate& candidate) const {
  const Layout& layout = writer.worker.connection.get_layout();
  const bool is_name_in_block = sizeof(NameRecord) + candidate.name.size() > kSmallRecordSize;
  return shortage.partitions.contains(layout.get_home_partition(candidate.inode)) ||
         (shortage.lacks_blocks && candidate.block_count > kFirstRotatedBlock) ||
         (shortage.partitions.contains(candidate.name_partition) &&
          (!shortage.lacks_blocks || is_name_in_block));
}

Result<TreeUsage> Evictor::evict_reservation(const std::stop_token& stop_token,
                                             const CacheTree& tree, const TreeUsage& limit,
                                             const Report& report, size_t thread_count) {
  const TreeUsage usage = (report.stored_usage.value_or(get_known_usage(tree)) + report.reservation)
                              .clamp_counts({1, 1}, kUnlimitedUsage);
  const double files_per_block =
      static_cast<double>(usage.file_count) / static_cast<double>(usage.block_count);
  const auto eviction_count = std::max<size_t>(
      report.reservation.file_count,
      static_cast<size_t>(files_per_block * static_cast<double>(report.reservation.block_count)));
  AtomicTreeUsage reservation;
  reservation.add_usage(report.reservation);
  const auto evict_part = [&](std::span<EvictionCandidate> part) {
    return evict_in_parallel(volume_, stop_token, tree.record, part, thread_count, reservation);
  };
  bool has_walked = false;
  bool has_uniform_sample = false;
  const auto evict_sample = [&]() -> Result<TreeUsage> {
    const TreeUsage written_usage =
        volume_.get_tree_counters().get_entry(tree.get_index()).get_usage();
    KeptCandidates kept = std::exchange(kept_candidates_[tree.get_index()], {});
    if (kept.root != tree.record.root ||
        kept.cutoff.get_valid_time(volume_.get_clock().get_time(), usage.file_count) !=
            kept.cutoff.time) {
      kept = {};
    }
    TreeSample sample;
    if (count_needed_candidates(kept.candidates, report.reservation) == kept.candidates.size()) {
      const SampleRequest request{.candidate_count = count_candidates(eviction_count),
                                  .file_count = usage.file_count,
                                  .must_be_uniform = std::exchange(has_walked, true)};
      sample = TRY(volume_.run_with_worker(WorkerKind::kReader, stop_token, [&](const auto& lease) {
        return sampler_.take_sample(lease.worker, tree, request);
      }));
      has_uniform_sample = sample.is_uniform || sample.is_complete;
      if (sample.is_complete) kept = {};
      kept.root = tree.record.root;
      kept.cutoff = sample.cutoff;
    }
    const TreeUsage target = sample.is_complete
                                 ? (sample.usage - limit).clamp_counts({}, report.reservation)
                                 : report.reservation;
    if (!target.has_positive_count()) {
      TRY(store_counted_usage(stop_token, tree.get_index(), sample.usage, /*recount=*/nullptr,
                              {written_usage, report.stored_usage.value_or(tree.state.usage)}));
      verifications_[tree.get_index()] = {};
      reservation.take_usage();
      return TreeUsage{};
    }
    const size_t eligible_count =
        kept.candidates.size() +
        (sample.is_complete ? sample.candidates.size() : count_old_candidates(sample));
    // The kept ones come first, so that none stays for longer than one further sample.
    std::ranges::move(sample.candidates, std::back_inserter(kept.candidates));
    std::span<EvictionCandidate> untried = kept.candidates;
    const TreeUsage evicted =
        TRY(evict_oldest_candidates(untried, eligible_count, target, evict_part));
    if (sample.is_complete && sample.is_uniform && (target - evicted).has_positive_count()) {
      sample_pauses_[tree.get_index()].walk_end_time =
          volume_.get_environment().get_monotonic_time() + kWalkPausePerFile * usage.file_count;
    }
    const size_t tried_count = kept.candidates.size() - untried.size();
    if (evicted.file_count > 0 && !sample.is_complete && tried_count < eligible_count) {
      kept.candidates.resize(eligible_count);
      kept.candidates.erase(kept.candidates.begin(),
                            kept.candidates.begin() + static_cast<ptrdiff_t>(tried_count));
      kept_candidates_[tree.get_index()] = std::move(kept);
    }
    if (evicted.file_count > 0) volume_.get_tree_counters().mark_changed();
    if (reservation.get_usage() == TreeUsage{}) return evicted;
    const auto current =
        TRY(volume_.run({.stop_token = stop_token}, Access::kRead, [&](Context& context) {
          return load_cache_tree(context.txn, tree.get_index());
        }));
    // A recount has put the reserved files back into the record.
    if (!current || current->state.recount_time != report.recount_time) reservation.take_usage();
    return evicted;
  };
  Result<TreeUsage> evicted = evict_sample();
  // Only a uniform sample shows that nothing can be evicted.
  while (evicted && evicted->file_count == 0 && !has_uniform_sample &&
         reservation.get_usage() == report.reservation)
    evicted = evict_sample();
  const TreeUsage remainder = reservation.get_usage();
  release_reservation(tree, remainder);
  // The next report adds the remainder to the backlog, although other hosts may have written it.
  if (report.stored_usage) {
    backlogs_[tree.get_index()] =
        (report.backlog - report.reservation + remainder).clamp_counts({}, kUnlimitedUsage) -
        remainder;
  }
  return evicted;
}

Result<EvictionResult> Evictor::evict_candidates(const OperationStep& step, const CacheTree& tree,
                                                 std::span<const EvictionCandidate> candidates,
                                                 const TreeUsage& reserved_usage) {
  AtomicTreeUsage reservation;
  reservation.add_usage(reserved_usage);
  auto result =
      evict_entries(volume_, step.stop_token, step.writer, tree.record, candidates, reservation);
  release_reservation(tree, reservation.get_usage());
  volume_.get_tree_counters().mark_changed();
  return result;
}

Result<std::span<const EvictionCandidate>> Evictor::reserve_candidates(
    const OperationStep& step, const CacheTree& tree, std::span<const EvictionCandidate> candidates,
    int64_t protected_size) {
  // The unreported usage is stored too. Otherwise the record could fall below `protected_size`, and
  // another host would derive a pressure limit from that.
  TreeCounters::Entry& entry = volume_.get_tree_counters().get_entry(tree.get_index());
  const TreeUsage own_usage = entry.take_usage();
  const Timestamp change_time = entry.change_time;
  const auto store_reservation = [&](Context& context) -> Result<size_t> {
    auto current = TRY(load_cache_tree(context.txn, tree.get_index()));
    if (!current) return 0;
    const TreeUsage usage =
        current->state.add_unreported_usage(own_usage, change_time, context.get_time());
    TreeUsage excess;
    excess.*step.scarce_count = usage.*step.scarce_count - protected_size;
    const size_t count = count_needed_candidates(candidates, excess);
    current->state.usage = usage - sum_usage(candidates.first(count));
    if (count > 0) TRY(store_tree_state(context, *current));
    return count;
  };
  auto count =
      volume_.run_reclamation(step.writer, {.stop_token = step.stop_token}, store_reservation);
  if (count.value_or(0) == 0) {
    entry.add_usage(own_usage);
    volume_.get_tree_counters().mark_changed();
  }
  return candidates.first(TRY(std::move(count)));
}

// A sample can miss the few entries that are closed, and that free what the operation lacks.
Result<bool> Evictor::evict_any_entry(const OperationStep& step, const CacheTree& tree) {
  TreeWalker walker(volume_, tree.record);
  TRY(walker.restart_walk(step.writer.worker));
  std::vector<EvictionCandidate> candidates;
  while (!walker.is_finished()) {
    if (step.stop_token.stop_requested()) return make_error(EINTR);
    TreeSample sample = TRY(walker.count_next_files(step.writer.worker));
    std::ranges::copy_if(sample.candidates, std::back_inserter(candidates),
                         std::bind_front(&OperationStep::is_useful, step));
    if (candidates.size() < kMinEvictionsPerSample && !walker.is_finished()) continue;
    std::ranges::sort(candidates, {}, &EvictionCandidate::last_use_time);
    for (size_t start = 0; start < candidates.size(); start = 2 * start + 1) {
      const auto part =
          std::span(candidates).subspan(start, std::min(start + 1, candidates.size() - start));
      if (TRY(evict_candidates(step, tree, part, {})).usage.file_count > 0) return true;
    }
    candidates.clear();
  }
  return false;
}

Result<bool> Evictor::evict_from_tree(const OperationStep& step, const CacheTree& tree,
                                      std::optional<int64_t> protected_size) {
  using Candidates = std::span<const EvictionCandidate>;
  for (int failed_count = 0; failed_count < kMaxFailedSampleCount; ++failed_count) {
    TreeSample sample = TRY(
        sampler_.take_sample(step.writer.worker, tree,
                             {count_candidates(step.file_count), get_known_usage(tree).file_count,
                              step.shortage.partitions, /*must_be_uniform=*/failed_count > 0}));
    std::erase_if(sample.candidates, std::not_fn(std::bind_front(&OperationStep::is_useful, step)));
    const bool is_complete = sample.is_complete;
    // Without an old candidate, only newer ones free what the operation lacks. The step is limited
    // to the oldest of them: the operation's need is unknown, and could empty a small tree.
    size_t eligible_count = is_complete ? 0 : count_old_candidates(sample);
    if (eligible_count == 0)
      eligible_count = divide_up(sample.candidates.size(), kCandidatesPerEviction);
    const size_t entry_count = std::max<int64_t>(
        std::ssize(sample.candidates), is_complete ? 0 : get_known_usage(tree).file_count);
    const size_t step_size = divide_up(step.file_count * std::min(entry_count, kFullStepEntryCount),
                                       kFullStepEntryCount);
    const TreeUsage target{.file_count = static_cast<int64_t>(step_size)};
    bool is_protected = false;
    const auto evict_part = [&](Candidates part) -> Result<EvictionResult> {
      if (protected_size) {
        part = TRY(reserve_candidates(step, tree, part, *protected_size));
        is_protected = part.empty();
      }
      EvictionResult result =
          TRY(evict_candidates(step, tree, part, protected_size ? sum_usage(part) : TreeUsage{}));
      // Concurrent operations choose the same few candidates, and one could lose them in every
      // sample. So a reduced step goes on to the next ones, as it does after open files.
      if (step_size < step.file_count && result.usage.file_count == 0)
        result.open_count = part.size();
      return result;
    };
    std::span<EvictionCandidate> candidates = sample.candidates;
    if (TRY(evict_oldest_candidates(candidates, eligible_count, target, evict_part)).file_count > 0)
      return true;
    if (is_protected || (is_complete && sample.candidates.empty())) return false;
  }
  return protected_size ? false : evict_any_entry(step, tree);
}

Result<bool> Evictor::evict_for_operation(const std::stop_token& stop_token,
                                          const WorkerLease& writer, SpaceConsumer consumer,
                                          EvictionScope scope, SpaceShortage shortage,
                                          size_t file_count) {
  if (volume_.is_read_only() || (scope == EvictionScope::kOwnTree && consumer.tree == 0))
    return false;
  std::vector<CacheTree> trees = TRY(load_trees(stop_token));
  std::erase_if(trees, [](const CacheTree& tree) { return !tree.has_budget(); });
  if (trees.empty()) return false;
  const bool lacks_blocks = shortage.lacks_blocks;
  const auto count = lacks_blocks ? &TreeUsage::block_count : &TreeUsage::file_count;
  const OperationStep step{stop_token, writer, count, file_count, shortage};
  std::multimap<int64_t, const CacheTree*, std::greater<>> trees_by_size;
  for (const CacheTree& tree : trees) trees_by_size.emplace(get_known_usage(tree).*count, &tree);

  int64_t protected_size = compute_protected_usage(volume_.get_pool_context(), trees.size()).*count;
  if (scope == EvictionScope::kOwnTree) {
    const auto tree = std::ranges::find(trees, consumer.tree, &CacheTree::get_index);
    if (tree == trees.end()) return false;
    // Compute a pressure limit first. It bounds the size of one file, which could otherwise
    // displace all entries.
    if (volume_.get_tree_counters().get_pressure_block_limit() == kUnlimitedUsage.block_count) {
      TRY(update_pressure_limit(stop_token, trees, /*max_age=*/{}));
    }
    const TreeUsage usage = get_known_usage(*tree).clamp_counts({}, kUnlimitedUsage);
    if (consumer.is_large_orphan && lacks_blocks && usage.block_count > 0 &&
        TRY(load_orphan_usage(writer.worker, consumer.tree)).block_count > usage.block_count) {
      return make_error(EFBIG,
                        "the pool is full, and files without a name, such as uploads, "
                        "already take half of the space of their cache tree");
    }
    // Transient space that this search could not free fills the pool, so no limit bounds the file.
    if (volume_.get_tree_counters().get_pressure_block_limit() == kUnlimitedUsage.block_count &&
        lacks_blocks && shortage.partitions == volume_.get_layout().get_partitions() &&
        !consumer.is_large_orphan && consumer.block_count > kUncheckedBlockCount &&
        usage.file_count > 1 && 2 * int64_t{consumer.block_count} > usage.block_count) {
      return make_error(EFBIG,
                        "the pool is full, and the file already takes half of its cache tree");
    }
    if (TRY(evict_from_tree(step, *tree, std::nullopt))) return true;
    protected_size = 2 * (usage + TRY(load_orphan_usage(writer.worker, consumer.tree))).*count;
  }
  for (const auto& [size, tree] : trees_by_size) {
    if (size > protected_size && TRY(evict_from_tree(step, *tree, protected_size))) return true;
  }
  return false;
}

}  // namespace poolfs
