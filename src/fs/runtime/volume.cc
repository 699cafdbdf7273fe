#include "fs/runtime/volume.h"

#include "common/thread/abortable_wait.h"

namespace poolfs {
namespace {

constexpr std::chrono::nanoseconds kMaxDirectoryTimeAge = std::chrono::milliseconds(100);
// An operation then keeps its writer, so it finishes on a slow link, and notices an outage itself.
constexpr int kMaxStallCount = 2;
constexpr std::chrono::seconds kMaxStallWait{1};
constexpr std::chrono::milliseconds kStallPollInterval{4};

void wait_for_partition(Environment& environment, const StallDetector::Stall& stall,
                        const std::stop_token& stop_token) {
  const std::chrono::nanoseconds end_time = environment.get_monotonic_time() + kMaxStallWait;
  while (!stall.is_over() && !is_stopped_or_aborted(stop_token) &&
         environment.get_monotonic_time() < end_time) {
    environment.sleep_for(kStallPollInterval);
  }
}

}  // namespace

Volume::Volume(std::unique_ptr<PoolContext> pool_context, const FileSystemOptions& options,
               VolumeServices& services)
    : options_(options),
      services_(services),
      membership_(std::move(pool_context), [this](Host& host) -> Result<void> {
        TRY(services_.complete_abandoned_block_transfer(host));
        return options_.caches_pinned_names ? unpin_counter_.register_host(host) : Result<void>();
      }) {}

Result<void> Volume::join_pool() {
  ReconnectingConnection connection(membership_.get_pool_context());
  image_ = TRY(ImageReader::open(connection, get_layout().get_image(),
                                 get_profile().caches_content ? options_.image_cache_size : 0));
  base_root_ = TRY(image_->read_inode(connection, kRootInode));
  TRY(membership_.get_pool_context().identity->acquire_dirty_flag());
  return membership_.add_incarnation({});
}

Result<void> Volume::run_operation(const Caller& caller, Access access, Body body) {
  if (access == Access::kWrite && is_read_only()) return make_error(EROFS);
  const bool is_timed =
      (access == Access::kRead || access == Access::kWrite) && traffic_recorder_.is_recording();
  const auto start_time = is_timed ? TrafficMeter::Clock::now() : TrafficMeter::Clock::time_point();
  if (!deferred_transactions_.is_empty()) [[unlikely]] {
    TRY(run_deferred_tasks(deferred_transactions_, caller.stop_token));
  }
  for (int stall_count = 0;;) {
    const auto kind = access == Access::kRead ? WorkerKind::kReader : WorkerKind::kWriter;
    AttemptOutputs outputs;
    if (kind == WorkerKind::kWriter && stall_count < kMaxStallCount &&
        get_layout().is_partitioned())
      outputs.stall.emplace();
    bool is_time_outdated = false;
    auto result = run_with_worker(kind, caller.stop_token, [&](const WorkerLease& lease) {
      auto result = run_on_worker(lease, caller, access, body, outputs);
      const Timestamp shard_time = outputs.shard_times[0].time;
      is_time_outdated =
          result && shard_time != 0 &&
          get_clock().get_time(lease.worker.connection) - shard_time > kMaxDirectoryTimeAge.count();
      return result;
    });
    if (outputs.stall && get_retry_reason(result) == RetryReason::kPartitionStalled) [[unlikely]] {
      wait_for_partition(get_environment(), *outputs.stall, caller.stop_token);
      ++stall_count;
      continue;
    }
    if (is_time_outdated) [[unlikely]]
      renew_directory_times(caller, outputs.shard_times);
    // An error is ignored, since the change itself has committed.
    if (outputs.growing_directory != kNoInode && access == Access::kWrite) [[unlikely]]
      std::ignore = services_.overflow_directory(caller, outputs.growing_directory);
    if (get_retry_reason(result) == RetryReason::kNeedsRetryAction) {
      TRY(run_retry_action(caller, outputs.retry_action, access));
      continue;
    }
    if (is_timed && outputs.tree != 0) {
      traffic_recorder_.get_tree_meter(tree_counters_, outputs.tree)
          .record_request(TrafficMeter::Clock::now() - start_time, result ? outputs.byte_count : 0,
                          !result && is_serious_error(result.error().code));
    }
    return result;
  }
}

Result<void> Volume::run_on_worker(const WorkerLease& lease, const Caller& caller, Access access,
                                   Body body, AttemptOutputs& outputs) {
  Worker& worker = lease.worker;
  if (worker.allocator && worker.allocator->keeps_surplus()) [[unlikely]] {
    TRY(services_.complete_deferred_block_transfer(lease));
  }
  SpaceConsumer consumer;
  RetryLimiter::Permit retry_permit;
  CommitEffects effects;
  const auto run_attempt = [&] {
    effects = {};
    if (worker.txn.get_conflict_count() >= RetryLimiter::kMinConflictCount && worker.allocator &&
        !retry_permit) [[unlikely]] {
      retry_permit = retry_limiter_.acquire_permit(get_environment(), caller.stop_token);
    }
    const Priority priority = access == Access::kReclaim ? Priority::kEmergency : Priority::kNormal;
    Context context{*this, lease.host, worker, worker.txn, get_layout(), caller, priority, effects};
    // The next batch also refreshes three adjacent global words: the pool time, the
    // RetentionRequest and the cache tree word.
    if (worker.connection.is_remote())
      worker.txn.refresh_global_words(ClockWord::get_address(get_layout()), 3);
    Result<void> result = body(context);
    // The commit's reply then shows whether a delay has outdated the attempt's time.
    if (result && context.time && access == Access::kWrite && worker.connection.is_remote())
      worker.txn.refresh_global_words(ClockWord::get_address(get_layout()));
    consumer = context.space_consumer.value_or(SpaceConsumer{});
    outputs.retry_action = context.retry_action;
    outputs.tree = effects.cache_event.tree != 0 ? effects.cache_event.tree : consumer.tree;
    outputs.byte_count = effects.cache_event.kind == CacheEvent::kHit ? effects.cache_event.size
                                                                      : effects.written_size;
    if (!result) effects.shard_locks = {};
    return result;
  };
  // On a full pool, evicting a few entries costs far less than scanning a whole bitmap.
  if (worker.allocator)
    worker.allocator->set_skips_full_scan(access != Access::kReclaim &&
                                          has_budgets_.load(std::memory_order_relaxed));
  worker.txn.set_stall_output(outputs.stall ? &*outputs.stall : nullptr);
  auto result = worker.allocator ? worker.allocator->run(run_attempt)
                                 : run_transaction(worker.txn, run_attempt);
  worker.txn.set_stall_output(nullptr);
  const auto lacks_space = [&] { return !result && result.error().code == ENOSPC; };
  if (lacks_space() && worker.allocator && access != Access::kReclaim) [[unlikely]] {
    consumer.may_evict = caller.may_evict;
    TRY(services_.search_for_space(caller.stop_token, lease, consumer, [&] {
      result = worker.allocator->run(run_attempt);
      return !lacks_space();
    }));
  }
  if (result || (access == Access::kRead && result.error().code == ENOENT)) {
    tree_counters_.count_event(effects.cache_event);
  }
  if (!result) return result;
  tree_counters_.apply_changes(effects.usage_changes, [this] { return get_clock().get_time(); });
  if (effects.orphan_growth)
    orphans_.add_orphan_blocks(*effects.orphan_growth,
                               effects.slot_to_reclaim == effects.orphan_growth->slot);
  if (effects.linked_slot) orphans_.discount_orphans({&*effects.linked_slot, 1});
  if (effects.slot_to_reclaim) orphans_.push(*effects.slot_to_reclaim);
  outputs.shard_times = effects.shard_times;
  outputs.growing_directory = effects.growing_directory;
  return {};
}

Result<void> Volume::run_retry_action(const Caller& caller, const RetryAction& action,
                                      Access& access) {
  if (action.kind == RetryAction::kBorrowWriter) {
    access = Access::kCoordinate;
    return {};
  }
  auto result = run(caller, Access::kCoordinate, [&](Context& context) {
    context.priority = Priority::kEmergency;
    return services_.attempt_retry_action(context, action);
  });
  // If the inode has been freed meanwhile, let the operation retry: its name may refer to another
  // inode by now.
  return !result && result.error().code == ESTALE ? Result<void>() : result;
}

void Volume::renew_directory_times(const Caller& caller, const ShardTimes& shard_times) {
  for (const ShardTime& shard_time : shard_times) {
    if (shard_time.time == 0) break;
    // An error is ignored, since the change itself has committed.
    std::ignore = run(caller, Access::kWrite, [&](Context& context) {
      return services_.renew_directory_time(context, shard_time);
    });
  }
}

}  // namespace poolfs
