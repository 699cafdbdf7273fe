// When a host runs a round, and what it reports.
#include "fs/eviction/evictor.h"

#include "fs/runtime/volume.h"
#include "fs/usage/pressure.h"

namespace poolfs {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr nanoseconds kRoundIntervalPerHost = 25ms;
constexpr nanoseconds kMinIntervalWithoutBudgets = 1s;
constexpr nanoseconds kEventReportDelay = 1s;  // For a host that only reads.
// The delay before another attempt if nothing could be evicted, because the excess consists of open
// files or of files that are no cache entries.
constexpr nanoseconds kRetryInterval = 2s;
constexpr nanoseconds kMaxIdleInterval = 5min;
// Each recount of another host restarts the intervals, and each sample may be a whole walk.
constexpr int kIdleIntervalFactor = 8;
// Polling the free space loads every line of usage words, so the interval grows with their number.
constexpr nanoseconds kPollIntervalPerLine = 250us;
constexpr nanoseconds kMinPollInterval = 50ms;
// All hosts together leave about this fraction of a limit unreported, at most.
constexpr int64_t kUnreportedDivisor = 16;
// Beyond their own writes, all hosts together can reserve at least this fraction of a tree.
constexpr int64_t kMinReservationDivisor = 32;
// All reservations together are at most this fraction of the limit, or of a larger excess. That
// bounds what `status` omits, and what a concurrent recount counts twice. Of its own backlog, a
// host may always reserve this fraction, or kMinEvictionsPerSample entries, which take the same
// time as one.
constexpr int64_t kMaxReservationDivisor = 16;
constexpr uint32_t kMaxReportConflicts = 4;
// The write throttle keeps the excess below this multiple of the tolerated one. A larger excess has
// another cause, such as a lowered budget.
constexpr int64_t kMaxThrottledExcessRatio = 3;

// Returns the part of `excess` that this host evicts next: at most `backlog`, plus 1 / `host_count`
// of the excess, plus `min_part`.
TreeUsage compute_reservation(const TreeUsage& total, const TreeUsage& excess,
                              const TreeUsage& backlog, const TreeUsage& limit,
                              int64_t host_count) {
  const TreeUsage min_part =
      total.clamp_counts({}, kUnlimitedUsage).divide_counts(kMinReservationDivisor * host_count);
  const TreeUsage sample_usage{
      total.block_count / std::max<int64_t>(total.file_count, 1) * kMinEvictionsPerSample,
      kMinEvictionsPerSample};
  const TreeUsage own_part =
      sample_usage.clamp_counts(backlog.divide_counts(kMaxReservationDivisor), backlog);
  const TreeUsage max_reservation = limit.clamp_counts(excess, kUnlimitedUsage)
                                        .divide_counts(kMaxReservationDivisor * host_count)
                                        .clamp_counts(own_part, kUnlimitedUsage);
  return excess.clamp_counts({}, backlog + min_part + excess.divide_counts(host_count))
      .clamp_counts({}, max_reservation);
}

uint32_t get_usage_line_count(const Layout& layout) {
  return layout.is_partitioned() ? kUsageLineCount * layout.get_partition_count()
                                 : layout.get_worker_count();
}

}  // namespace

Evictor::Evictor(Volume& volume) : volume_(volume), throttle_(volume.get_tree_counters()) {}

void Evictor::wait_while_throttled(const std::stop_token& stop_token) {
  throttle_.delay_write(volume_.get_environment(), stop_token);
}

Result<void> Evictor::publish_transient_space(const std::stop_token& stop_token) {
  if (!volume_.has_budgets()) return {};
  return volume_.run_with_connection(stop_token, [&](ReconnectingConnection& connection) {
    return transient_publisher_.publish_space(
        connection, count_own_transient_space(connection, volume_.get_orphans()),
        volume_.get_membership().get_host_count());
  });
}

