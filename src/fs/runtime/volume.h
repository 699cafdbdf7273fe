// The loop that runs the operations of a FileSystem, and the host-local state that they share.
#pragma once

#include <set>

#include "fs/data/content_cache.h"
#include "fs/data/read_ahead.h"
#include "fs/directory/shard_states.h"
#include "fs/eviction/tree_counters.h"
#include "fs/inode/pending_accesses.h"
#include "fs/listing/snapshot_cache.h"
#include "fs/ops/pin.h"
#include "fs/reclaim/orphan_queue.h"
#include "fs/runtime/membership.h"
#include "fs/runtime/worker_state.h"
#include "host/worker/retry_limiter.h"
#include "image/image_reader.h"
#include "poolfs/file_system.h"

namespace poolfs {

class Evictor;

enum class Access {
  kRead,        // Escalates to kCoordinate if it needs to commit.
  kWrite,       // Refused on a read-only host.
  kCoordinate,  // Commits, but changes no file or directory.
  kReclaim,     // Like kCoordinate, with emergency priority. Does not reclaim on ENOSPC.
};

// What must happen before an operation can run again.
struct RetryAction {
  enum Kind { kBorrowWriter, kFinishInvalidating, kTrimExcessBlocks, kClearEvictionMark };

  Kind kind{};
  InodeNumber inode{};
};

// The time that an attempt stores in one shard of a directory.
struct ShardTime {
  InodeNumber directory{};
  uint32_t line = 0;
  Timestamp time = 0;  // 0 if there is none.
};
// Of the first and the last directory that an attempt changes.
using ShardTimes = std::array<ShardTime, 2>;

// One attempt of one operation.
struct Context {
  Volume& volume;
  Host& host;
  Worker& worker;
  Transaction& txn;
  const Layout& layout;
  const Caller& caller;
  Priority priority;
  std::optional<Timestamp> time{};
  RetryAction retry_action{};
  std::optional<SlotIndex> slot_to_reclaim{};
  UsageChanges usage_changes{};
  CacheEvent cache_event{};
  ShardTimes shard_times{};
  // Of the directory of the latest name, or else of the first loaded inode.
  std::optional<SpaceConsumer> space_consumer{};
  std::array<SlotLock, 2> shard_locks{};  // Held until the commit has ended.

  Allocator& get_allocator() const { return *worker.allocator; }
  const ImageReader& get_image() const;
  // The pool time. The same for the whole attempt, unless observe_change_time() raises it.
  Timestamp get_time();
  // Makes every later get_time() of this host exceed `change_time`, which was loaded from the pool.
  void observe_change_time(Timestamp change_time);
  tl::unexpected<Error> request_retry_action(RetryAction::Kind kind, InodeNumber inode = {}) {
    retry_action = {kind, inode};
    return request_retry(RetryReason::kNeedsRetryAction);
  }
};

class Volume {
 public:
  // Frees space until `retry_operation` returns true. It runs transactions on the Volume itself.
  using SpaceSearchFunction = Result<void>(Volume& volume, const std::stop_token& stop_token,
                                           const WorkerLease& writer, SpaceConsumer consumer,
                                           const std::function<bool()>& retry_operation);

  Volume(std::unique_ptr<PoolContext> pool_context, const FileSystemOptions& options,
         SpaceSearchFunction* search_for_space);
  Volume(const Volume&) = delete;
  Volume& operator=(const Volume&) = delete;
  ~Volume();

  Result<void> join_pool();

