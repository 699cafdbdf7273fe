// A connection to the pool that reconnects, as R11 requires:
// 1. A batch with plain writes is sent once. If its connection breaks, nothing else happens until
//    the server confirms that the batch can no longer run.
// 2. After every reconnect, a host loads its record before it writes.
// 3. Once the pool is not the one that was attached (PoolIdentity), every batch fails with EIO.
// 4. If a timeout, an abort or a fence ends the wait of 1 or the wait for a commit's outcome, that
//    write is abandoned. No connection of the process, in any incarnation, starts another batch
//    before the write is resolved: it can no longer run, and its transaction has left no write
//    intent. Otherwise the network or a helper could commit it after a later call.
// 5. On a partitioned pool, 1 and 2 apply to each partition separately, with its copy of the host
//    record. A batch waits only for the partitions that it accesses.
// 6. While reads are verified, the primary that serves a read has just verified and repaired its
//    pages, and every dependent operation counts as skipped.
//
// ETIMEDOUT means that the timeout or an abort has ended a wait for the server.
#pragma once

#include <random>

#include "common/os/environment.h"
#include "common/thread/deferred_tasks.h"
#include "format/growth.h"
#include "format/words.h"
#include "pool/mapped/pool_memory.h"
#include "session/pool_identity.h"
#include "session/read_cache/metadata_cache.h"
#include "session/retry_reason.h"
#include "session/stall_detector.h"

namespace poolfs {

class ReconnectingConnection;

// What all connections of one incarnation share.
struct PoolContext {
  PoolContext(std::shared_ptr<Pool> attached_pool, const Layout& pool_layout,
              Environment& host_environment, bool has_superblock = false);
  // Starts an incarnation. It shares the metadata cache of `origin`, so repeated fences do not add
  // a cache each.
  PoolContext(const PoolContext& origin, HostIndex host_index, uint64_t host_incarnation);

  // Returns false, and ends this incarnation, if the host record `word` is no longer its own.
  bool confirm_membership(const Word& word);

  // Both may lack the blocks of a growth since the latest load_partition_usage().
  HeapExtent get_heap_extent(Heap heap, PartitionIndex partition) const {
    return {layout.get_partition_capacity(heap),
            heap == Heap::kData ? (*added_block_counts)[to_integer(partition)].load() : 0};
  }
  uint64_t get_capacity(Heap heap) const {
    uint64_t capacity = 0;
    for (const PartitionIndex partition : layout.get_partitions())
      capacity += get_heap_extent(heap, partition).get_capacity();
    return capacity;
  }

  const std::shared_ptr<Pool> pool;
  const Layout layout;
  Environment& environment;
  const std::optional<HostIndex> host;  // None for a tool that does not join the pool.
  const uint64_t incarnation = 0;
  const std::shared_ptr<MetadataCache> metadata_cache;  // Null for a mapped pool.
  SlotHints slot_hints;
  StallDetector stall_detector{environment};
  const std::shared_ptr<PoolIdentity> identity;
  // The tasks that resolve abandoned writes. All incarnations share them.
  const std::shared_ptr<DeferredTasks<ReconnectingConnection&>> abandoned_writes;
  // By partition. They only rise, and all incarnations share them.
  using BlockCounts = std::array<std::atomic<uint64_t>, kMaxPartitionCount>;
  const std::shared_ptr<BlockCounts> added_block_counts = std::make_shared<BlockCounts>();
  // For a tool that removes what it finds damaged. All reads are verified, and a page that the
  // primary cannot repair gives EAGAIN instead of a corruption error. Set before any connection.
  bool requires_verified_reads = false;
  // About the units that the reservations of this incarnation's workers could return.
  PerHeap<std::atomic<int64_t>> reserved_unit_counts;
  std::atomic<bool> is_fenced = false;
  // Set by an operation that has found the host record expired and renews the lease itself. The
  // heartbeat would then see a live record, and miss that reclaimers may have ignored the hazard
  // slots.
  std::atomic<bool> has_seen_expiry = false;
  // Acts as an AbortScope around every call. All incarnations share it.
  std::stop_source abort_source;
};

// Reads the superblock, and attaches without joining. An unreachable server is waited for.
Result<std::unique_ptr<PoolContext>> attach_pool(std::shared_ptr<Pool> pool,
                                                 Environment& environment);

// Used by one thread at a time.
class ReconnectingConnection final : public PoolReader {
  // kFailed: the primary has refused a page, of which no running replica has an intact copy.
  enum class PageRepair : uint8_t { kInactive, kActive, kFailed };

 public:
  // Its destructor undoes any begin_page_repair() since its constructor.
  class PageRepairScope {
   public:
    explicit PageRepairScope(ReconnectingConnection& connection)
        : state_(connection.page_repair_), initial_state_(state_) {}
    PageRepairScope(const PageRepairScope&) = delete;
    PageRepairScope& operator=(const PageRepairScope&) = delete;
    ~PageRepairScope() { state_ = initial_state_; }

   private:
    PageRepair& state_;
    const PageRepair initial_state_;
  };

  explicit ReconnectingConnection(PoolContext& pool_context);

  PoolContext& get_pool_context() const { return pool_context_; }
  const Layout& get_layout() const { return pool_context_.layout; }
  bool is_remote() const { return pool_context_.metadata_cache != nullptr; }
  uint64_t generate_random();
  // Null unless the pool is mapped.
  const PoolMemory* get_memory() const { return memory_; }