Result<std::vector<CacheTree>> Evictor::load_trees(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  TreeIndexCache cache = index_cache_;
  lock.unlock();
  auto trees = TRY(volume_.run_with_worker(WorkerKind::kReader, stop_token, [&](const auto& lease) {
    return load_cache_trees(lease.worker.txn, cache);
  }));
  lock.lock();
  if (cache.word != index_cache_.word) sampler_.forget_trees();
  index_cache_ = std::move(cache);
  return trees;
}

TreeUsage Evictor::get_known_usage(const CacheTree& tree) {
  const TreeCounters::Entry& entry = volume_.get_tree_counters().get_entry(tree.get_index());
  const TreeUsage unreported_usage = entry.get_usage();
  return tree.state.add_unreported_usage(unreported_usage, entry.change_time,
                                         volume_.get_clock().get_time());
}

Result<Evictor::Report> Evictor::report_usage(const std::stop_token& stop_token,
                                              const CacheTree& tree, const TreeUsage& limit) {
  if (tree.damage == TreeDamage::kTreeRecord) return Report{};
  TreeCounters::Entry& entry = volume_.get_tree_counters().get_entry(tree.get_index());
  CacheCounts counts = entry.get_counts();
  CacheCounts& reported_counts = reported_counts_[tree.get_index()];
  // A reported miss may have been cancelled since, and the totals must not decrease.
  counts[kCacheMisses] = std::max(static_cast<int64_t>(counts[kCacheMisses]),
                                  static_cast<int64_t>(reported_counts[kCacheMisses]));
  const bool needs_recount = entry.needs_recount.exchange(false);
  TreeUsage& backlog = backlogs_[tree.get_index()];
  if (entry.get_usage() == TreeUsage{} && counts == reported_counts && !needs_recount &&
      !(tree.state.usage - limit).has_positive_count()) {
    backlog = {};
    return Report{.reservation = {}, .awaits_recount = tree.state.recount_threshold == 0};
  }
  const TreeUsage own_usage = entry.take_usage();
  const Timestamp change_time = entry.change_time;
  Report latest_report;  // Of the latest attempt.
  const auto store_report = [&](Context& context) -> Result<Report> {
    if (context.txn.get_conflict_count() > kMaxReportConflicts) return make_error(EAGAIN);
    auto current = TRY(load_cache_tree(context.txn, tree.get_index()));
    if (!current) return Report{};
    CacheUsageRecord& state = current->state;
    const TreeUsage total = state.add_unreported_usage(own_usage, change_time, context.get_time());
    Report report;
    report.excess = (total - limit).clamp_counts({}, kUnlimitedUsage);
    report.backlog = (backlog + own_usage).clamp_counts({}, report.excess);
    report.reservation =
        compute_reservation(total, report.excess, report.backlog, limit, host_count_);
    state.usage = total - report.reservation;
    report.stored_usage = state.usage;
    state.set_cutoff(sampler_.select_cutoff(*current, total.file_count));
    for (size_t index = 0; index < counts.size(); ++index) {
      state.counts[index] += counts[index] - reported_counts[index];
    }
    report.recount_time = state.recount_time;
    if (needs_recount) state.recount_threshold = 0;
    report.awaits_recount = state.counts[kCacheEvictions] >= state.recount_threshold;
    latest_report = report;
    TRY(store_tree_state(context, *current));
    return report;
  };
  auto report = volume_.run({.stop_token = stop_token}, Access::kReclaim, store_report);
  if (!report) {
    if (needs_recount) entry.needs_recount = true;
    if (report.error().code != EAGAIN && report.error().code != ENOSPC) {
      entry.add_usage(own_usage);
      return report;
    }
    // Other hosts cannot see this reservation, so it is limited to usage that they cannot see
    // either.
    const TreeUsage reservation =
        latest_report.reservation.clamp_counts({}, own_usage.clamp_counts({}, kUnlimitedUsage));
    entry.add_usage(own_usage - reservation);
    volume_.get_tree_counters().mark_changed();
    return Report{.reservation = reservation,
                  .excess = latest_report.excess,
                  .backlog = latest_report.backlog,
                  .recount_time = latest_report.recount_time};
  }
  backlog = (report->backlog - report->reservation).clamp_counts({}, kUnlimitedUsage);
  reported_counts = counts;
  return report;
}

