// Optimistic transactions over words, so that an operation reads like sequential code.
//
// Invariants:
// 1. Every word that the body uses joins the read set. No result, not even an error, leaves
//    run_transaction unless all of them held their values at one instant (R3). The exceptions are
//    EINTR, kReservationEmpty and kPartitionStalled, which say nothing about the pool.
// 2. Before that validation the body may see a mixture of states, and on a remote host stale cached
//    words. It must bounds-check what it loads, and must terminate.
// 3. Only the write set is known to be unchanged at the commit CAS. The other words are compared
//    earlier, and the host can pause in between while another host changes them. So whatever must
//    still hold at the commit needs a word in the write set that every conflicting change writes
//    too (R2).
// 4. Staged bytes go to memory that the worker owns, and only the commit makes them reachable.
// 5. A batch for several partitions has no order. Its comparisons show that the words which were
//    loaded before it held their values when it began (R1), but they validate nothing that the same
//    batch loads. That takes a further batch.
// 6. The exception is a word with the transaction ID of a validated word. That transaction was
//    decided before the validation, so the word has had its value from then until its load.
#pragma once

#include <algorithm>
#include <memory_resource>

#include "txn/data_writes.h"
#include "txn/priority_request.h"
#include "txn/protocol.h"
#include "txn/read_cache/validated_read_batch.h"

namespace poolfs {

// Decides when an operation requests priority, and for how long.
struct ConflictHistory {
  uint32_t conflict_count = 0;
  std::chrono::nanoseconds first_conflict_time{};
};

class Transaction {
 public:
  // Without a `worker`, the transaction is read-only: its write set must stay empty.
  Transaction(ReconnectingConnection& connection, std::optional<WorkerIndex> worker);

  ReconnectingConnection& get_connection() const { return connection_; }
  const Layout& get_layout() const { return connection_.get_layout(); }
  const std::optional<WorkerIndex>& get_worker() const { return worker_; }
  // Requires a worker.
  WorkerIndex get_worker_area(PartitionIndex partition) const {
    return get_layout().get_worker_area(worker_.value_or(kNoWorker), partition);
  }
  // The transaction ID that this attempt commits with.
  TransactionId get_transaction_id() const {
    return make_transaction_id(worker_.value_or(kNoWorker), sequence_);
  }
  // Continues after the latest transaction of the worker's previous owner.
  void set_sequence(uint64_t sequence) { sequence_ = sequence; }
  // The attempts of the current run_transaction that have failed.
  uint32_t get_conflict_count() const { return conflict_count_; }

  // Memory that lives until the next attempt begins.
  std::pmr::memory_resource* get_arena() { return &arena_; }
  std::span<std::byte> allocate_bytes(size_t size) {
    return {static_cast<std::byte*>(arena_.allocate(std::max<size_t>(size, 1), alignof(Word))),
            size};
  }

  // Concatenates `parts` in the arena, and pads them with zeros to a size that a record can have.
  std::span<std::byte> build_record(std::initializer_list<std::span<const std::byte>> parts);
  // Like build_record(), and sets the checksum that a record of the overlay table has.
  std::span<std::byte> build_table_record(std::initializer_list<std::span<const std::byte>> parts);

