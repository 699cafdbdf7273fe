// Corrects the usage in a tree's record by a walk of the whole tree.
#include "fs/eviction/evictor.h"
#include "fs/eviction/tree_usage.h"
#include "fs/runtime/volume.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kRecountTimePerCall{100};

}  // namespace

Result<bool> Evictor::take_recount_request(const std::stop_token& stop_token, uint16_t index,
                                           RecountStart start) {
  const auto take_request = [&](Context& context) -> Result<bool> {
    auto tree = TRY(load_cache_tree(context.txn, index));
    if (!tree || tree->state.counts[kCacheEvictions] < tree->state.recount_threshold ||
        (start == RecountStart::kWhenDue && !is_recount_due(tree->state, context.get_time()))) {
      return false;
    }
    postpone_recount(tree->state);
    tree->state.recount_start_time = context.get_time();
    TRY(store_tree_state(context, *tree));
    return true;
  };
  auto result = volume_.run({.stop_token = stop_token}, Access::kReclaim, take_request);
  // The first usage record of a tree needs a free record.
  return !result && result.error().code == ENOSPC ? false : result;
}

Result<void> Evictor::continue_recounts(const std::stop_token& stop_token) {
  if (!recount_ && queued_recounts_.empty()) return {};
  Environment& environment = volume_.get_environment();
  const std::chrono::nanoseconds deadline = environment.get_monotonic_time() + kRecountTimePerCall;
  uint16_t index = 0;
  const auto run_step = [&]() -> Result<void> {
    if (!recount_) {
      // The order is random, since other hosts have the same queue.
      const auto queued = queued_recounts_.extract(queued_recounts_.lower_bound(
          environment.generate_random() % (queued_recounts_.rbegin()->first + 1)));
      index = queued.key();
      if (queued.mapped() == RecountStart::kVerification ||
          TRY(take_recount_request(stop_token, index, queued.mapped()))) {
        recount_ = TRY(start_recount(stop_token, index));
      }
      if (!recount_) return {};
    }
    // `recount_` stays empty if advance_recount() fails: the failed step has taken pages from the
    // walker without counting their files, so the recount cannot continue.
    Recount recount = *std::exchange(recount_, std::nullopt);
    index = recount.index;
    if (TRY(advance_recount(stop_token, recount))) {
      verifications_[index].start_time = environment.get_monotonic_time();
    } else {
      recount_ = std::move(recount);
    }
    return {};
  };
  Result<void> result;
  do {
    result = run_step();
  } while (result && (recount_ || !queued_recounts_.empty()) &&
           environment.get_monotonic_time() < deadline);
  if (!result && is_temporary(result.error())) {
    volume_.get_tree_counters().get_entry(index).needs_recount = true;
    volume_.get_tree_counters().mark_changed();
  }
  // A round loads all trees, so one follows all queued recounts, and not each.
  if (!recount_ && queued_recounts_.empty()) volume_.get_tree_counters().mark_changed();
  return result;
}

Result<Evictor::Recount> Evictor::start_recount(const std::stop_token& stop_token, uint16_t index) {
  const TreeUsage own_evictions = volume_.get_tree_counters().get_entry(index).get_evicted_usage();
  return volume_.run_with_worker(
      WorkerKind::kReader, stop_token, [&](const WorkerLease& lease) -> Result<Recount> {
        Transaction& txn = lease.worker.txn;
        const CacheTree tree = TRY(run_transaction(txn, [&] {
                                 return load_cache_tree(txn, index);
                               })).value_or(CacheTree{});
        Recount recount{index, TreeWalker(volume_, tree.record), get_known_usage(tree),
                        tree.state.counts, own_evictions};
        TRY(recount.walker.restart_walk(lease.worker));
        return recount;
      });
}

