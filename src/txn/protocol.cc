#include "txn/protocol.h"

#include <algorithm>
#include <numeric>

#include "txn/commit_operations.h"
#include "txn/damaged_intents.h"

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

// Places the write intents and commits, skipping each write intent that another helper has already
// placed. If a word holds anything else, the primary decides: this cleans up if it carries
// `transaction_id`, and otherwise rolls back.
//
// Fails with kConnectionBroken if the connection broke. Running it again is safe by invariant 1.
Result<void> drive_once(ReconnectingConnection& connection, TransactionId transaction_id,
                        std::span<const DescriptorEntry> entries) {
  std::vector<PoolOperation> batch;
  for (size_t index = 0; index < entries.size(); ++index) {
    batch.clear();
    append_commit_operations(batch, connection.get_layout(), transaction_id, entries, index);
    const size_t failed_index = TRY(connection.execute(batch));
    if (failed_index == batch.size()) return {};
    index += failed_index;
    if (batch[failed_index].observed != make_write_intent(entries[index], transaction_id)) break;
    index += TRY(count_placed_intents(connection, transaction_id, entries.subspan(index + 1)));
  }

  batch.clear();
  if (get_transaction_id(TRY(load_raw_word(connection, entries.back().address))) ==
      transaction_id) {
    append_cleanup_operations(batch, connection.get_layout(), transaction_id, entries);
  } else {
    for (const DescriptorEntry& entry : entries.first(entries.size() - 1)) {
      batch.push_back(PoolOperation::make_cas(
          entry.address, make_write_intent(entry, transaction_id),
          make_word(entry.expected.value, transaction_id, WordState::kClean)));
    }
  }
  if (!batch.empty()) TRY(connection.execute(batch));
  return {};
}

// Copies as many entries as `status` counts. If `worker` starts its next transaction meanwhile, the
// copy is torn, so a helper must reload the status word before using it (invariant 4).
Result<std::vector<DescriptorEntry>> copy_descriptor(ReconnectingConnection& connection,
                                                     WorkerIndex worker, const Word& status) {
  std::vector<DescriptorEntry> entries(
      std::min<uint64_t>(status.value & ~kStatusDone, kMaxTransactionWords));
  TRY(connection.read_bytes(connection.get_layout().get_descriptor(worker),
                            std::as_writable_bytes(std::span(entries))));
  return entries;
}

Result<void> help_transaction(ReconnectingConnection& connection, TransactionId transaction_id) {
  const Layout& layout = connection.get_layout();
  const WorkerIndex worker = get_transaction_worker(transaction_id);
  if (static_cast<uint32_t>(worker) >= layout.get_worker_count()) return {};
  const Word status = TRY(load_raw_word(connection, layout.get_status_word(worker)));
  if (get_transaction_id(status) != transaction_id) return {};
  const auto entries = TRY(copy_descriptor(connection, worker, status));
  if (get_transaction_id(TRY(load_raw_word(connection, layout.get_status_word(worker)))) !=
      transaction_id)
    return {};

  const bool is_valid = !entries.empty() && std::ranges::all_of(entries, [&](const auto& entry) {
    return layout.is_word_address(entry.address);
  });
  if (!is_valid) return {};
  connection.add_count(Counter::kHelps);
  return drive_transaction(connection, transaction_id, entries);
}

}  // namespace

Result<void> drive_transaction(ReconnectingConnection& connection, TransactionId transaction_id,
                               std::span<const DescriptorEntry> entries) {
  while (true) {
    auto result = drive_once(connection, transaction_id, entries);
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
    TRY(help_transaction(connection, get_transaction_id(word)));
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
  const Word status = TRY(load_raw_word(connection, layout.get_status_word(worker)));
  // The copy is torn if the owner died while writing the descriptor. That is harmless: it had
  // placed no write intent yet, and the entries serve only as addresses to load.
  const auto entries = TRY(copy_descriptor(connection, worker, status));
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
  return get_transaction_sequence(get_transaction_id(status));
}

}  // namespace poolfs
