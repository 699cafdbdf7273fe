// Keeps each cache tree within its limit: its budget, or the pressure limit if that is lower. See
// journal/cache/automatic-eviction.md.
//
// Invariants:
// 1. A tree's usage is that of its CacheUsageRecord, plus the unreported usage and the eviction
//    reservations of all hosts. A host that dies loses its part, so the host that expires or
//    recovers it requests a *recount*, which replaces the record's usage by that of a walk.
// 2. An *eviction reservation* is usage that a host takes out of the record just before it evicts
//    that much. So no two hosts evict for the same excess, and no reservation starts from within a
//    protected share. All reservations together are a small part of the tree, and last for one
//    sample.
// 3. A host that has changed files runs a *round*: it reports its usage, reserves a part of the
//    excess, and evicts it. The unreserved excess that it has written is its *backlog*. So the work
//    is divided as the writes are, and an idle host sends nothing.
// 4. Without a backlog, the interval of the rounds grows with the number of hosts, so the pool sees
//    a constant rate. A host with a large backlog delays its own writes.
// 5. A host holds nothing that another could wait for. A paused one only delays its own
//    reservation.
// 6. A count beside changes leaves an error in the record. So the host that has stored one recounts
//    once the tree is idle, until a recount changes nothing.
#pragma once

#include <map>
#include <mutex>

#include "fs/eviction/evict_entries.h"
#include "fs/eviction/tree_sampler.h"
#include "fs/eviction/tree_usage.h"
#include "fs/eviction/tree_walker.h"
#include "fs/eviction/write_throttle.h"
#include "fs/state/tree_counters.h"
#include "fs/usage/transient_space.h"
#include "fs/usage/tree_records.h"
#include "host/worker/worker_pool.h"

namespace poolfs {

inline constexpr uint32_t kMinEvictionsPerSample = 64;

// The trees that an operation may evict from before it reports ENOSPC.
enum class EvictionScope {
  kUnprotectedTrees,  // The largest, if it exceeds compute_protected_usage().
  kOwnTree,           // That of the operation, and then any that is more than twice as large.
};

// What an operation has found exhausted.
struct SpaceShortage {
  bool lacks_blocks = false;
  PartitionSet partitions;
};

// Thread-safe.
class Evictor {
 public:
  explicit Evictor(Volume& volume);

  // Runs rounds until one evicts nothing. If `is_scheduled`, it runs only those that are due, and
  // may start threads. Does nothing while another thread is in it.
  Result<void> run_rounds(const std::stop_token& stop_token, bool is_scheduled);
  // Delays new data while this host has a large backlog. The caller holds no worker.
  void wait_while_throttled(const std::stop_token& stop_token);
  // Tells the other hosts of a large change in this host's transient space.
  Result<void> publish_transient_space(const std::stop_token& stop_token);
  // Reports all usage, and reserves nothing.
  Result<void> report_final_usage();
  // Walks the whole tree, and stores its usage.
  Result<void> recount_tree(const std::stop_token& stop_token, uint16_t index);
  // For an operation that has found `writer` out of space: evicts up to `file_count`
  // entries into its reservation. Returns false if there are none.
  Result<bool> evict_for_operation(const std::stop_token& stop_token, const WorkerLease& writer,
                                   SpaceConsumer consumer, EvictionScope scope,
                                   SpaceShortage shortage, size_t file_count);
  Result<std::vector<CacheTree>> load_trees(const std::stop_token& stop_token);

 private:
  struct Recount {
    uint16_t index = 0;
    TreeWalker walker;
    TreeUsage initial_usage;  // Of the record.
    CacheCounts initial_counts{};
    TreeUsage initial_own_evictions;
    ChangeTimes change_times{};
    TreeUsage counted_usage{};
  };
  // The state before a complete sample, which may miss later changes.
  struct SampleStart {
    TreeUsage unreported_usage;
    TreeUsage reported_usage;
  };
  struct Report {
    TreeUsage reservation;
    TreeUsage excess{};                       // Including `reservation`.
    TreeUsage backlog{};                      // Including `reservation`.
    std::optional<TreeUsage> stored_usage{};  // Empty if the report has failed.
    Timestamp recount_time = 0;
    bool awaits_recount = false;
  };
  // Invariant 6, for one tree. The record has had `usage` and `eviction_count` since `start_time`.
  struct Verification {
    TreeUsage usage{-1, -1};
    uint64_t eviction_count = 0;
    std::chrono::nanoseconds start_time{};
    bool has_recounted = false;
  };
  // What a reservation has left of the candidates that are no newer than `cutoff`.
  struct KeptCandidates {
    InodeNumber root{};
    EvictionCutoff cutoff;
    std::vector<EvictionCandidate> candidates;
  };
  enum class RecountStart {
    kWhenDue,  // For a request in the tree's record, which one host takes.
    kAtOnce,   // The same, however recent the previous recount is.
    kVerification,
  };
  // Of a tree whose excess this host could not evict.
  struct SamplePause {
    std::chrono::nanoseconds walk_end_time{};  // Bounds the cost of walks that find few entries.
    // Doubles with each sample that evicts nothing, until the tree changes.
    std::chrono::nanoseconds idle_interval{};
    std::chrono::nanoseconds idle_end_time{};
    Timestamp recount_time = 0;
    std::optional<uint64_t> eviction_count;  // At the latest sample that evicted nothing.
  };
  // One call of evict_for_operation().
  struct OperationStep {
    const std::stop_token& stop_token;
    const WorkerLease& writer;
    int64_t TreeUsage::*scarce_count;
    size_t file_count;
    SpaceShortage shortage;

