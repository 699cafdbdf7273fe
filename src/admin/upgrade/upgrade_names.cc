#include "admin/upgrade/upgrade_names.h"

#include "fs/directory/listing_pages.h"
#include "txn/record_batch.h"

namespace poolfs {
namespace {

constexpr uint64_t kBucketsPerBatch = 256;

// A format 1 name record is the first 32 bytes of a NameRecord with this kind, and then the name.
// decode_key() and KeyHash therefore handle it, and give the slot of the converted record.
constexpr RecordKind kVersion1NameKind{0x02};
constexpr size_t kVersion1NameHeaderSize = offsetof(NameRecord, serial_number);
static_assert(kVersion1NameHeaderSize == kKeyNameOffset &&
              get_key_kind(kVersion1NameKind) == get_key_kind(RecordKind::kName));

struct Version1Name {
  SlotIndex slot{};
  bool is_growing = false;
};

// Calls `visit` for each format 1 name in the table. `visit` may replace that name.
template <typename Visitor>
Result<void> visit_version1_names(ReconnectingConnection& connection, const Visitor& visit) {
  const Layout& layout = connection.get_layout();
  const uint64_t bucket_count = layout.get_geometry().bucket_count;
  std::vector<Word> words;
  for (uint64_t bucket = 0; bucket < bucket_count; bucket += kBucketsPerBatch) {
    words.resize(std::min(bucket_count - bucket, kBucketsPerBatch) * kWordsPerBucket);
    TRY(load_words(connection, layout.get_bucket(bucket), words));
    RecordBatch records;
    std::vector<size_t> word_indices;
    for (size_t index = 0; index < words.size(); ++index) {
      if (index % kWordsPerBucket == 0 || words[index].value == 0) continue;
      TRY(records.add_record(layout, words[index].value));
      word_indices.push_back(index);
    }
    std::vector<PoolOperation> reads = records.make_reads();
    TRY(connection.execute_reads(reads));
    for (size_t index = 0; index < reads.size(); ++index) {
      const EntryKey key = TRY(decode_key(RecordBatch::get_record(reads[index])));
      if (key.kind != kVersion1NameKind) continue;
      const size_t word_index = word_indices[index];
      const bool is_growing =
          RecordReference(words[word_index].value).get_heap() == Heap::kRecord &&
          Allocator::get_record_heap(sizeof(NameRecord) + key.name.size()) == Heap::kData;
      TRY(visit(Version1Name{SlotIndex{bucket * kWordsPerBucket + word_index}, is_growing}));
    }
  }
  return {};
}

Result<uint32_t> load_serial_number(Transaction& txn, InodeNumber inode) {
  if (is_base_inode(inode)) return get_base_serial_number(inode);
  const TableEntry entry = TRY(find_entry(txn, {RecordKind::kInode, inode}));
  if (!entry.is_present) return make_corruption_error("inode {} has no record", to_integer(inode));
  return TRY(decode_inode(txn.get_layout(), entry.record)).record.get_serial_number();
}

// Format 1 has no record count. Adds 1 to that of the shard whose tree has the leaf `page`.
Result<void> count_name_record(Transaction& txn, uint32_t page) {
  const Layout& layout = txn.get_layout();
  for (uint32_t height = 1; height <= kMaxListingHeight; ++height) {
    const auto header =
        PageHeader::decode(TRY(txn.load(TRY(locate_unit(layout, Heap::kPage, page)))));
    if (header.is_root) {
      const PoolOffset address = get_word_address(
          TRY(locate_unit(layout, Heap::kLine, header.parent)), kShardEntryCountWord);
      return txn.store(address, TRY(txn.load(address)) + ShardCounts{.record_count = 1}.encode());
    }
    page = header.parent;
  }
  return make_corruption_error("listing page {} has an invalid parent", page);
}

// The name keeps its table slot, its listing slot and its insert version. No listing is in
// progress, so the old record is freed without passing through a removal log.
Result<void> rewrite_name(Worker& worker, const Version1Name& name) {
  Transaction& txn = worker.txn;
  TableEntry entry = TRY(load_entry_at(txn, name.slot));
  const auto bytes = TRY(convert_version1_record(txn, entry.record));
  const NameRecord record = TRY(decode_name(bytes)).record;
  // R8: a record that stays in its heap frees as much as it takes.
  const RecordReference reference = TRY(worker.allocator->get_partition({}).write_record(
      bytes, name.is_growing ? Priority::kNormal : Priority::kEmergency));
  TRY(worker.allocator->free_record(entry.reference));
  const PoolOffset page = TRY(locate_unit(txn.get_layout(), Heap::kPage, record.listing_page));
  TRY(txn.store(get_page_slot(page, record.listing_slot), kHasRecord | reference.get_value()));
  TRY(count_name_record(txn, record.listing_page));
  return store_entry(txn, entry, reference, bytes);
}

}  // namespace

Result<std::span<const std::byte>> convert_version1_record(Transaction& txn,
                                                           std::span<const std::byte> record) {
  const EntryKey key = TRY(decode_key(record));
  if (key.kind != kVersion1NameKind) return record;
  NameRecord header;
  copy_bytes(record.first(kVersion1NameHeaderSize), get_writable_bytes(header));
  header.kind = RecordKind::kName;
  header.serial_number = TRY(load_serial_number(txn, header.inode));
  return txn.build_record({get_bytes(header), std::as_bytes(std::span(key.name))});
}

Result<uint64_t> count_growing_names(ReconnectingConnection& connection) {
  uint64_t count = 0;
  TRY(visit_version1_names(connection, [&](const Version1Name& name) -> Result<void> {
    count += name.is_growing ? 1 : 0;
    return {};
  }));
  return count;
}

Result<uint64_t> rewrite_version1_names(Worker& worker) {
  uint64_t count = 0;
  TRY(visit_version1_names(worker.connection, [&](const Version1Name& name) {
    ++count;
    return worker.allocator->run([&] { return rewrite_name(worker, name); });
  }));
  return count;
}

}  // namespace poolfs
