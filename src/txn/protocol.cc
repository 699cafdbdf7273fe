#include "txn/protocol.h"

#include <algorithm>
#include <numeric>

#include "txn/commit_operations.h"
#include "txn/damaged_intents.h"
#include "txn/vote_commit.h"

namespace poolfs {
namespace {

// An owner that is running finishes within these pauses, and helping would only contend with it.
constexpr int kMappedSpinCount = 4;
constexpr std::chrono::nanoseconds kSpinPause{250};

Result<Word> load_raw_word(ReconnectingConnection& connection, PoolOffset address) {
  Word word;
  auto load = PoolOperation::make_load(address, {&word, 1});
  TRY(connection.execute_reads({&load, 1}));
  return word;
}

// Counts the leading `entries` that have received their write intent, by a binary search. Intents
// are placed in order, so one proves that all earlier ones were placed. The count may be too low.
Result<size_t> count_placed_intents(ReconnectingConnection& connection,
                                    TransactionId transaction_id,
                                    std::span<const DescriptorEntry> entries) {
  size_t count = 0;
  for (size_t end = entries.size(); count < end;) {
    const size_t index = std::midpoint(count, end);
    if (TRY(load_raw_word(connection, entries[index].address)) ==
        make_write_intent(entries[index], transaction_id)) {
      count = index + 1;
    } else {
      end = index;
    }
  }
  return count;
}

// Runs CASes on the words of `entries`.
Result<size_t> execute_step(ReconnectingConnection& connection,
                            std::span<const DescriptorEntry> entries,
                            std::span<PoolOperation> batch) {
  if (!connection.get_layout().is_partitioned()) return connection.execute(batch);
  const PartitionSet partitions = find_written_partitions(connection.get_layout(), entries);
  connection.add_dependency(partitions);
  auto result = connection.execute(batch);
  connection.add_dependency(partitions);
  return result;
}

// Requires that the status word beside the primary says done. Returns true.
Result<bool> clean_earlier_segments(ReconnectingConnection& connection,
                                    TransactionId transaction_id,
                                    std::span<const DescriptorEntry> entries) {
  const size_t count = find_segment(connection.get_layout(), entries, entries.back()).size();
  std::vector<PoolOperation> batch;
  append_new_values(batch, transaction_id, entries, entries.first(entries.size() - count));
  if (!batch.empty()) TRY(execute_step(connection, entries, batch));
  return true;
}

// For a transaction that can no longer commit, unless it has. Cleans up if the primary carries
// `transaction_id` or the status word says done, and otherwise rolls back.
Result<bool> finish_transaction(ReconnectingConnection& connection, TransactionId transaction_id,
                                std::span<const DescriptorEntry> entries) {
  const Layout& layout = connection.get_layout();
  std::vector<PoolOperation> batch;
  if (get_transaction_id(TRY(load_raw_word(connection, entries.back().address))) ==
      transaction_id) {
    append_cleanup_operations(batch, layout, transaction_id, entries);
    TRY(execute_step(connection, entries, batch));
    return clean_earlier_segments(connection, transaction_id, entries);
  }
  if (const auto segment = find_segment(layout, entries, entries.back());
      segment.size() < entries.size()) {
    // Invariant 6. A status word with a later ID shows that no write intent is left.
    const Word status = TRY(load_raw_word(
        connection, layout.get_status_word(get_segment_area(layout, transaction_id, segment))));
    if (get_transaction_id(status) == transaction_id && (status.value & kStatusDone) != 0)
      return clean_earlier_segments(connection, transaction_id, entries);
  }
  for (const DescriptorEntry& entry : entries.first(entries.size() - 1)) {
    batch.push_back(PoolOperation::make_cas(
        entry.address, make_write_intent(entry, transaction_id),
        make_word(entry.expected.value, transaction_id, WordState::kClean)));
  }
  if (!batch.empty()) TRY(execute_step(connection, entries, batch));
  return false;
}

// Places the write intents from entry `index` on and commits, one segment after another. It skips
// each write intent that another helper has already placed, and stops at a word that holds anything
// else.
//
// Fails with kConnectionBroken if the connection broke. Running it again is safe by invariant 1.
Result<bool> drive_once(ReconnectingConnection& connection, TransactionId transaction_id,
                        std::span<const DescriptorEntry> entries, size_t index) {
  std::vector<PoolOperation> batch;
  while (index < entries.size()) {
    batch.clear();
    const size_t end_index =
        append_commit_operations(batch, connection.get_layout(), transaction_id, entries, index);
    const size_t failed_index = TRY(execute_step(connection, entries, batch));
    if (failed_index == batch.size()) {
      if (end_index == entries.size())
        return clean_earlier_segments(connection, transaction_id, entries);
      index = end_index;
      continue;
    }
    index += failed_index;
    if (batch[failed_index].observed != make_write_intent(entries[index], transaction_id)) break;
    index += 1 + TRY(count_placed_intents(connection, transaction_id, entries.subspan(index + 1)));
  }
  return finish_transaction(connection, transaction_id, entries);
}

// The status word of one area of a worker.
struct Status {
  WorkerIndex area{};
  Word word;
};

Result<std::vector<Status>> load_statuses(ReconnectingConnection& connection, WorkerIndex worker,
                                          PartitionSet partitions) {
  const Layout& layout = connection.get_layout();
  std::vector<Status> statuses(partitions.size());
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : partitions) {
    Status& status = statuses[loads.size()];
    status.area = layout.get_worker_area(worker, partition);
    loads.push_back(
        PoolOperation::make_load(layout.get_status_word(status.area), {&status.word, 1}));
  }
  TRY(connection.execute_reads(loads));
  return statuses;
}

// Copies as many entries as `statuses` count. If the worker starts its next transaction meanwhile,
// the copy is torn, so a helper must reload the status words before using it (invariant 4).
Result<std::vector<DescriptorEntry>> copy_descriptors(ReconnectingConnection& connection,
                                                      std::span<const Status> statuses) {
  const auto count_entries = [](const Status& status) {
    return std::min<uint64_t>(status.word.value & ~(kStatusDone | kStatusVoting),
                              kMaxTransactionWords);
  };
  size_t entry_count = 0;
  for (const Status& status : statuses) entry_count += count_entries(status);
  std::vector<DescriptorEntry> entries(entry_count);
  std::vector<PoolOperation> reads;
  for (std::span<DescriptorEntry> output = entries; const Status& status : statuses) {
    const size_t count = count_entries(status);
    if (count == 0) continue;
    reads.push_back(PoolOperation::make_read(connection.get_layout().get_descriptor(status.area),
                                             std::as_writable_bytes(output.first(count))));
    output = output.subspan(count);
  }
  TRY(connection.execute_reads(reads));
  return entries;
}

struct TransactionKind {
  PartitionSet partitions;
  bool is_voting = false;
};

// For a transaction that has had a write intent in `partition`. The result is wrong only if the
// worker's status word there has a later ID.
Result<TransactionKind> load_transaction_kind(ReconnectingConnection& connection,
                                              TransactionId transaction_id,
                                              PartitionIndex partition) {
  const Layout& layout = connection.get_layout();
  const PartitionSet own_partition = PartitionSet::make(partition);
  if (!layout.is_partitioned()) return TransactionKind{own_partition};
  const WorkerIndex area =
      layout.get_worker_area(get_transaction_worker(transaction_id), partition);
  Word status;
  Word set;
  std::array loads = {PoolOperation::make_load(layout.get_status_word(area), {&status, 1}),
                      PoolOperation::make_load(layout.get_partition_set_word(area), {&set, 1})};
  TRY(connection.execute_reads(loads));
  if (get_transaction_id(set) != transaction_id) return TransactionKind{own_partition};
  return TransactionKind{PartitionSet{set.value & layout.get_partitions().bits} | own_partition,
                         (status.value & kStatusVoting) != 0};
}

Result<void> help_transaction(ReconnectingConnection& connection, TransactionId transaction_id,
                              PartitionIndex partition) {
  const Layout& layout = connection.get_layout();
  const WorkerIndex worker = get_transaction_worker(transaction_id);
  if (static_cast<uint32_t>(worker) >= layout.get_worker_count()) return {};
  const TransactionKind kind = TRY(load_transaction_kind(connection, transaction_id, partition));
  // The other segments of a voting transaction may not have arrived yet.
  const PartitionSet partitions = kind.is_voting ? PartitionSet::make(partition) : kind.partitions;
  const auto is_current = [transaction_id](const Status& status) {
    return get_transaction_id(status.word) == transaction_id;
  };
  const auto statuses = TRY(load_statuses(connection, worker, partitions));
  if (!std::ranges::all_of(statuses, is_current)) return {};
  const auto entries = TRY(copy_descriptors(connection, statuses));
  if (!std::ranges::all_of(TRY(load_statuses(connection, worker, partitions)), is_current))
    return {};

  const bool is_valid = !entries.empty() && std::ranges::all_of(entries, [&](const auto& entry) {
    return layout.is_word_address(entry.address);
  });
  if (!is_valid || !std::ranges::is_sorted(entries, {}, [&](const DescriptorEntry& entry) {
        return layout.get_partition(entry.address);
      })) {
    return {};
  }
  connection.add_count(Counter::kHelps);
  if (kind.is_voting) {
    return clean_voted_segments(connection, transaction_id, kind.partitions, entries,
                                TRY(force_votes(connection, transaction_id, kind.partitions)));
  }
  TRY(drive_transaction(connection, transaction_id, entries));
  return {};
}

}  // namespace