    // False if evicting `candidate` frees nothing that the operation lacks.
    bool is_useful(const EvictionCandidate& candidate) const;
  };

  // Returns what is left of `reservation` to the unreported usage.
  void release_reservation(const CacheTree& tree, const TreeUsage& reservation);
  // Evicts nothing from a tree that is within `protected_size`. Each returns true if it has
  // evicted.
  Result<bool> evict_from_tree(const OperationStep& step, const CacheTree& tree,
                               std::optional<int64_t> protected_size);
  Result<bool> evict_any_entry(const OperationStep& step, const CacheTree& tree);
  // Reserves and returns the prefix of `candidates` that covers the excess over `protected_size`.
  Result<std::span<const EvictionCandidate>> reserve_candidates(
      const OperationStep& step, const CacheTree& tree,
      std::span<const EvictionCandidate> candidates, int64_t protected_size);
  Result<EvictionResult> evict_candidates(const OperationStep& step, const CacheTree& tree,
                                          std::span<const EvictionCandidate> candidates,
                                          const TreeUsage& reserved_usage);
  void distribute_recount_request(std::span<const CacheTree> trees);

  bool is_round_due();
  void schedule_next_round(bool has_budgets);
  // Returns true if a further round may evict.
  Result<bool> run_round(const std::stop_token& stop_token, bool is_scheduled);
  void start_requested_verifications();
  // Returns true if the caller must start a recount of `tree`.
  bool advance_verification(const CacheTree& tree, bool may_start_recount);
  // Returns the time before which a scheduled round takes no sample of `tree`.
  std::chrono::nanoseconds update_sample_pause(const CacheTree& tree);
  TreeUsage get_known_usage(const CacheTree& tree);
  Result<TreeUsage> update_pressure_limit(const std::stop_token& stop_token,
                                          std::span<const CacheTree> trees,
                                          std::chrono::nanoseconds max_age);
  Result<Report> report_usage(const std::stop_token& stop_token, const CacheTree& tree,
                              const TreeUsage& limit);
  // Evicts from one sample, and returns what it has evicted of `report.reservation`.
  Result<TreeUsage> evict_reservation(const std::stop_token& stop_token, const CacheTree& tree,
                                      const TreeUsage& limit, const Report& report,
                                      size_t thread_count);
  // Returns false if no recount is requested any more, or if it is not due.
  Result<bool> take_recount_request(const std::stop_token& stop_token, uint16_t index,
                                    RecountStart start);
  Result<Recount> start_recount(const std::stop_token& stop_token, uint16_t index);
  Result<void> continue_recounts(const std::stop_token& stop_token);
  // Returns true once it has stored the result.
  Result<bool> advance_recount(const std::stop_token& stop_token, Recount& recount);
  // `counted_usage` is that of `recount`, or if that is null, of the sample after `start`.
  Result<void> store_counted_usage(const std::stop_token& stop_token, uint16_t index,
                                   const TreeUsage& counted_usage, const Recount* recount,
                                   const SampleStart& start);

  Volume& volume_;
  WriteThrottle throttle_;

  TreeSampler sampler_{volume_};
  TransientPublisher transient_publisher_;

  std::mutex mutex_;  // Guards the next two members, and is never held during a batch.
  TreeIndexCache index_cache_;
  std::vector<uint16_t> unverified_trees_;  // Counted by recount_tree() since the latest round.

  std::atomic<bool> is_running_ = false;  // Guards the remaining members.
  std::chrono::nanoseconds next_round_time_{};
  std::optional<std::chrono::nanoseconds> retry_time_;  // Set while a tree may exceed its limit.
  int64_t host_count_ = 1;
  uint64_t failed_host_count_ = 0;
  // For each tree with a budget, the unreported usage that starts a round before its time.
  std::vector<std::pair<uint16_t, TreeUsage>> max_unreported_usages_;
  std::map<uint16_t, CacheCounts> reported_counts_;
  std::map<uint16_t, TreeUsage> backlogs_;
  std::map<uint16_t, KeptCandidates> kept_candidates_;
  std::map<uint16_t, SamplePause> sample_pauses_;
  std::map<uint16_t, RecountStart> queued_recounts_;
  std::optional<Recount> recount_;
  std::map<uint16_t, Verification> verifications_;
};

}  // namespace poolfs
