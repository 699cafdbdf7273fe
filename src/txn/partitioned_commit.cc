// The steps that a commit has only in a partitioned pool.
#include "txn/transaction.h"
#include "txn/vote_commit.h"

namespace poolfs {
namespace {

// Later attempts commit in order, which no helper can abort. So operations stay lock-free.
constexpr uint32_t kMaxVotingAttemptCount = 2;

}  // namespace

Result<void> Transaction::select_commit_protocol() {
  const PartitionSet partitions = find_written_partitions(get_layout(), entries_);
  is_voting_ = partitions.size() > 1 && history_.conflict_count < kMaxVotingAttemptCount;
  // Tests would otherwise run few ordered commits.
  if (is_voting_ && get_layout().places_inodes_at_random())
    is_voting_ = connection_.generate_random() % 2 == 0;
  const PartitionSet unknown_partitions = partitions - known_vote_partitions_;
  if (!is_voting_ || unknown_partitions.empty()) return {};
  const auto votes = TRY(
      load_votes(connection_, get_transaction_worker(get_transaction_id()), unknown_partitions));
  votes_.resize(get_layout().get_partition_count());
  auto vote = votes.begin();
  for (const PartitionIndex partition : unknown_partitions) votes_[to_integer(partition)] = *vote++;
  known_vote_partitions_ = known_vote_partitions_ | unknown_partitions;
  return {};
}

Result<void> Transaction::check_no_stall(PartitionSet partitions) {
  if (stall_output_ == nullptr) return {};
  const auto stall = connection_.get_pool_context().stall_detector.find_stall(partitions);
  if (!stall) return {};
  *stall_output_ = *stall;
  return request_retry(RetryReason::kPartitionStalled);
}

void Transaction::append_votes() {
  const TransactionId transaction_id = get_transaction_id();
  for (const DescriptorEntry& entry : entries_) {
    batch_.push_back(PoolOperation::make_cas(entry.address, entry.expected,
                                             make_write_intent(entry, transaction_id), true));
  }
  for (const PartitionIndex partition : find_written_partitions(get_layout(), entries_)) {
    batch_.push_back(PoolOperation::make_cas(get_layout().get_vote_word(get_worker_area(partition)),
                                             votes_[to_integer(partition)],
                                             make_vote(transaction_id, true), true));
  }
}

// Without `progress`, the connection broke. No operation of the commit can run any more (R11), so
// the votes are final without a CAS.
Result<void> Transaction::resolve_votes(std::optional<CommitProgress> progress) {
  const PartitionSet partitions = find_written_partitions(get_layout(), entries_);
  const TransactionId transaction_id = get_transaction_id();
  const Word yes = make_vote(transaction_id, true);
  bool is_committed = progress == CommitProgress::kVoted;
  if (!progress) {
    const auto votes =
        TRY(load_votes(connection_, get_transaction_worker(transaction_id), partitions));
    is_committed = std::ranges::count(votes, yes) == std::ssize(votes);
  }
  TRY(clean_voted_segments(connection_, transaction_id, partitions, entries_, is_committed));
  if (!is_committed) {
    connection_.add_count(Counter::kRollbacks);
    was_rolled_back_ = true;
    return request_retry(RetryReason::kConflict);
  }
  for (const PartitionIndex partition : partitions) votes_[to_integer(partition)] = yes;
  known_vote_partitions_ = known_vote_partitions_ | partitions;
  return {};
}

// `batch_` has the commit up to the end of its first segment, or if `is_voting_`, up to the write
// intents. Its operations for partitions without a CAS must precede the first one, so they form a
// batch of their own.
Result<Transaction::CommitProgress> Transaction::execute_partitioned_commit() {
  const Layout& layout = get_layout();
  TRY(check_no_stall(layout.find_partitions(batch_)));
  if (entries_.empty()) {
    insert_global_loads(0, layout.find_partitions(batch_));
    return TRY(execute_commit_batch()) < batch_.size() ? CommitProgress::kComparisonFailed
                                                       : CommitProgress::kCompleted;
  }
  const PartitionSet written_partitions = find_written_partitions(layout, entries_);
  const PartitionSet last_partitions =
      is_voting_ ? written_partitions : PartitionSet::make(*written_partitions.begin());
  insert_global_loads(0, written_partitions);

  // Comparisons alone need no batch if the read set has been validated: only the write set is
  // checked at the commit anyway (R2). Nor do loads, which are only prefetches.
  const bool needs_validation = !is_validated_ || has_later_value_;
  bool needs_early_batch = false;
  bool is_early = false;
  last_batch_.clear();
  std::erase_if(batch_, [&](const PoolOperation& operation) {
    // A fence belongs to the operation before it.
    if (operation.has_fixed_range())
      is_early = !last_partitions.contains(layout.get_partition(operation.offset));
    if (!is_early) last_batch_.push_back(operation);
    needs_early_batch |= is_early && operation.kind != PoolOperation::Kind::kLoad &&
                         (operation.kind != PoolOperation::Kind::kCompare || needs_validation);
    return !is_early;
  });
  const auto select_prefetches = [&] {
    prefetches_.clear();
    for (const PoolOperation& operation : batch_) {
      if (operation.kind == PoolOperation::Kind::kLoad) prefetches_.push_back(operation);
    }
  };
  if (needs_early_batch) {
    select_prefetches();
    if (TRY(execute_commit_batch()) < batch_.size()) {
      data_writes_.forget_sent_writes();  // Some may be in `last_batch_`.
      stored_hazard_ = staged_hazard_ = {};
      return CommitProgress::kComparisonFailed;
    }
    connection_.add_dependency(written_partitions);
  }
  batch_.swap(last_batch_);
  select_prefetches();
  if (is_voting_) {
    append_votes();
    known_vote_partitions_ = known_vote_partitions_ - written_partitions;
  }
  const Result<size_t> failed_index = execute_commit_batch();
  if (!failed_index && needs_early_batch) data_writes_.forget_sent_writes();
  if (is_voting_) {
    if (TRY(failed_index) == batch_.size()) return CommitProgress::kVoted;
    // An assumption may have failed in another partition than the first failure.
    stored_hazard_ = staged_hazard_ = {};
    return CommitProgress::kCasFailed;
  }
  if (TRY(failed_index) == batch_.size()) {
    return written_partitions.size() == 1 ? CommitProgress::kCompleted
                                          : CommitProgress::kFirstSegmentPlaced;
  }
  return batch_[*failed_index].kind == PoolOperation::Kind::kCas
             ? CommitProgress::kCasFailed
             : CommitProgress::kComparisonFailed;
}

}  // namespace poolfs