Result<bool> drive_transaction(ReconnectingConnection& connection, TransactionId transaction_id,
                               std::span<const DescriptorEntry> entries, size_t first_index) {
  while (true) {
    auto result = drive_once(connection, transaction_id, entries, first_index);
    if (get_retry_reason(result) != RetryReason::kConnectionBroken) return result;
  }
}

Result<Word> resolve_word(ReconnectingConnection& connection, PoolOffset address, Word word) {
  while (!is_clean(word)) {
    const Word intent_word = word;
    const int spin_count = connection.is_remote() ? 1 : kMappedSpinCount;
    for (int spin = 0; spin < spin_count && word == intent_word; ++spin) {
      connection.get_pool_context().environment.sleep_for(kSpinPause);
      word = TRY(load_raw_word(connection, address));
    }
    if (word != intent_word) continue;
    TRY(help_transaction(connection, get_transaction_id(word),
                         connection.get_layout().get_partition(address)));
    word = TRY(load_raw_word(connection, address));
    if (word == intent_word) {
      return make_corruption_error(
          "the word at offset {} has a write intent that no transaction owns", to_integer(address));
    }
  }
  return word;
}

Result<void> resolve_words(ReconnectingConnection& connection, PoolOffset address,
                           std::span<Word> words) {
  for (size_t index = 0; index < words.size(); ++index) {
    if (is_clean(words[index])) continue;
    words[index] = TRY(resolve_word(connection, get_word_address(address, index), words[index]));
  }
  return {};
}