  // Returns the value of a word, or the value that this attempt has stored to it.
  Result<uint64_t> load(PoolOffset address) {
    const Access* access = find_or_load_access(address);
    return (access != nullptr ? access : TRY(fetch_access(address)))->value;
  }
  // Returns the word as it was before this attempt.
  Result<Word> load_original(PoolOffset address) {
    const Access* access = find_or_load_access(address);
    return (access != nullptr ? access : TRY(fetch_access(address)))->original;
  }
  // Adds a word to the write set, with the new `value`.
  Result<void> store(PoolOffset address, uint64_t value) {
    Access* access = find_or_load_access(address);
    if (access == nullptr) access = TRY(fetch_access(address));
    access->value = value;
    access->is_in_write_set = true;
    return {};
  }
  // Like store() without the load, for a word that only this worker changes and that holds
  // `original`.
  void store_private(PoolOffset address, const Word& original, uint64_t value);
  // Adds a word to the write set with its value unchanged. The commit then fails if the word has
  // changed. It also gives the word a new transaction ID, which fails every other transaction that
  // has read it.
  Result<void> add_to_write_set(PoolOffset address) { return store(address, TRY(load(address))); }
  // Adds a clean word that the caller has loaded to the read set. Fails with kConflict if the read
  // set has another word for `address`.
  Result<void> add_to_read_set(PoolOffset address, const Word& word);
  // Like add_to_read_set(), for a slot that a scan has matched. Invariant 6 applies to it, but not
  // to a bucket version, which does not show when a key was removed.
  Result<void> add_slot_to_read_set(PoolOffset address, const Word& word);
  // Like add_to_read_set(), for the bucket version that was loaded before a scan that found no
  // match. The read set must not have grown during the scan. The key was then absent at some
  // instant of the scan (R4), so this word alone makes no further validation necessary.
  Result<void> add_bucket_version_to_read_set(PoolOffset address, const Word& word);
  size_t get_read_set_size() const { return accesses_.size(); }
  size_t get_write_set_size() const {
    return std::ranges::count_if(accesses_, &Access::is_in_write_set);
  }
  bool is_in_read_set(PoolOffset address) { return find_access(address) != nullptr; }
  bool is_in_write_set(PoolOffset address) {
    const Access* access = find_access(address);
    return access != nullptr && access->is_in_write_set;
  }
  // Caches a clean word that the caller has loaded, so that a remote host's later load() needs no
  // round trip.
  void cache_word(PoolOffset address, const Word& word) {
    if (metadata_cache_ != nullptr) metadata_cache_->words.insert(address, word);
  }

  // Assumptions let a remote host commit without first loading a word. Its next batch
  // checks the assumptions in the order of the calls, and the attempt has a conflict if one is
  // wrong.
  //
  // Later attempts load the words, so that wrong assumptions cannot starve an operation.
  bool can_assume() const { return metadata_cache_ != nullptr && conflict_count_ <= 1; }
  // Assumes that the word is clean and has `value`, and adds it to the read set. A CAS must know
  // the whole word, so the batch first replaces its transaction ID by one that this host has
  // chosen. Like a rollback, that changes no value, and only makes other readers of the word retry.
  void assume_value(PoolOffset address, uint64_t value);
  // Assumes that each word of `words` is clean, and that its value differs from `value` in a bit of
  // `mask`.
  void assume_no_match(Region words, uint64_t value, uint64_t mask);

  // Declares that words will be loaded. A remote host fetches those that it has not cached with
  // its next batch.
  void prefetch(PoolOffset address, uint32_t word_count = 1);
  // Like prefetch(), but also fetches words that are cached. For words that other hosts change
  // often.
  void refresh(PoolOffset address, uint32_t word_count = 1);
  // Like refresh(), for global words of every partition that the next batch accesses anyway.
  // `address` is in partition 0.
  void refresh_global_words(PoolOffset address, uint32_t word_count = 1);
  // Starts the cache misses for any bytes of a mapped pool. Does nothing on a remote host.
  void prefetch_memory(Region region) const {
    if (memory_ != nullptr) memory_->prefetch(region);
  }
  void prefetch_record(RecordReference reference) {
    if (const auto offset = reference.locate(get_layout())) {
      prefetch_memory({*offset, reference.get_size()});
    }
  }
  // Loads a word without adding it to the read set, so its changes cause no conflict. If the
  // attempt validates, the word had the returned value at an instant at which the read set so far
  // was current. Call refresh() first to save a round trip.
  Result<uint64_t> load_unvalidated(PoolOffset address);

  // Follows loads that have bypassed the transaction. The read set is then validated again, so that
  // it is known to have been current during those loads.
  void require_validation() { is_validated_ = false; }

  // If the previous attempt's commit failed in its comparisons, returns the word that it found at
  // `address`. Returns nothing on a mapped host, and after any further batch.
  std::optional<Word> find_compared_word(PoolOffset address) const;

