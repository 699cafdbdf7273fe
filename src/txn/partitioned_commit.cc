// The start of a commit in a partitioned pool.
#include "txn/commit_operations.h"
#include "txn/transaction.h"

namespace poolfs {

// `batch_` has the commit up to the end of its first segment. Its operations for other partitions
// must precede the first write intent, so they form a batch of their own.
Result<Transaction::CommitProgress> Transaction::execute_partitioned_commit() {
  const Layout& layout = get_layout();
  if (entries_.empty()) {
    insert_global_loads(0, layout.find_partitions(batch_));
    return TRY(execute_commit_batch()) < batch_.size() ? CommitProgress::kComparisonFailed
                                                       : CommitProgress::kCompleted;
  }
  const PartitionSet written_partitions = find_written_partitions(layout, entries_);
  const PartitionIndex first_partition = *written_partitions.begin();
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
      is_early = layout.get_partition(operation.offset) != first_partition;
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
  const Result<size_t> failed_index = execute_commit_batch();
  if (!failed_index && needs_early_batch) data_writes_.forget_sent_writes();
  if (TRY(failed_index) == batch_.size()) {
    return written_partitions.size() == 1 ? CommitProgress::kCompleted
                                          : CommitProgress::kFirstSegmentPlaced;
  }
  return batch_[*failed_index].kind == PoolOperation::Kind::kCas
             ? CommitProgress::kCasFailed
             : CommitProgress::kComparisonFailed;
}

}  // namespace poolfs