void Evictor::release_reservation(const CacheTree& tree, const TreeUsage& reservation) {
  if (reservation == TreeUsage{}) return;
  TreeCounters::Entry& entry = volume_.get_tree_counters().get_entry(tree.get_index());
  entry.change_time = volume_.get_clock().get_time();
  entry.add_usage(reservation);
}

void Evictor::distribute_recount_request(std::span<const CacheTree> trees) {
  TreeCounters& counters = volume_.get_tree_counters();
  if (!counters.take_recount_request()) return;
  for (const CacheTree& tree : trees) counters.get_entry(tree.get_index()).needs_recount = true;
}

Result<void> Evictor::report_final_usage() {
  if (recount_) volume_.get_tree_counters().get_entry(recount_->index).needs_recount = true;
  std::unique_lock lock(mutex_);
  for (const uint16_t index : std::exchange(unverified_trees_, {})) verifications_[index] = {};
  lock.unlock();
  for (const auto& [index, verification] : verifications_)
    volume_.get_tree_counters().get_entry(index).needs_recount = true;
  if (!volume_.get_tree_counters().has_entries()) return {};
  const auto trees = TRY(load_trees({}));
  distribute_recount_request(trees);
  for (const CacheTree& tree : trees) {
    TRY(report_usage({}, tree, kUnlimitedUsage));
  }
  return {};
}

bool Evictor::is_round_due() {
  TreeCounters& counters = volume_.get_tree_counters();
  const nanoseconds now = volume_.get_environment().get_monotonic_time();
  if (retry_time_ && now >= *retry_time_) return true;
  if (!counters.has_changes())
    return counters.has_events() && now >= next_round_time_ + kEventReportDelay;
  return now >= next_round_time_ ||
         std::ranges::any_of(max_unreported_usages_, [&](const auto& maximum) {
           const auto& [index, usage] = maximum;
           const TreeUsage change = counters.get_entry(index).get_usage();
           return change != change.clamp_counts(TreeUsage{} - usage, usage);
         });
}

void Evictor::schedule_next_round(bool has_budgets) {
  Environment& environment = volume_.get_environment();
  const nanoseconds now = environment.get_monotonic_time();
  host_count_ = volume_.get_membership().get_host_count();
  const nanoseconds interval = std::max(kRoundIntervalPerHost * host_count_,
                                        has_budgets ? nanoseconds() : kMinIntervalWithoutBudgets);
  // Randomize the interval, so that hosts that started together do not conflict on the usage
  // record.
  next_round_time_ =
      now + interval / 2 + nanoseconds(environment.generate_random() % interval.count());
}

Result<TreeUsage> Evictor::update_pressure_limit(const std::stop_token& stop_token,
                                                 std::span<const CacheTree> trees,
                                                 nanoseconds max_age) {
  std::vector<TreeUsage> usages;
  for (const CacheTree& tree : trees) {
    if (tree.has_budget()) usages.push_back(get_known_usage(tree));
  }
  const TreeUsage limit =
      TRY(volume_.run_with_connection(stop_token, [&](ReconnectingConnection& connection) {
        return refresh_pressure_limit(connection, volume_.get_orphans(), usages,
                                      volume_.get_clock().get_time(), max_age);
      }));
  volume_.get_tree_counters().set_pressure_block_limit(limit.block_count);
  return limit;
}

void Evictor::start_requested_verifications() {
  const std::lock_guard lock(mutex_);
  for (const uint16_t index : std::exchange(unverified_trees_, {})) verifications_[index] = {};
}