  // Loads words that do not join the read set. They are in the result once validate() has returned,
  // and each value is one that its word held while the read set so far was current.
  // With a `guard`, which is a word of the read set in the same partition, only that was current.
  Result<std::span<const Word>> sample(PoolOffset address, uint32_t word_count,
                                       std::optional<PoolOffset> guard = std::nullopt);
  // Runs loads whose words do not join the read set. The caller resolves those that are not clean.
  Result<void> execute_loads(std::span<const PoolOperation> loads);
  Result<Word> resolve(PoolOffset address, const Word& word);
  // Runs reads of immutable bytes that are reachable from `guard`, a word of the read set, and
  // fails with kConflict unless `guard` is unchanged afterwards.
  Result<void> execute_guarded_reads(PoolOffset guard, std::span<const PoolOperation> reads);
  // For an attempt that stores nothing, and will load no further word. Validates the read set,
  // which makes this instant the linearization point. Later copies of bytes are validated against
  // `guards` alone, so every transaction that frees those bytes must write one of `guards`.
  Result<void> restrict_validation(std::span<const PoolOffset> guards);
  // Returns the bytes if this attempt has staged them, or the host has a copy that is valid for
  // `guard_word`. Otherwise the result is empty.
  std::span<const std::byte> find_known_bytes(PoolOffset guard, const Word& guard_word,
                                              Region region);
  // Like execute_guarded_reads(), into the arena. Reads nothing if the bytes are known.
  Result<std::span<const std::byte>> copy_guarded(PoolOffset guard, PoolOffset offset, size_t size);
  Result<std::span<const std::byte>> copy_record(PoolOffset guard, RecordReference reference) {
    return copy_guarded(guard, TRY(reference.locate(get_layout())), reference.get_size());
  }
  struct GuardedRecord {
    PoolOffset guard{};
    RecordReference reference;
  };
  // Lets a remote host copy `records` in one round trip, for later calls of copy_record().
  Result<void> fetch_records(std::span<const GuardedRecord> records);

  // Returns the record that a remote host last saw in `slot`.
  std::optional<CachedCopy> find_cached_record(PoolOffset slot);
  // For a remote host: the caller adds steps to the validated batch, and fetch_validated_batch()
  // runs them in one batch that also validates the read set. An attempt that then uses only the
  // validated batch's stable words and bytes needs no further validation.
  ValidatedReadBatch& begin_validated_batch();
  Result<void> fetch_validated_batch();

  // Makes the commit write `bytes` to `offset` before its first CAS. `bytes` must outlive the
  // attempt.
  void stage_write(PoolOffset offset, std::span<const std::byte> bytes);
  // Like stage_write(), for `bytes` that stay unchanged until run_transaction returns. A remote
  // host sends them with its next batch, and a retry that stages the same write does not send them
  // again (see DataWrites).
  void stage_data(PoolOffset offset, std::span<const std::byte> bytes) {
    metadata_cache_ != nullptr ? data_writes_.add_write(offset, bytes) : stage_write(offset, bytes);
  }
  // After the commit, caches the staged `bytes` as reachable from `guard`, which must be in the
  // write set.
  void cache_copy(PoolOffset guard, PoolOffset offset, std::span<const std::byte> bytes);
  // R9: makes the next batch store `value` in `hazard_slot` and execute a memory fence, before it
  // validates the read set. In the reverse order, a reclaimer could free the inode between the
  // validation and the store.
  void stage_hazard(PoolOffset hazard_slot, uint64_t value);
  // For a caller that releases the slot of an earlier attempt, which it may acquire again.
  void forget_stored_hazard() { stored_hazard_ = {}; }

  // While `stall` is not null, an attempt that would send a batch to a stalled partition stores
  // the stall there, and fails with kPartitionStalled.
  void set_stall_output(StallDetector::Stall* stall) { stall_output_ = stall; }

  // The steps of run_transaction.
  void begin_attempt();
  Result<void> validate();
  Result<void> commit();
  Result<void> back_off();
  void begin_operation() {
    conflict_count_ = 0;
    history_ = std::exchange(resumed_history_, {});
    has_failed_comparisons_ = false;
    stored_hazard_ = {};
    data_writes_.forget_sent_writes();
  }
  void end_operation() {
    if (priority_request_.is_published()) priority_request_.withdraw_words();
  }
  ConflictHistory get_history() const { return history_; }
  // Makes the next run_transaction continue an operation that has had these conflicts.
  void resume_history(const ConflictHistory& history) { resumed_history_ = history; }
  // True if the previous attempt was rolled back. The words of its write set then have their old
  // values, but may have new transaction IDs.
  bool take_rollback() { return std::exchange(was_rolled_back_, false); }
  // True from a commit whose outcome is unknown until the allocator has reloaded its reservation.
  bool has_abandoned_commit() const { return has_abandoned_commit_; }
  void clear_abandoned_commit() { has_abandoned_commit_ = false; }

