#include "fs/inode/table_scan.h"

#include "format/checksums.h"
#include "overlay/table.h"
#include "txn/record_batch.h"

namespace poolfs {
namespace {

constexpr uint64_t kBucketsPerScan = 4096;

// True for each copy of a distributed directory but that in its home.
bool is_further_copy(const Layout& layout, SlotIndex slot, std::span<const std::byte> record) {
  if (!layout.is_partitioned()) return false;
  const Result<EntryKey> key = decode_key(record);
  return key && key->kind == RecordKind::kInode &&
         layout.get_partition(slot) != layout.get_home_partition(key->owner);
}

// Returns the slots whose records it has ignored: those that have changed during the scan (R3), and
// those with a wrong checksum, which a transaction may repair.
Result<std::vector<SlotIndex>> scan_buckets(ReconnectingConnection& connection,
                                            uint64_t first_bucket, uint64_t end_bucket,
                                            const SlotVisitor& visit_record) {
  const Layout& layout = connection.get_layout();
  std::vector<Word> words(std::min(kBucketsPerScan, end_bucket - first_bucket) * kWordsPerBucket);
  TRY(load_words(connection, layout.get_bucket(first_bucket), words));
  RecordBatch records;
  std::vector<SlotIndex> slots;
  std::vector<PoolOperation> comparisons;
  for (size_t index = 0; index < words.size(); ++index) {
    if (index % kWordsPerBucket == 0 || words[index].value == 0 ||
        !records.add_record(layout, words[index].value)) {
      continue;
    }
    slots.push_back(SlotIndex{first_bucket * kWordsPerBucket + index});
    comparisons.push_back(PoolOperation::make_compare(layout.get_slot(slots.back()), words[index]));
  }
  std::vector<PoolOperation> batch = records.make_reads();
  batch.insert(batch.end(), comparisons.begin(), comparisons.end());
  TRY(connection.execute_reads(batch));
  std::vector<SlotIndex> changed_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    const PoolOperation& comparison = batch[slots.size() + index];
    const auto record = RecordBatch::get_record(batch[index]);
    if (comparison.observed == comparison.expected && verify_record(layout, record)) {
      if (!is_further_copy(layout, slots[index], record))
        visit_record(record, get_transaction_id(comparison.expected));
    } else {
      changed_slots.push_back(slots[index]);
    }
  }
  return changed_slots;
}

}  // namespace

Result<void> scan_table_records(Volume& volume, const Caller& caller, RecordKind kind,
                                const RecordVisitor& visit_record) {
  return scan_table_records(
      volume, caller, kind, 0, volume.get_layout().get_geometry().bucket_count,
      [&](std::span<const std::byte> record, TransactionId) { visit_record(record); });
}

Result<void> scan_table_records(Volume& volume, const Caller& caller, RecordKind kind,
                                uint64_t first_bucket, uint64_t end_bucket,
                                const SlotVisitor& visit_record) {
  const Layout& layout = volume.get_layout();
  const SlotVisitor filter_record = [&](std::span<const std::byte> record, TransactionId id) {
    const Result<EntryKey> key = decode_key(record);
    if (key && key->kind == kind) visit_record(record, id);
  };
  for (uint64_t bucket = first_bucket; bucket < end_bucket; bucket += kBucketsPerScan) {
    const std::vector<SlotIndex> changed_slots =
        TRY(volume.run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
          return scan_buckets(connection, bucket, end_bucket, filter_record);
        }));
    for (const SlotIndex slot : changed_slots) {
      TransactionId id{};
      const auto result = volume.run(
          caller, Access::kRead, [&](Context& context) -> Result<std::vector<std::byte>> {
            const TableEntry entry = TRY(load_entry_at(context.txn, slot));
            id = get_transaction_id(TRY(context.txn.load_original(layout.get_slot(slot))));
            return std::vector(entry.record.begin(), entry.record.end());
          });
      if (is_corruption(result)) continue;
      const std::vector<std::byte> record = TRY(result);
      if (!record.empty() && !is_further_copy(layout, slot, record)) filter_record(record, id);
    }
  }
  return {};
}

}  // namespace poolfs
