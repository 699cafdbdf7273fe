// The loop that runs the operations of a FileSystem, and the host-local state that they share.
#pragma once

#include <set>

#include "common/function_ref.h"
#include "fs/runtime/context.h"
#include "fs/runtime/membership.h"
#include "fs/state/backend_profile.h"
#include "fs/state/content_cache.h"
#include "fs/state/distributed_directories.h"
#include "fs/state/held_images.h"
#include "fs/state/held_locks.h"
#include "fs/state/orphan_queue.h"
#include "fs/state/pending_accesses.h"
#include "fs/state/read_ahead.h"
#include "fs/state/shard_states.h"
#include "fs/state/stopped_heartbeats.h"
#include "fs/state/traffic_recorder.h"
#include "fs/state/tree_counters.h"
#include "fs/state/unpin_counter.h"
#include "fs/state/worker_state.h"
#include "host/worker/retry_limiter.h"
#include "image/image_reader.h"
#include "poolfs/file_system.h"

namespace poolfs {

class Evictor;
class SnapshotCache;
class Volume;

// What a Volume needs from the layers above it. Each function may run transactions on that Volume.
class VolumeServices {
 public:
  virtual ~VolumeServices() = default;

  virtual Evictor& get_evictor() = 0;
  virtual SnapshotCache& get_snapshot_cache() = 0;
  // Frees space until `retry_operation` returns true.
  virtual Result<void> search_for_space(const std::stop_token& stop_token,
                                        const WorkerLease& writer, SpaceConsumer consumer,
                                        const std::function<bool()>& retry_operation) = 0;
  // One attempt of an action other than kBorrowWriter.
  virtual Result<void> attempt_retry_action(Context& context, const RetryAction& action) = 0;
  virtual Result<void> renew_directory_time(Context& context, const ShardTime& shard_time) = 0;
  virtual Result<void> overflow_directory(const Caller& caller, InodeNumber directory) = 0;
  virtual Result<void> complete_deferred_block_transfer(const WorkerLease& writer) = 0;
  virtual Result<void> complete_abandoned_block_transfer(Host& host) = 0;
  // See fs/data/image_file_cache.h.
  virtual Result<void> read_image_file(Context& context, const ImageRecord& image, uint64_t offset,
                                       std::span<std::byte> output) = 0;
};

class Volume {
 public:
  Volume(std::unique_ptr<PoolContext> pool_context, const FileSystemOptions& options,
         VolumeServices& services);
  Volume(const Volume&) = delete;
  Volume& operator=(const Volume&) = delete;

  Result<void> join_pool();