 private:
  struct Access {
    Access(PoolOffset word_address, const Word& word)
        : original(word), address(word_address), value(word.value) {}

    Word original;
    PoolOffset address;
    uint64_t value;
    bool is_in_write_set = false;
    bool is_compared = true;
  };
  struct StagedWrite {
    PoolOffset offset{};
    std::span<const std::byte> bytes;
  };
  struct StagedCopy {
    PoolOffset guard{};
    PoolOffset offset{};
    std::span<const std::byte> bytes;
  };

  struct Sample {
    PoolOperation load;
    bool has_guard = false;
  };

  struct Hazard {
    PoolOffset slot{};
    uint64_t value = 0;

    bool operator==(const Hazard&) const = default;
  };

  // How far the batch of a commit got.
  enum class CommitProgress {
    kComparisonFailed,
    kCasFailed,
    kFirstSegmentPlaced,
    kVoted,
    kCompleted
  };

  // `access_hashes_` has one byte per hash value: 0 if no access has that hash, or else a guess of
  // 1 + its index.
  static constexpr unsigned kAccessHashBits = 8;
  static size_t hash_address(PoolOffset address) {
    return (to_integer(address) * 0x9e3779b97f4a7c15) >> (64 - kAccessHashBits);
  }
  Access* find_access(PoolOffset address) {
    const uint8_t guess = access_hashes_[hash_address(address)];
    if (guess == 0) return nullptr;
    if (accesses_[guess - 1].address == address) return &accesses_[guess - 1];
    const auto access = std::ranges::find(accesses_, address, &Access::address);
    return access == accesses_.end() ? nullptr : &*access;
  }
  Access& add_access(PoolOffset address, const Word& word) {
    access_hashes_[hash_address(address)] = std::min<size_t>(accesses_.size() + 1, UINT8_MAX);
    return accesses_.emplace_back(address, word);
  }
  // Returns null if the word needs fetch_access().
  Access* find_or_load_access(PoolOffset address) {
    if (Access* access = find_access(address)) return access;
    Word word;
    if (memory_ == nullptr || !memory_->try_load(address, word) || !is_clean(word)) return nullptr;
    is_validated_ = false;
    return &add_access(address, word);
  }
  Result<Access*> fetch_access(PoolOffset address);
  Result<void> add_loaded_word(PoolOffset address, const Word& word);
  Result<Word> fetch_remote_word(PoolOffset address);
  bool is_current_with_read_set(const ValidatedReadBatch::LoadedWord& loaded) const;
  // Returns a copy that is valid while `guard` holds `guard_word`.
  std::optional<CachedCopy> find_cached_copy(PoolOffset guard, const Word& guard_word,
                                             PoolOffset offset) const;
  std::span<Word> allocate_words(size_t count);
  void append_prefetches();
  // Inserts the loads that refresh_global_words() has requested for `partitions` into `batch_`.
  void insert_global_loads(size_t index, PartitionSet partitions);
  Result<void> resolve_samples();
  void append_comparisons(auto& batch, bool includes_write_set) const {
    for (const Access& access : accesses_) {
      if (access.is_compared && (includes_write_set || !access.is_in_write_set)) {
        batch.push_back(PoolOperation::make_compare(access.address, access.original));
      }
    }
  }
  size_t append_commit(auto& batch);
  Result<CommitProgress> execute_commit();
  Result<CommitProgress> execute_partitioned_commit();
  Result<size_t> execute_commit_batch();
  // Sets `is_voting_`, and loads the vote words that the commit must expect.
  Result<void> select_commit_protocol();
  void append_votes();
  Result<void> resolve_votes(std::optional<CommitProgress> progress);
  Result<void> check_no_stall(PartitionSet partitions);
  void sort_entries();
  void update_cache();
  void append_hazard(auto& batch) const {
    if (!needs_hazard_store()) return;
    batch.push_back(
        PoolOperation::make_write(staged_hazard_.slot, get_bytes(staged_hazard_.value)));
    batch.push_back(PoolOperation::make_fence());
  }
  bool needs_hazard_store() const {
    return staged_hazard_ != Hazard{} && staged_hazard_ != stored_hazard_;
  }
  enum class ReadBatch { kLoads, kSnapshot };
  Result<void> finish_read_batch(ReadBatch kind = ReadBatch::kLoads);
  Result<void> resolve_commit(std::optional<CommitProgress> progress);
  void abandon_commit();
  void update_cache_after_commit();
  Result<void> request_priority(std::chrono::nanoseconds timeout);