bool Evictor::advance_verification(const CacheTree& tree, bool may_start_recount) {
  const auto position = verifications_.find(tree.get_index());
  if (position == verifications_.end()) return false;
  Verification& verification = position->second;
  const nanoseconds now = volume_.get_environment().get_monotonic_time();
  const TreeUsage usage = get_known_usage(tree);
  const uint64_t eviction_count = tree.state.counts[kCacheEvictions];
  if (usage != verification.usage || eviction_count != verification.eviction_count) {
    verification = {usage, eviction_count, now};
    return false;
  }
  // Every running host reports its changes within this time.
  const nanoseconds idle_time = std::max(kRetryInterval, 2 * kRoundIntervalPerHost * host_count_);
  if (!may_start_recount || now < verification.start_time + idle_time) return false;
  if (verification.has_recounted || tree.damage == TreeDamage::kTreeRecord) {
    verifications_.erase(position);
    return false;
  }
  verification.has_recounted = is_recount_due(tree.state, volume_.get_clock().get_time());
  return verification.has_recounted;
}

nanoseconds Evictor::update_sample_pause(const CacheTree& tree) {
  SamplePause& pause = sample_pauses_[tree.get_index()];
  // The host that changes a tree evicts for that, so the changes of others need not end the pause.
  // A recount follows each change of the tree's rules.
  if (volume_.get_tree_counters().get_entry(tree.get_index()).get_usage() != TreeUsage{} ||
      pause.eviction_count != tree.state.counts[kCacheEvictions] ||
      pause.recount_time != tree.state.recount_time) {
    pause.idle_interval = pause.idle_end_time = {};
  }
  pause.recount_time = tree.state.recount_time;
  return std::max(pause.walk_end_time, pause.idle_end_time);
}

Result<bool> Evictor::run_round(const std::stop_token& stop_token, bool is_scheduled) {
  const Layout& layout = volume_.get_layout();
  const nanoseconds now = volume_.get_environment().get_monotonic_time();
  const bool has_changes = volume_.get_tree_counters().has_changes();
  volume_.get_tree_counters().clear_changed();
  retry_time_ = now + kRetryInterval;
  start_requested_verifications();
  const auto trees = TRY(load_trees(stop_token));
  distribute_recount_request(trees);
  const bool can_evict =
      !volume_.is_read_only() && std::ranges::any_of(trees, &CacheTree::has_budget);
  volume_.set_has_budgets(can_evict);
  TRY(publish_transient_space(stop_token));
  if (is_scheduled) schedule_next_round(can_evict);
  const nanoseconds poll_interval =
      is_scheduled ? std::max(kPollIntervalPerLine * get_usage_line_count(layout), kMinPollInterval)
                   : nanoseconds();
  const TreeUsage pressure_limit =
      can_evict ? TRY(update_pressure_limit(stop_token, trees, poll_interval)) : kUnlimitedUsage;

  bool should_continue = false;
  std::erase_if(queued_recounts_,
                [](const auto& entry) { return entry.second != RecountStart::kVerification; });
  const nanoseconds later_time = std::max(now + poll_interval + kRetryInterval, next_round_time_);
  std::optional<nanoseconds> retry_time;
  const auto retry_before = [&](nanoseconds time) {
    retry_time = std::min(retry_time.value_or(time), time);
  };
  // The pressure limit may predate this host's last change, so run another round even if no change
  // follows.
  if (can_evict && has_changes) retry_time = later_time;
  max_unreported_usages_.clear();
  const TreeUsage half_pool = compute_protected_usage(volume_.get_pool_context(), 1);
  const TreeUsage capacity = half_pool + half_pool;
  for (const CacheTree& tree : trees) {
    const TreeUsage limit = can_evict ? tree.get_limit(pressure_limit) : kUnlimitedUsage;
    if (tree.has_budget()) {
      max_unreported_usages_.emplace_back(
          tree.get_index(),
          limit.clamp_counts({}, capacity).divide_counts(kUnreportedDivisor * host_count_));
    }
    const uint16_t index = tree.get_index();
    const nanoseconds pause_end = is_scheduled ? update_sample_pause(tree) : nanoseconds();
    if (now < pause_end) retry_before(pause_end);
    const Report report =
        TRY(report_usage(stop_token, tree, now < pause_end ? kUnlimitedUsage : limit));
    const bool is_counting =
        queued_recounts_.contains(index) || (recount_ && recount_->index == index);
    if (is_scheduled && advance_verification(tree, !is_counting))
      queued_recounts_[index] = RecountStart::kVerification;
    if (report.awaits_recount &&
        (!is_scheduled || is_recount_due(tree.state, volume_.get_clock().get_time()))) {
      queued_recounts_.emplace(index,
                               is_scheduled ? RecountStart::kWhenDue : RecountStart::kAtOnce);
    }
    if (report.awaits_recount || (is_scheduled && verifications_.contains(index)))
      retry_before(later_time);
    if (!report.reservation.has_positive_count()) {
      throttle_.remove_tree(tree.get_index());
      continue;
    }
    // A sample also fails if another host has evicted its candidates first. So the excess counts as
    // unevictable only until any host has evicted again.
    const uint64_t eviction_count = tree.state.counts[kCacheEvictions];
    SamplePause& pause = sample_pauses_[index];
    const bool may_be_evictable = is_scheduled && pause.eviction_count != eviction_count;
    const TreeUsage tolerated_excess = compute_tolerated_excess(limit, capacity);
    if (may_be_evictable) {
      throttle_.set_excess(tree.get_index(),
                           {report.excess - report.reservation, report.backlog - report.reservation,
                            tolerated_excess, host_count_});
    }
    // Parallel evictions delay this host's requests, which another host's flood must not cause.
    const bool is_foreign_reservation =
        host_count_ > 1 && 2 * report.backlog.block_count < report.reservation.block_count &&
        report.excess.block_count <= kMaxThrottledExcessRatio * tolerated_excess.block_count;
    const size_t thread_count =
        is_scheduled && !is_foreign_reservation ? volume_.get_profile().eviction_thread_count : 1;
    const TreeUsage evicted = TRY(evict_reservation(stop_token, tree, limit, report, thread_count));
    if (evicted.file_count == 0) pause.eviction_count = eviction_count;
    if (evicted.file_count == 0 && !may_be_evictable) {
      pause.idle_interval =
          std::clamp(kIdleIntervalFactor * pause.idle_interval, kRetryInterval, kMaxIdleInterval);
      pause.idle_end_time = now + pause.idle_interval;
      retry_before(pause.idle_end_time);
      throttle_.remove_tree(tree.get_index());
      // An excess that stays belongs in the record, where `status` and the other hosts see it.
      TRY(report_usage(stop_token, tree, kUnlimitedUsage));
      continue;
    }
    should_continue = true;
    retry_before(later_time);
    // A sample takes many round trips, so a small remainder is left to the next scheduled round.
    const TreeUsage max_remainder{report.reservation.block_count / 4,
                                  report.reservation.file_count / 4};
    if ((report.excess - evicted - max_remainder).has_positive_count()) retry_time = now;
  }
  retry_time_ = retry_time;
  return should_continue;
}