Result<bool> Evictor::advance_recount(const std::stop_token& stop_token, Recount& recount) {
  if (stop_token.stop_requested()) return make_error(EINTR);
  TreeSample sample =
      TRY(volume_.run_with_worker(WorkerKind::kReader, stop_token, [&](const WorkerLease& lease) {
        return recount.walker.count_next_files(lease.worker);
      }));
  recount.counted_usage = recount.counted_usage + sample.usage;
  TRY(repair_file_trees(volume_, stop_token, recount.index, recount.change_times,
                        std::move(sample.counted_files)));
  if (!recount.walker.is_finished()) return false;
  if (!recount.change_times.is_complete && !recount.change_times.times.empty()) {
    Recount second_walk = TRY(start_recount(stop_token, recount.index));
    second_walk.change_times = {std::move(recount.change_times.times), true};
    recount = std::move(second_walk);
    return false;
  }
  TRY(store_counted_usage(stop_token, recount.index, recount.counted_usage, &recount, {}));
  return true;
}

// The walk of a `recount` is no snapshot. It may have missed any part of the change since
// `initial_usage`, and the files that replaced those `evicted` meanwhile. So `counted_usage` only
// bounds the true usage, and the known usage is clamped to these bounds instead of being replaced.
Result<void> Evictor::store_counted_usage(const std::stop_token& stop_token, uint16_t index,
                                          const TreeUsage& counted_usage, const Recount* recount,
                                          const SampleStart& start) {
  TreeUsage covered_usage = start.unreported_usage;
  TreeCounters::Entry& entry = volume_.get_tree_counters().get_entry(index);
  const auto store_usage = [&](Context& context) -> Result<void> {
    auto tree = TRY(load_cache_tree(context.txn, index));
    if (!tree) return {};
    if (recount == nullptr) {
      const TreeUsage reported_growth = tree->state.usage - start.reported_usage;
      tree->state.usage = counted_usage + reported_growth.clamp_counts({}, kUnlimitedUsage);
    } else {
      covered_usage = entry.get_usage();
      const TreeUsage usage = get_known_usage(*tree);
      const auto get_increase = [&](CacheCounter counter) {
        return static_cast<int64_t>(tree->state.counts[counter] - recount->initial_counts[counter]);
      };
      // An upper bound, since this host may have reported some of its evictions.
      const TreeUsage evicted = TreeUsage{get_increase(kCacheEvictedBytes) / int64_t{kBlockSize},
                                          get_increase(kCacheEvictions)} +
                                entry.get_evicted_usage() - recount->initial_own_evictions;
      const TreeUsage nearest =
          usage.clamp_counts(counted_usage, counted_usage + usage - recount->initial_usage);
      tree->state.usage =
          usage.clamp_counts(nearest, nearest + evicted.clamp_counts({}, kUnlimitedUsage));
    }
    tree->state.recount_time = context.get_time();
    // A request since the start of the walk may concern files that it had already passed.
    if (tree->state.recount_threshold != 0) postpone_recount(tree->state);
    return store_tree_state(context, *tree);
  };
  TRY(volume_.run({.stop_token = stop_token}, Access::kCoordinate, store_usage));
  // Later growth stays unreported. If it is counted twice, the next complete sample or recount
  // corrects that, whereas too low a usage would stop the evictions that lead to either.
  const TreeUsage growth = (entry.take_usage() - covered_usage).clamp_counts({}, kUnlimitedUsage);
  if (growth.has_positive_count()) entry.change_time = volume_.get_clock().get_time();
  entry.add_usage(growth);
  if (recount == nullptr) volume_.get_tree_counters().mark_changed();
  return {};
}

Result<void> Evictor::recount_tree(const std::stop_token& stop_token, uint16_t index) {
  Recount recount = TRY(start_recount(stop_token, index));
  for (bool is_finished = false; !is_finished;) {
    is_finished = TRY(advance_recount(stop_token, recount));
  }
  std::unique_lock lock(mutex_);
  unverified_trees_.push_back(index);
  lock.unlock();
  volume_.get_tree_counters().mark_changed();
  return {};
}

}  // namespace poolfs