Result<Word> load_word(ReconnectingConnection& connection, PoolOffset address) {
  const Word word = TRY(load_raw_word(connection, address));
  return is_clean(word) ? word : resolve_word(connection, address, word);
}

Result<void> load_words(ReconnectingConnection& connection, PoolOffset address,
                        std::span<Word> words) {
  constexpr size_t kMaxWordCount = kMaxBatchBytes / kWordSize;
  for (size_t start = 0; start < words.size(); start += kMaxWordCount) {
    auto load = PoolOperation::make_load(
        get_word_address(address, start),
        words.subspan(start, std::min(words.size() - start, kMaxWordCount)));
    TRY(load_batch(connection, {&load, 1}));
  }
  return {};
}

Result<void> load_batch(ReconnectingConnection& connection, std::span<PoolOperation> batch) {
  TRY(connection.execute_reads(batch));
  for (const PoolOperation& operation : batch) {
    if (operation.kind != PoolOperation::Kind::kLoad) continue;
    TRY(resolve_words(connection, operation.offset,
                      {static_cast<Word*>(operation.output), operation.length / kWordSize}));
  }
  return {};
}

Result<bool> swap_word(ReconnectingConnection& connection, PoolOffset address, Word expected,
                       uint64_t value) {
  const TransactionId transaction_id =
      make_transaction_id(kNoWorker, connection.get_pool_context().environment.generate_random());
  auto swap = PoolOperation::make_cas(address, expected,
                                      make_word(value, transaction_id, WordState::kClean), true);
  auto result = connection.execute({&swap, 1});
  if (get_retry_reason(result) == RetryReason::kConnectionBroken) return false;
  return TRY(std::move(result)) == 1;
}

Result<uint64_t> recover_worker(ReconnectingConnection& connection, WorkerIndex worker) {
  const Layout& layout = connection.get_layout();
  auto statuses = TRY(load_statuses(connection, worker, layout.get_partitions()));
  const auto get_sequence = [](const Status& status) {
    return get_transaction_sequence(get_transaction_id(status.word));
  };
  const uint64_t sequence = get_sequence(std::ranges::max(statuses, {}, get_sequence));
  std::erase_if(statuses, [&](const Status& status) { return get_sequence(status) != sequence; });
  // The copy is torn if the owner died while writing the descriptor. That is harmless: it had
  // placed no write intent yet, and the entries serve only as addresses to load.
  const auto entries = TRY(copy_descriptors(connection, statuses));
  std::vector<Word> words(entries.size());
  std::vector<PoolOperation> loads;
  for (const DescriptorEntry& entry : entries) {
    if (!layout.is_word_address(entry.address)) continue;
    loads.push_back(PoolOperation::make_load(entry.address, {&words[loads.size()], 1}));
  }
  // Resolve the first entry before the others are loaded. While it has a write intent, a helper can
  // still place one on a later entry that this function has already seen clean.
  if (!loads.empty()) TRY(load_word_or_damage(connection, loads.front().offset));
  TRY(load_batch_or_damage(connection, loads));
  return sequence;
}

}  // namespace poolfs