Result<void> Evictor::run_rounds(const std::stop_token& stop_token, bool is_scheduled) {
  if (is_running_.exchange(true)) return {};
  const SlotLock lock(&is_running_);
  // No write is delayed while this host does not evict, as after an error.
  const auto end_delay = [](WriteThrottle* throttle) { throttle->remove_all_trees(); };
  const std::unique_ptr<WriteThrottle, decltype(end_delay)> delay_scope(&throttle_);
  Membership& membership = volume_.get_membership();
  const uint64_t failed_host_count = membership.get_counter(Counter::kExpiredHosts) +
                                     membership.get_counter(Counter::kRecoveredHosts);
  if (std::exchange(failed_host_count_, failed_host_count) != failed_host_count) {
    volume_.get_tree_counters().request_recount();
  }
  TRY(publish_transient_space(stop_token));
  const auto needs_round = [&] {
    const TreeCounters& counters = volume_.get_tree_counters();
    return is_scheduled ? is_round_due()
                        : retry_time_ || counters.has_changes() || counters.has_events();
  };
  while (needs_round() && !stop_token.stop_requested()) {
    if (!TRY(run_round(stop_token, is_scheduled))) break;
    // A host that evicts without a pause must still finish its recount.
    TRY(continue_recounts(stop_token));
  }
  return continue_recounts(stop_token);
}

}  // namespace poolfs
