#include "host/worker/removal_log.h"

#include "txn/damaged_intents.h"
#include "txn/worker_words.h"

namespace poolfs {
namespace {

constexpr uint64_t kMaxReleasedPerTransaction = 128;
constexpr uint64_t kPrefetchedEntryCount = 4;

Result<RemovalLogState> load_removal_log_state(Transaction& txn, WorkerIndex owner) {
  return decode_removal_log_state(txn.get_layout(),
                                  TRY(txn.load(txn.get_layout().get_removal_log_word(owner))));
}

constexpr uint64_t kHasCheckCode = uint64_t{1} << 62;

// Differs if any single bit of `record` does.
uint64_t compute_check_code(RecordReference record) { return record.get_value() % 7; }

Result<void> free_oldest_record(Worker& worker, WorkerIndex owner, RemovalLogState& removal_log) {
  const PoolOffset entry =
      worker.txn.get_layout().get_removal_log_entry(owner, removal_log.get_tail());
  --removal_log.count;
  const uint64_t value = TRY(worker.txn.load(entry));
  const RecordReference record(value);
  // A damaged entry may name a unit that is in use. Its own record leaks, which fsck reports.
  if ((value & kHasCheckCode) != 0 &&
      extract_bits(value, RecordReference::kBitCount, 3) != compute_check_code(record)) {
    return {};
  }
  return worker.allocator->free_record(record);
}

}  // namespace

Result<RemovalLogState> decode_removal_log_state(const Layout& layout, uint64_t value) {
  const auto removal_log = RemovalLogState::decode(value);
  if (removal_log.count > layout.get_geometry().removal_log_capacity ||
      removal_log.count > removal_log.head) {
    return make_corruption_error("a removal log has {} entries before position {}",
                                 removal_log.count, removal_log.head);
  }
  return removal_log;
}

Result<void> prefetch_removal_log(Transaction& txn, PartitionIndex partition) {
  if (!txn.get_connection().is_remote()) return {};
  const WorkerIndex owner = txn.get_worker_area(partition);
  const uint64_t head = TRY(load_removal_log_state(txn, owner)).head;
  for (uint64_t position = head; position < head + kPrefetchedEntryCount; ++position) {
    txn.prefetch(txn.get_layout().get_removal_log_entry(owner, position), 2);
  }
  return {};
}

Result<void> append_to_removal_log(Worker& worker, RecordReference record, InodeNumber directory,
                                   ShardVersion remove_version) {
  Transaction& txn = worker.txn;
  const Layout& layout = txn.get_layout();
  const PartitionIndex partition = layout.get_partition(record.get_heap(), record.get_unit());
  // That makes the worker release this log together with its reservation.
  TRY(worker.allocator->get_partition(partition).ensure_loaded());
  const WorkerIndex owner = txn.get_worker_area(partition);
  RemovalLogState removal_log = TRY(load_removal_log_state(txn, owner));
  if (removal_log.count == layout.get_geometry().removal_log_capacity) {
    worker.connection.add_count(Counter::kRingWraps);
    TRY(free_oldest_record(worker, owner, removal_log));
  }
  const PoolOffset entry = layout.get_removal_log_entry(owner, removal_log.head);
  const uint64_t tag = RemovalLogEntry::compute_tag(directory) << 3 | compute_check_code(record);
  TRY(txn.store(
      entry, kHasRecord | kHasCheckCode | tag << RecordReference::kBitCount | record.get_value()));
  TRY(txn.store(entry + kWordSize, remove_version.value));
  return txn.store(layout.get_removal_log_word(owner),
                   RemovalLogState{removal_log.head + 1, removal_log.count + 1}.encode());
}

Result<uint64_t> release_removal_log(Worker& worker, WorkerIndex owner) {
  Transaction& txn = worker.txn;
  const Layout& layout = txn.get_layout();
  uint64_t total_count = 0;
  // The bound ends the loop even if `owner` keeps appending.
  while (total_count < layout.get_geometry().removal_log_capacity) {
    const uint64_t count = TRY(worker.allocator->run([&]() -> Result<uint64_t> {
      txn.refresh(layout.get_removal_log_word(owner));
      RemovalLogState removal_log = TRY(load_removal_log_state(txn, owner));
      const uint64_t released_count = std::min(removal_log.count, kMaxReleasedPerTransaction);
      for (uint64_t index = 0; index < released_count; ++index) {
        txn.refresh(layout.get_removal_log_entry(owner, removal_log.get_tail() + index));
      }
      for (uint64_t index = 0; index < released_count; ++index) {
        TRY(free_oldest_record(worker, owner, removal_log));
      }
      if (released_count > 0)
        TRY(txn.store(layout.get_removal_log_word(owner), removal_log.encode()));
      return released_count;
    }));
    total_count += count;
    if (count < kMaxReleasedPerTransaction) break;
  }
  return total_count;
}

Result<std::vector<RemovalLogState>> load_removal_log_states(ReconnectingConnection& connection) {
  std::vector<RemovalLogState> removal_logs;
  for (const PartitionIndex partition : connection.get_layout().get_partitions()) {
    const auto part = TRY(load_partition_removal_logs(connection, partition));
    removal_logs.insert(removal_logs.end(), part.begin(), part.end());
  }
  return removal_logs;
}

Result<std::vector<RemovalLogState>> load_partition_removal_logs(ReconnectingConnection& connection,
                                                                 PartitionIndex partition) {
  const Layout& layout = connection.get_layout();
  std::vector<Word> words(layout.get_worker_count());
  auto loads = make_worker_loads(words, [&](WorkerIndex worker) {
    return layout.get_removal_log_word(layout.get_worker_area(worker, partition));
  });
  TRY(load_batch_or_damage(connection, loads));
  std::vector<RemovalLogState> removal_logs;
  removal_logs.reserve(words.size());
  for (const Word& word : words) {
    removal_logs.push_back(decode_removal_log_state(layout, is_clean(word) ? word.value : 0)
                               .value_or(RemovalLogState{}));
  }
  return removal_logs;
}

Result<std::vector<RemovalLogEntry>> load_removal_log_entries(
    ReconnectingConnection& connection, std::span<const RemovalLogState> old_removal_logs,
    std::span<const RemovalLogState> removal_logs, PartitionIndex first_partition) {
  const Layout& layout = connection.get_layout();
  const uint64_t capacity = layout.get_geometry().removal_log_capacity;
  size_t total_count = 0;
  for (size_t worker = 0; worker < removal_logs.size(); ++worker)
    total_count += removal_logs[worker].head - old_removal_logs[worker].head;
  std::vector<RemovalLogEntry> records(total_count);
  auto* output = reinterpret_cast<Word*>(records.data());
  std::vector<PoolOperation> loads;
  for (uint32_t worker = 0; worker < removal_logs.size(); ++worker) {
    for (uint64_t position = old_removal_logs[worker].head; position < removal_logs[worker].head;) {
      const uint64_t count =
          std::min(removal_logs[worker].head - position, capacity - position % capacity);
      loads.push_back(PoolOperation::make_load(
          layout.get_removal_log_entry(layout.get_worker_area(WorkerIndex{worker}, first_partition),
                                       position),
          {output, 2 * count}));
      output += 2 * count;
      position += count;
    }
  }
  TRY(load_batch(connection, loads));
  return records;
}

}  // namespace poolfs