  ReconnectingConnection& connection_;
  const PoolMemory* const memory_;
  MetadataCache* const metadata_cache_;
  std::optional<WorkerIndex> worker_;
  uint64_t sequence_ = 0;
  uint32_t conflict_count_ = 0;
  ConflictHistory history_;
  ConflictHistory resumed_history_;
  PriorityRequest priority_request_{connection_};
  StallDetector::Stall* stall_output_ = nullptr;
  bool is_voting_ = false;  // The latest commit follows txn/vote_commit.h.
  PartitionSet known_vote_partitions_;
  std::vector<Word> votes_;  // By partition. A helper may have changed one since.
  bool was_rolled_back_ = false;
  bool has_failed_comparisons_ = false;  // `batch_` is a commit that ended at them.
  bool has_abandoned_commit_ = false;
  bool is_validated_ = true;
  // What the latest batch has fetched need not hold at one instant with the read set. Either the
  // batch has accessed several partitions, or a bucket scan has missed. The miss holds at an
  // instant during that scan, which need not lie between the two loads of a stable word.
  bool is_fetch_unordered_ = false;
  // load_unvalidated() or sample() has a value that may be newer than the read set's validation.
  bool has_later_value_ = false;
  std::array<uint8_t, 1 << kAccessHashBits> access_hashes_{};
  std::vector<Access> accesses_;
  std::vector<DescriptorEntry> entries_;
  std::vector<PoolOperation> batch_;
  std::vector<StagedWrite> staged_writes_;
  DataWrites data_writes_;
  std::vector<PoolOperation> assumptions_;
  std::vector<PoolOperation> prefetches_;
  std::vector<Sample> samples_;  // The elements of `prefetches_` that sample() has added.
  std::vector<Region> global_refreshes_;
  std::vector<PoolOperation> last_batch_;  // Of execute_partitioned_commit().
  std::vector<StagedCopy> staged_copies_;
  Hazard staged_hazard_;
  Hazard stored_hazard_;  // By any attempt of the current run_transaction.
  alignas(Word) std::array<std::byte, 32768> arena_buffer_;
  std::pmr::monotonic_buffer_resource arena_{arena_buffer_.data(), arena_buffer_.size()};
  ValidatedReadBatch validated_batch_{get_layout(), arena_};
};

inline bool is_retryable(const Error& error) {
  return error.retry_reason == RetryReason::kConflict ||
         error.retry_reason == RetryReason::kConnectionBroken;
}

// Runs `body` until an attempt is free of conflicts. If the body succeeds, its stores commit
// atomically. If it fails, nothing changes. After a corruption error, it runs again with verified
// reads.
template <typename Body>
auto run_transaction(Transaction& txn, Body&& body) -> decltype(body()) {
  const auto end_operation = [](Transaction* transaction) { transaction->end_operation(); };
  const std::unique_ptr<Transaction, decltype(end_operation)> scope(&txn);
  const ReconnectingConnection::PageRepairScope page_repair_scope(txn.get_connection());
  for (txn.begin_operation();; TRY(txn.back_off())) {
    txn.begin_attempt();
    auto result = body();
    if (!result && is_retryable(result.error())) continue;
    if (!result && (result.error().code == EINTR ||
                    get_retry_reason(result) == RetryReason::kReservationEmpty ||
                    get_retry_reason(result) == RetryReason::kPartitionStalled)) {
      return result;
    }
    auto outcome = result ? txn.commit() : txn.validate();
    if (outcome && is_corruption(result) && txn.get_connection().begin_page_repair()) continue;
    if (outcome) return result;
    if (!is_retryable(outcome.error())) return tl::make_unexpected(std::move(outcome.error()));
  }
}

}  // namespace poolfs