  // Sends no batch. Permanently false once the pool has been replaced or has lost a change.
  bool has_original_pool() const { return identity_.is_valid(memory_); }
  // False if the next batch for `partitions` must reconnect or resolve a write first, or would
  // fail.
  bool is_ready(PartitionSet partitions = PartitionSet::make({})) const {
    return (partitions - connected_partitions_).empty() && !pool_context_.is_fenced &&
           abandoned_writes_.is_empty() && has_original_pool();
  }
  // Reconnects and resolves the abandoned writes, as every batch does before it is sent.
  Result<void> ensure_ready(PartitionIndex partition) {
    return ensure_ready(PartitionSet::make(partition));
  }
  // See PoolConnection::add_dependency().
  void add_dependency(PartitionSet partitions) { pool_connection_->add_dependency(partitions); }
  // See PoolConnection::record_progress().
  void record_progress() { pool_connection_->record_progress(); }
  // Exempts the batches of `function` from invariant 4.
  Result<void> run_without_recovery(const auto& function) {
    const bool was_recovering = std::exchange(is_recovering_, true);
    Result<void> result = function();
    is_recovering_ = was_recovering;
    return result;
  }
  // After a corruption error, within a PageRepairScope. Returns true if reads are verified from now
  // on, so that the caller must repeat them. Only then does the error show that data is lost.
  bool begin_page_repair();
  // True if the caller must not use bytes that it has read earlier.
  bool is_repairing_pages() const { return page_repair_ == PageRepair::kActive; }
  // Calls `function`, which only reads, and repeats it once after a corruption error.
  auto run_with_page_repair(const auto& function) {
    const PageRepairScope scope(*this);
    auto result = function();
    if (is_corruption(result) && begin_page_repair()) result = function();
    return result;
  }
  // Reads the superblock, and fails with EIO if it belongs to another pool.
  Result<void> verify_pool_identity();

  // Until it is replaced, `*stop_token` interrupts every wait that has no write in flight. It may
  // be null. Returns the previous token.
  const std::stop_token* exchange_stop_token(const std::stop_token* stop_token) {
    return std::exchange(stop_token_, stop_token);
  }
  // True if a stop was requested on `*stop_token_`, `abort_token_` or this thread's AbortScope.
  bool is_stop_requested() const;

  // For a batch without kWrite and kStore. May fail with kConnectionBroken.
  Result<size_t> execute(std::span<PoolOperation> batch);
  // Fails with kConnectionBroken only once no operation of `batch` can still run. After ETIMEDOUT
  // or EIO, any prefix may run until the batch is resolved.
  Result<size_t> execute_writes(std::span<PoolOperation> batch);
  // For any number of reads and loads. Waits through broken connections.
  Result<void> execute_reads(std::span<PoolOperation> batch);
  // For writes to this host's private area, which nobody else frees or reuses. Issues them anew
  // after a broken connection.
  Result<void> execute_private_writes(std::span<PoolOperation> batch);
  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override;
  // `resolve` runs before the next batch of any connection of the process (invariant 4).
  void abandon_write(DeferredTasks<ReconnectingConnection&>::Task resolve) {
    abandoned_writes_.add_task(std::move(resolve));
  }
  // Calls Pool::revoke_with_retries(), whose wait ends like that of a batch.
  Result<void> revoke_with_retries(uint64_t incarnation);

  // A partition whose global words this connection has refreshed last.
  PartitionIndex get_refreshed_partition() const { return refreshed_partition_; }
  void set_refreshed_partition(PartitionIndex partition) { refreshed_partition_ = partition; }

  void add_count(Counter counter, uint64_t count = 1) {
    auto& total = counters_[static_cast<size_t>(counter)];
    total.store(total.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
  }
  // Thread-safe.
  uint64_t get_count(Counter counter) const {
    return counters_[static_cast<size_t>(counter)].load(std::memory_order_relaxed);
  }

 private:
  Result<void> ensure_ready(PartitionSet partitions);
  // In these, `*stop_token` ends a wait with EINTR, and an abort with ETIMEDOUT. It may be null.
  auto run_wait(const std::stop_token* stop_token, const auto& wait);
  Result<void> ensure_connected(const std::stop_token* stop_token, PartitionSet partitions);
  Result<void> reconnect(PoolConnection& pool_connection, const std::stop_token* stop_token,
                         PartitionSet partitions);
  Result<void> confirm_membership(const std::stop_token* stop_token, PartitionSet partitions);
  Result<size_t> send_batch(std::span<PoolOperation> batch, const std::stop_token* stop_token,
                            PartitionSet partitions);
  // Like send_batch(), and keeps invariant 6.
  Result<size_t> send_verified_batch(std::span<PoolOperation> batch,
                                     const std::stop_token* stop_token, PartitionSet partitions);
  Result<size_t> convert_refusal(Result<size_t> result) const;
  StallDetector::Watch watch_batch(PartitionSet partitions) const {
    return get_layout().is_partitioned() ? pool_context_.stall_detector.watch_batch(partitions)
                                         : nullptr;
  }
  Result<void> resolve_abandoned_writes();
  void abandon_connection(PartitionSet partitions);

  PoolContext& pool_context_;
  PoolIdentity& identity_;
  DeferredTasks<ReconnectingConnection&>& abandoned_writes_;
  std::unique_ptr<PoolConnection> pool_connection_;
  const PoolMemory* memory_;
  PartitionSet connected_partitions_;
  bool is_recovering_ = false;
  PageRepair page_repair_ = PageRepair::kInactive;
  PartitionIndex refreshed_partition_{};
  std::stop_token abort_token_;
  std::stop_source wait_source_{std::nostopstate};  // Used by run_wait().
  const std::stop_token* stop_token_ = nullptr;
  std::optional<std::minstd_rand> random_engine_;
  std::array<std::atomic<uint64_t>, kCounterCount> counters_{};
};

}  // namespace poolfs