  Membership& get_membership() { return membership_; }
  const Layout& get_layout() const { return membership_.get_pool_context().layout; }
  Environment& get_environment() const { return membership_.get_pool_context().environment; }
  bool is_remote() const { return membership_.get_pool_context().pool->is_remote(); }
  bool is_read_only() const { return is_read_only_; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  bool updates_access_time() const { return options_.updates_access_time && !is_read_only(); }
  const ImageReader& get_image() const { return *image_; }
  Result<ImageInode> read_base_inode(ReconnectingConnection& connection, InodeNumber number) const {
    return number == kRootInode ? base_root_ : image_->read_inode(connection, number);
  }
  PoolClock& get_clock() { return membership_.get_clock(); }
  HazardTable& get_hazards() { return membership_.get_hazards(); }
  ContentCache& get_content_cache() { return content_cache_; }
  ReadAhead::Budget& get_read_ahead_budget() { return read_ahead_budget_; }
  UnpinCounter& get_unpin_counter() { return unpin_counter_; }
  OrphanQueue& get_orphans() { return orphans_; }
  PendingAccesses& get_pending_accesses() { return pending_accesses_; }
  ShardState& get_shard_state(uint32_t line) { return shard_states_.get_state(line); }
  SnapshotCache& get_snapshot_cache() { return snapshot_cache_; }
  TreeCounters& get_tree_counters() { return tree_counters_; }
  void set_has_budgets(bool has_budgets) { has_budgets_ = has_budgets; }
  Evictor& get_evictor() { return *evictor_; }
  WorkerPool& get_workers() { return membership_.get_workers(); }
  std::atomic<bool>& get_loan_lock() { return loan_lock_; }
  uint32_t generate_handle_number() { return ++handle_count_; }
  uint64_t get_reclaimed_inode_count() const { return reclaimed_inode_count_; }
  void add_reclaimed_inodes(uint64_t count) { reclaimed_inode_count_ += count; }

  auto run_with_worker(WorkerKind kind, const std::stop_token& stop_token, auto&& function) {
    return membership_.run_with_worker(kind, stop_token, function);
  }

  // Like run_with_worker(), for a `function` that commits nothing.
  template <typename Function>
  auto run_with_connection(const std::stop_token& stop_token, const Function& function) {
    return run_with_worker(WorkerKind::kReader, stop_token, [&](const WorkerLease& lease) {
      return function(lease.worker.connection);
    });
  }

  // Runs `body` as one transaction.
  template <typename Body>
  auto run(const Caller& caller, Access access, Body&& body)
      -> decltype(body(std::declval<Context&>())) {
    if (access == Access::kWrite && is_read_only()) return make_error(EROFS);
    if (!deferred_transactions_.is_empty()) [[unlikely]] {
      TRY(run_deferred_tasks(deferred_transactions_, caller.stop_token));
    }
    while (true) {
      const auto kind = access == Access::kRead ? WorkerKind::kReader : WorkerKind::kWriter;
      RetryAction retry_action;
      ShardTimes shard_times;
      const auto record_shard_times = [&](Context& context) {
        auto result = body(context);
        shard_times = context.shard_times;
        return result;
      };
      bool is_time_outdated = false;
      auto result = run_with_worker(kind, caller.stop_token, [&](const WorkerLease& lease) {
        auto result = run_on_worker(lease, caller, access, retry_action, record_shard_times);
        is_time_outdated = result && shard_times[0].time != 0 &&
                           get_clock().get_time(lease.worker.connection) - shard_times[0].time >
                               kMaxDirectoryTimeAge.count();
        return result;
      });
      if (is_time_outdated) [[unlikely]]
        renew_directory_times(caller, shard_times);
      if (get_retry_reason(result) != RetryReason::kNeedsRetryAction) return result;
      TRY(prepare(caller, retry_action, access));
    }
  }

  // Runs `body` as one transaction with Access::kReclaim. It must not call request_retry_action().
  template <typename Body>
  auto run_reclamation(const WorkerLease& writer, const Caller& caller, Body&& body) {
    RetryAction retry_action;
    return run_on_worker(writer, caller, Access::kReclaim, retry_action, body);
  }

  // For an idempotent `body` that must take effect although is_temporary() has ended its run(),
  // such as an unlock. It runs with Access::kCoordinate before any later run(), and may request no
  // retry action. It is dropped if one with the same `description` is pending.
  // If `body` returns true, it runs again in a further transaction.
  void defer_transaction(const std::string& description,
                         std::function<Result<bool>(Context&)> body);
  // Has the maintenance repeat `task` until it succeeds. It may fail only with a temporary error.
  void defer_cleanup(std::function<Result<void>(const std::stop_token&)> task) {
    deferred_cleanups_.add_task(std::move(task));
  }

  Result<void> finish_deferred_work(const std::stop_token& stop_token);

 private:
  using DeferredCalls = DeferredTasks<const std::stop_token&>;

  static constexpr std::chrono::nanoseconds kMaxDirectoryTimeAge = std::chrono::milliseconds(100);

  template <typename Body>
  auto run_on_worker(const WorkerLease& lease, const Caller& caller, Access access,
                     RetryAction& retry_action, Body& body)
      -> decltype(body(std::declval<Context&>())) {
    Worker& worker = lease.worker;
    if (worker.allocator && worker.allocator->keeps_surplus()) [[unlikely]] {
      TRY(complete_deferred_loan(lease));
    }
    std::optional<SlotIndex> slot_to_reclaim;
    UsageChanges usage_changes;
    CacheEvent cache_event;
    SpaceConsumer consumer;
    RetryLimiter::Permit retry_permit;
    std::array<SlotLock, 2> shard_locks;
    const auto run_attempt = [&]() -> decltype(body(std::declval<Context&>())) {
      shard_locks = {};
      if (worker.txn.get_conflict_count() >= RetryLimiter::kMinConflictCount && worker.allocator &&
          !retry_permit) [[unlikely]] {
        retry_permit = retry_limiter_.acquire_permit(get_environment(), caller.stop_token);
      }
      Context context{*this,
                      lease.host,
                      worker,
                      worker.txn,
                      get_layout(),
                      caller,
                      access == Access::kReclaim ? Priority::kEmergency : Priority::kNormal};
      // The next batch also refreshes three adjacent global words: the pool time, the
      // RetentionRequest and the cache tree word.
      if (worker.connection.is_remote())
        worker.txn.refresh(ClockWord::get_address(get_layout()), 3);
      auto result = body(context);
      // The commit's reply then shows whether a delay has outdated the attempt's time.
      if (result && context.time && access == Access::kWrite && worker.connection.is_remote())
        worker.txn.refresh(ClockWord::get_address(get_layout()));
      usage_changes = context.usage_changes;
      cache_event = context.cache_event;
      consumer = context.space_consumer.value_or(SpaceConsumer{});
      retry_action = context.retry_action;
      slot_to_reclaim = context.slot_to_reclaim;
      if (result) shard_locks = std::move(context.shard_locks);
      return result;
    };
    // On a full pool, evicting a few entries costs far less than scanning a whole bitmap.
    if (worker.allocator)
      worker.allocator->set_skips_full_scan(access != Access::kReclaim &&
                                            has_budgets_.load(std::memory_order_relaxed));
    auto result = worker.allocator ? worker.allocator->run(run_attempt)
                                   : run_transaction(worker.txn, run_attempt);
    const auto lacks_space = [&] { return !result && result.error().code == ENOSPC; };
    if (lacks_space() && worker.allocator && access != Access::kReclaim) [[unlikely]] {
      TRY(search_for_space_(*this, caller.stop_token, lease, consumer, [&] {
        result = worker.allocator->run(run_attempt);
        return !lacks_space();
      }));
    }
    if (result || (access == Access::kRead && result.error().code == ENOENT)) {
      tree_counters_.count_event(cache_event);
    }
    if (result)
      tree_counters_.apply_changes(usage_changes, [this] { return get_clock().get_time(); });
    if (result && slot_to_reclaim) orphans_.push(*slot_to_reclaim);
    return result;
  }

  static Result<void> run_deferred_tasks(DeferredCalls& tasks, const std::stop_token& stop_token);
  Result<void> complete_deferred_loan(const WorkerLease& writer);
  void renew_directory_times(const Caller& caller, const ShardTimes& shard_times);
  Result<void> prepare(const Caller& caller, const RetryAction& retry_action, Access& access);

  const FileSystemOptions options_;
  std::atomic<bool> is_read_only_ = options_.is_read_only;
  SpaceSearchFunction* const search_for_space_;
  Membership membership_;
  std::unique_ptr<ImageReader> image_;
  ImageInode base_root_;  // Every path starts here.
  RetryLimiter retry_limiter_;
  ContentCache content_cache_{options_.content_cache_size};
  ReadAhead::Budget read_ahead_budget_{options_.read_ahead_size / ReadAhead::kChunkSize};
  OrphanQueue orphans_;
  PendingAccesses pending_accesses_;
  ShardStates shard_states_;
  SnapshotCache snapshot_cache_;
  UnpinCounter unpin_counter_;
  TreeCounters tree_counters_;
  std::unique_ptr<Evictor> evictor_;
  std::atomic<bool> has_budgets_ = false;
  std::atomic<bool> loan_lock_ = false;
  std::atomic<uint32_t> handle_count_ = 0;
  std::atomic<uint64_t> reclaimed_inode_count_ = 0;
  DeferredCalls deferred_transactions_{get_environment()};
  DeferredCalls deferred_cleanups_{get_environment()};

  std::mutex mutex_;  // Guards `deferred_descriptions_`.
  std::set<std::string> deferred_descriptions_;
};

inline const ImageReader& Context::get_image() const { return volume.get_image(); }

inline Timestamp Context::get_time() {
  if (!time) time = volume.get_clock().get_time(worker.connection);
  return *time;
}

inline void Context::observe_change_time(Timestamp change_time) {
  if (change_time > get_time() && volume.get_clock().catch_up_with_change_time(change_time)) {
    time = change_time + 1;
  }
}

}  // namespace poolfs
