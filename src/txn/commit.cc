// The commit phase of a transaction.
#include <algorithm>

#include "format/checksums.h"
#include "pool/mapped/batch_executor.h"
#include "txn/commit_operations.h"
#include "txn/transaction.h"

namespace poolfs {
namespace {

bool has_oversized_segment(const Layout& layout, std::span<const DescriptorEntry> entries) {
  while (entries.size() > kMaxTransactionWords) {
    const size_t count = find_segment(layout, entries, entries.front()).size();
    if (count > kMaxTransactionWords) return true;
    entries = entries.subspan(count);
  }
  return false;
}

}  // namespace

std::span<std::byte> Transaction::build_record(
    std::initializer_list<std::span<const std::byte>> parts) {
  size_t size = 0;
  for (const auto& part : parts) size += part.size();
  const auto record = allocate_bytes(round_up(size, RecordReference::kSizeGranularity));
  std::span<std::byte> remainder = record;
  for (const auto& part : parts) remainder = copy_bytes(part, remainder);
  zero_bytes(remainder);
  return record;
}

std::span<std::byte> Transaction::build_table_record(
    std::initializer_list<std::span<const std::byte>> parts) {
  const std::span<std::byte> record = build_record(parts);
  set_record_checksum(get_layout(), record);
  return record;
}

void Transaction::stage_write(PoolOffset offset, std::span<const std::byte> bytes) {
  staged_writes_.push_back({offset, bytes});
}

void Transaction::cache_copy(PoolOffset guard, PoolOffset offset,
                             std::span<const std::byte> bytes) {
  if (metadata_cache_ != nullptr) staged_copies_.push_back({guard, offset, bytes});
}

void Transaction::stage_hazard(PoolOffset hazard_slot, uint64_t value) {
  staged_hazard_ = {hazard_slot, value};
}

std::optional<Word> Transaction::find_compared_word(PoolOffset address) const {
  if (!has_failed_comparisons_) return std::nullopt;
  const auto comparison = std::ranges::find_if(batch_, [address](const PoolOperation& operation) {
    return operation.kind == PoolOperation::Kind::kCompare && operation.offset == address;
  });
  return comparison != batch_.end() ? std::optional(comparison->observed) : std::nullopt;
}

Result<void> Transaction::validate() {
  while (!is_validated_ || has_later_value_) {
    batch_.clear();
    append_prefetches();
    TRY(finish_read_batch());
  }
  return {};
}

// Appends the commit to `batch`, up to the end of its first segment. Returns the index after the
// last comparison: a failure before it means that nothing was published.
size_t Transaction::append_commit(auto& batch) {
  append_hazard(batch);
  // The CASes check the write set anyway. A remote host also compares it first: that refreshes
  // every stale cached word in one round trip, and places no write intent that would need a
  // rollback.
  append_comparisons(batch, metadata_cache_ != nullptr);
  const size_t comparison_end = batch.size();
  if (entries_.empty()) return comparison_end;
  for (const StagedWrite& write : staged_writes_)
    batch.push_back(PoolOperation::make_write(write.offset, write.bytes));
  const TransactionId transaction_id = get_transaction_id();
  const Layout& layout = get_layout();
  const PartitionSet partitions = find_written_partitions(layout, entries_);
  for (std::span<const DescriptorEntry> rest = entries_; !rest.empty();) {
    const auto segment = find_segment(layout, rest, rest.front());
    batch.push_back(PoolOperation::make_store(
        layout.get_status_word(get_segment_area(layout, transaction_id, segment)),
        make_word(segment.size() | (is_voting_ ? kStatusVoting : 0), transaction_id,
                  WordState::kClean)));
    append_descriptor_writes(batch, layout, transaction_id, segment, partitions);
    rest = rest.subspan(segment.size());
  }
  if (!is_voting_) append_commit_operations(batch, layout, transaction_id, entries_, 0);
  return comparison_end;
}

[[gnu::flatten]] Result<Transaction::CommitProgress> Transaction::execute_commit() {
  const auto get_progress = [](size_t failed_index, size_t comparison_end, size_t batch_size) {
    if (failed_index < comparison_end) return CommitProgress::kComparisonFailed;
    return failed_index < batch_size ? CommitProgress::kCasFailed : CommitProgress::kCompleted;
  };
  if (memory_ != nullptr && connection_.is_ready()) {
    connection_.add_count(Counter::kBatches);
    BatchExecutor executor(*memory_);
    const size_t comparison_end = append_commit(executor);
    if (executor.has_invalid_access()) {
      connection_.get_pool_context().is_fenced = true;
      return make_error(EIO, "a commit accessed memory outside the pool");
    }
    return get_progress(executor.get_failed_index(), comparison_end, executor.size());
  }
  // The data comes first, so that no failed assumption skips it.
  batch_.clear();
  data_writes_.append_writes(batch_, connection_);
  batch_.insert(batch_.end(), assumptions_.begin(), assumptions_.end());
  append_prefetches();
  const size_t comparison_end = append_commit(batch_);
  if (get_layout().is_partitioned()) return execute_partitioned_commit();
  return get_progress(TRY(execute_commit_batch()), comparison_end, batch_.size());
}

Result<size_t> Transaction::execute_commit_batch() {
  const size_t failed_index = TRY(connection_.execute_writes(batch_));
  data_writes_.record_sent_writes();
  update_cache();
  return failed_index;
}

void Transaction::sort_entries() {
  std::ranges::sort(entries_, {}, &DescriptorEntry::address);
  if (!get_layout().is_partitioned()) return;
  const auto get_partition = [this](const DescriptorEntry& entry) {
    return get_layout().get_partition(entry.address);
  };
  if (!std::ranges::is_sorted(entries_, {}, get_partition))
    std::ranges::stable_sort(entries_, {}, get_partition);
}

Result<void> Transaction::commit() {
  entries_.clear();
  for (const Access& access : accesses_) {
    if (!access.is_in_write_set) continue;
    entries_.push_back({access.original, access.address, access.value});
    if (memory_ != nullptr) memory_->prefetch_for_cas(access.address);
  }
  if (entries_.empty() && !needs_hazard_store()) return validate();
  sort_entries();
  if (!entries_.empty() && (!worker_ || has_oversized_segment(get_layout(), entries_))) {
    TRY(validate());
    return make_error(EIO, "cannot commit a transaction of {} words", entries_.size());
  }

  if (!entries_.empty()) {
    TRY(priority_request_.wait_for_others(entries_));
    if (metadata_cache_ != nullptr)
      refresh_global_words(PriorityRequest::get_address(get_layout()), PriorityRequest::kWordCount);
  }
  if (get_layout().is_partitioned()) TRY(select_commit_protocol());
  auto progress = execute_commit();
  has_failed_comparisons_ =
      metadata_cache_ != nullptr && progress == CommitProgress::kComparisonFailed;
  stored_hazard_ = progress ? staged_hazard_ : Hazard{};
  if (progress) {
    if (*progress == CommitProgress::kComparisonFailed)
      return request_retry(RetryReason::kConflict);
    if (entries_.empty()) return {};
  } else if (get_retry_reason(progress) != RetryReason::kConnectionBroken || entries_.empty()) {
    const int code = progress.error().code;
    if (!entries_.empty() && (code == ETIMEDOUT || code == EIO)) abandon_commit();
    return tl::make_unexpected(std::move(progress.error()));
  }
  if (progress != CommitProgress::kCompleted) {
    // From here on the transaction may commit, so no interrupt may end the wait for its outcome.
    const std::stop_token* stop_token = connection_.exchange_stop_token(nullptr);
    const auto known_progress = progress ? std::optional(*progress) : std::nullopt;
    auto outcome = is_voting_ ? resolve_votes(known_progress) : resolve_commit(known_progress);
    connection_.exchange_stop_token(stop_token);
    if (!outcome && get_retry_reason(outcome) != RetryReason::kConflict) {
      abandon_commit();
      if (outcome.error().code == ETIMEDOUT) return outcome;
      connection_.get_pool_context().is_fenced = true;
      return make_error(ErrorKind::kOutcomeUnknown,
                        "the outcome of a commit is unknown: " + describe_error(outcome.error()));
    }
    TRY(std::move(outcome));
    // No batch of the same size follows one that has committed although its connection broke.
    if (!progress) connection_.record_progress();
  }
  connection_.add_count(Counter::kCommits);
  update_cache_after_commit();
  return {};
}

void Transaction::abandon_commit() {
  // recover_worker() only loads and helps, so it is safe after a recoverer has taken `worker` over.
  const WorkerIndex worker = get_transaction_worker(get_transaction_id());
  connection_.abandon_write([worker](ReconnectingConnection& connection) {
    return recover_worker(connection, worker).map([](uint64_t) {});
  });
  has_abandoned_commit_ = true;
}

// Finds the outcome of a commit whose batch did not complete. A failed CAS proves nothing, because
// a helper may have executed the same CAS first. So this drives the transaction to its end, and
// then tests kStatusDone in the worker's status word. Without `progress`, the connection broke.
Result<void> Transaction::resolve_commit(std::optional<CommitProgress> progress) {
  const Layout& layout = get_layout();
  const TransactionId transaction_id = get_transaction_id();
  const auto load_status = [&](const DescriptorEntry& entry) {
    return load_word(connection_,
                     layout.get_status_word(get_worker_area(layout.get_partition(entry.address))));
  };
  const auto first_segment = find_segment(layout, entries_, entries_.front());
  if (!progress) {
    // R11: an unknown prefix of the batch has run. Its order is payload, status word, descriptor,
    // CASes. If the status word lacks this transaction's ID, no CAS has run, and a retry is safe.
    // Otherwise the payload is complete, but the descriptor may be torn, so it is written again.
    if (poolfs::get_transaction_id(TRY(load_status(entries_.front()))) != transaction_id) {
      return request_retry(RetryReason::kConflict);
    }
    std::vector<PoolOperation> writes;
    append_descriptor_writes(writes, layout, transaction_id, first_segment,
                             find_written_partitions(layout, entries_));
    TRY(connection_.execute_private_writes(writes));
  }
  const size_t first_index =
      progress == CommitProgress::kFirstSegmentPlaced ? first_segment.size() : 0;
  if (TRY(drive_transaction(connection_, transaction_id, entries_, first_index)) ||
      (TRY(load_status(entries_.back())).value & kStatusDone) != 0) {
    return {};
  }

  connection_.add_count(Counter::kRollbacks);
  was_rolled_back_ = true;
  for (const DescriptorEntry& entry : entries_) {
    if (metadata_cache_ != nullptr) metadata_cache_->words.erase(entry.address);
  }
  return request_retry(RetryReason::kConflict);
}

void Transaction::update_cache_after_commit() {
  if (metadata_cache_ == nullptr) return;
  const auto get_new_word = [this](uint64_t value) {
    return make_word(value, get_transaction_id(), WordState::kClean);
  };
  for (const DescriptorEntry& entry : entries_) {
    metadata_cache_->words.insert(entry.address, get_new_word(entry.new_value));
  }
  for (const StagedCopy& copy : staged_copies_) {
    if (!is_in_write_set(copy.guard)) continue;
    metadata_cache_->copies.insert(copy.offset, {copy.guard,
                                                 get_new_word(find_access(copy.guard)->value),
                                                 {copy.bytes.begin(), copy.bytes.end()}});
  }
}

}  // namespace poolfs