  Membership& get_membership() { return membership_; }
  const Layout& get_layout() const { return membership_.get_pool_context().layout; }
  const PoolContext& get_pool_context() const { return membership_.get_pool_context(); }
  Environment& get_environment() const { return membership_.get_pool_context().environment; }
  bool is_remote() const { return membership_.get_pool_context().pool->is_remote(); }
  const BackendProfile& get_profile() const { return get_backend_profile(is_remote()); }
  // The threads that one call may use for its commits. A host without maintenance threads starts
  // none.
  size_t get_parallel_commit_count() const {
    return options_.has_maintenance_thread ? get_layout().get_geometry().workers_per_host : 1;
  }
  bool is_read_only() const { return is_read_only_; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  bool updates_access_time() const { return options_.updates_access_time && !is_read_only(); }
  const ImageReader& get_image() const { return *image_; }
  Result<void> set_image_checksum_extents(std::vector<Extent> extents) {
    return image_->set_checksum_extents(std::move(extents));
  }
  Result<ImageInode> read_base_inode(ReconnectingConnection& connection, InodeNumber number) const {
    return number == kRootInode ? base_root_ : image_->read_inode(connection, number);
  }
  Result<void> read_image_file(Context& context, const ImageRecord& image, uint64_t offset,
                               std::span<std::byte> output) {
    return services_.read_image_file(context, image, offset, output);
  }
  PoolClock& get_clock() { return membership_.get_clock(); }
  HazardTable& get_hazards() { return membership_.get_hazards(); }
  ContentCache& get_content_cache() { return content_cache_; }
  ReadAhead::Budget& get_read_ahead_budget() { return read_ahead_budget_; }
  UnpinCounter& get_unpin_counter() { return unpin_counter_; }
  HeldImages& get_held_images() { return held_images_; }
  HeldLocks& get_held_locks() { return held_locks_; }
  OrphanQueue& get_orphans() { return orphans_; }
  PendingAccesses& get_pending_accesses() { return pending_accesses_; }
  ShardState& get_shard_state(uint32_t line) { return shard_states_.get_state(line); }
  DistributedDirectories& get_distributed_directories() { return distributed_directories_; }
  SnapshotCache& get_snapshot_cache() { return services_.get_snapshot_cache(); }
  StoppedHeartbeats& get_stopped_heartbeats() { return stopped_heartbeats_; }
  TreeCounters& get_tree_counters() { return tree_counters_; }
  TrafficRecorder& get_traffic_recorder() { return traffic_recorder_; }
  bool has_budgets() const { return has_budgets_; }
  void set_has_budgets(bool has_budgets) { has_budgets_ = has_budgets; }
  Evictor& get_evictor() { return services_.get_evictor(); }
  WorkerPool& get_workers() { return membership_.get_workers(); }
  std::atomic<bool>& get_block_transfer_lock() { return block_transfer_lock_; }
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

  // Runs `body`, which takes a Context and returns a Result, as one transaction.
  auto run(const Caller& caller, Access access, auto&& body) {
    return forward_value(body, [&](Body erased) { return run_operation(caller, access, erased); });
  }

  // Runs `body` as one transaction with Access::kReclaim. It must not call request_retry_action().
  auto run_reclamation(const WorkerLease& writer, const Caller& caller, auto&& body) {
    return forward_value(body, [&](Body erased) {
      AttemptOutputs outputs;
      return run_on_worker(writer, caller, Access::kReclaim, erased, outputs);
    });
  }

  // For an idempotent `body` that must take effect although is_temporary() has ended its run(),
  // such as an unlock. It runs with Access::kCoordinate before any later run(), and may request no
  // retry action. It is dropped if one with the same `description` is pending.
  // If `body` returns true, it runs again in a further transaction.
  void defer_transaction(const std::string& description,
                         std::function<Result<bool>(Context&)> body);
  // Like defer_transaction(), for a `body` that has failed with a corruption error. The maintenance
  // repeats it until the damage is repaired, so it must commute with every later call.
  void defer_until_repaired(std::function<Result<bool>(Context&)> body);
  // Has the maintenance repeat `task` until it succeeds. It may fail only with a temporary error.
  void defer_cleanup(std::function<Result<void>(const std::stop_token&)> task) {
    deferred_cleanups_.add_task(std::move(task));
  }

  Result<void> finish_deferred_work(const std::stop_token& stop_token);

 private:
  using DeferredCalls = DeferredTasks<const std::stop_token&>;

  using Body = FunctionRef<Result<void>(Context&)>;
  // Of the last attempt on a worker.
  struct AttemptOutputs {
    RetryAction retry_action;
    ShardTimes shard_times;
    InodeNumber growing_directory = kNoInode;
    std::optional<StallDetector::Stall> stall;  // Set beforehand to permit kPartitionStalled.
    uint16_t tree = 0;                          // The cache tree that it has accessed.
    uint64_t byte_count = 0;                    // That it has written, or the size of its hit.
  };

  // Passes `body` to `run_body` as a Body, and returns the value of its last attempt.
  template <typename Function>
  static auto forward_value(Function& body, const auto& run_body)
      -> std::invoke_result_t<Function&, Context&> {
    using Value = typename std::invoke_result_t<Function&, Context&>::value_type;
    if constexpr (std::is_void_v<Value>) {
      return run_body(body);
    } else {
      std::optional<Value> value;
      const auto store_value = [&](Context& context) -> Result<void> {
        value.reset();
        auto result = body(context);
        if (!result) return tl::make_unexpected(std::move(result.error()));
        value.emplace(std::move(*result));
        return {};
      };
      TRY(run_body(store_value));
      return std::move(*value);  // NOLINT(bugprone-unchecked-optional-access)
    }
  }

  Result<void> run_operation(const Caller& caller, Access access, Body body);
  Result<void> run_on_worker(const WorkerLease& lease, const Caller& caller, Access access,
                             Body body, AttemptOutputs& outputs);
  Result<void> run_retry_action(const Caller& caller, const RetryAction& action, Access& access);
  void renew_directory_times(const Caller& caller, const ShardTimes& shard_times);
  void repeat_damaged_transactions(const std::stop_token& stop_token);
  static Result<void> run_deferred_tasks(DeferredCalls& tasks, const std::stop_token& stop_token);

  const FileSystemOptions options_;
  std::atomic<bool> is_read_only_ = options_.is_read_only;
  VolumeServices& services_;
  Membership membership_;
  std::unique_ptr<ImageReader> image_;
  ImageInode base_root_;  // Every path starts here.
  RetryLimiter retry_limiter_;
  ContentCache content_cache_{options_.content_cache_size};
  ReadAhead::Budget read_ahead_budget_{options_.read_ahead_size / ReadAhead::kChunkSize};
  HeldImages held_images_;
  HeldLocks held_locks_;
  OrphanQueue orphans_;
  PendingAccesses pending_accesses_;
  ShardStates shard_states_;
  DistributedDirectories distributed_directories_;
  UnpinCounter unpin_counter_;
  TreeCounters tree_counters_;
  StoppedHeartbeats stopped_heartbeats_;
  TrafficRecorder traffic_recorder_;
  std::atomic<bool> has_budgets_ = false;
  std::atomic<bool> block_transfer_lock_ = false;
  std::atomic<uint32_t> handle_count_ = 0;
  std::atomic<uint64_t> reclaimed_inode_count_ = 0;
  DeferredCalls deferred_transactions_{get_environment()};
  DeferredCalls deferred_cleanups_{get_environment()};

  std::mutex mutex_;  // Guards the next two.
  std::set<std::string> deferred_descriptions_;
  std::vector<std::function<Result<bool>(Context&)>> damaged_transactions_;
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
