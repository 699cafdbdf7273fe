#include "txn/vote_commit.h"

namespace poolfs {

Result<std::vector<Word>> load_votes(ReconnectingConnection& connection, WorkerIndex worker,
                                     PartitionSet partitions) {
  const Layout& layout = connection.get_layout();
  std::vector<Word> votes(partitions.size());
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : partitions) {
    loads.push_back(
        PoolOperation::make_load(layout.get_vote_word(layout.get_worker_area(worker, partition)),
                                 {&votes[loads.size()], 1}));
  }
  TRY(connection.execute_reads(loads));
  return votes;
}

Result<bool> force_votes(ReconnectingConnection& connection, TransactionId transaction_id,
                         PartitionSet partitions) {
  const Layout& layout = connection.get_layout();
  const WorkerIndex worker = get_transaction_worker(transaction_id);
  const uint64_t sequence = get_transaction_sequence(transaction_id);
  while (true) {
    const std::vector<Word> votes = TRY(load_votes(connection, worker, partitions));
    std::optional<PoolOperation> refusal;
    auto vote = votes.begin();
    for (const PartitionIndex partition : partitions) {
      const Word& word = *vote++;
      if (word == make_vote(transaction_id, true)) continue;
      if (get_transaction_sequence(get_transaction_id(word)) >= sequence) return false;
      refusal =
          PoolOperation::make_cas(layout.get_vote_word(layout.get_worker_area(worker, partition)),
                                  word, make_vote(transaction_id, false), true);
    }
    if (!refusal) return true;
    auto result = connection.execute({&*refusal, 1});
    if (get_retry_reason(result) == RetryReason::kConnectionBroken) continue;
    if (TRY(std::move(result)) == 1) return false;
  }
}

Result<void> clean_voted_segments(ReconnectingConnection& connection, TransactionId transaction_id,
                                  PartitionSet partitions, std::span<const DescriptorEntry> entries,
                                  bool is_committed) {
  const Layout& layout = connection.get_layout();
  std::vector<PoolOperation> batch;
  while (!entries.empty()) {
    const auto segment = find_segment(layout, entries, entries.front());
    // `fsck` relies on a change of the status word before any new value.
    const uint64_t status = segment.size() | kStatusVoting;
    if (is_committed) {
      batch.push_back(PoolOperation::make_cas(
          layout.get_status_word(get_segment_area(layout, transaction_id, segment)),
          make_word(status, transaction_id, WordState::kClean),
          make_word(status | kStatusDone, transaction_id, WordState::kClean)));
    }
    for (const DescriptorEntry& entry : segment) {
      batch.push_back(
          PoolOperation::make_cas(entry.address, make_write_intent(entry, transaction_id),
                                  make_word(is_committed ? entry.new_value : entry.expected.value,
                                            transaction_id, WordState::kClean)));
    }
    entries = entries.subspan(segment.size());
  }
  connection.add_dependency(partitions);
  auto result = connection.execute(batch);
  while (get_retry_reason(result) == RetryReason::kConnectionBroken)
    result = connection.execute(batch);
  connection.add_dependency(partitions);
  TRY(std::move(result));
  // The next attempt then needs to load none of these words.
  const auto& metadata_cache = connection.get_pool_context().metadata_cache;
  if (is_committed || !metadata_cache) return {};
  for (const PoolOperation& swap : batch) {
    metadata_cache->update_word(swap.offset,
                                swap.observed == swap.expected ? swap.desired : swap.observed);
  }
  return {};
}

}  // namespace poolfs
