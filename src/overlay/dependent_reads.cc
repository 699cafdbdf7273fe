#include "overlay/dependent_reads.h"

#include <algorithm>
#include <bit>

namespace poolfs {
namespace {

using Source = ValidatedReadBatch::Source;

// The bytes to read from each of a file's first extents.
constexpr std::array<size_t, 4> kExtentPrefixSizes = {128 << 10, 64 << 10, 32 << 10, 16 << 10};

// Takes the index from `bit_count` bits at byte `position` of a record.
constexpr Dependency select_index(size_t position, uint8_t bit_count, uint16_t scale) {
  return {.index_scale = scale,
          .first_candidate = static_cast<uint16_t>(position / kWordSize),
          .index = {static_cast<uint8_t>(position % kWordSize * 8), bit_count}};
}

// Loads the line or page whose index is at byte `position` of `record`.
void add_unit_words(ValidatedReadBatch& validated_batch, Source record, size_t position, Heap heap,
                    PartitionIndex partition) {
  Dependency unit = select_index(position, 32, kUnitSizes[heap]);
  const PoolOffset base = validated_batch.restrict_to_units(unit, heap, partition);
  validated_batch.add_dependent_words(record, unit, base, kUnitSizes[heap] / kWordSize);
}

// Takes the index from the inode slot hint of a name record, divided by `divisor`.
Dependency select_inode_slot(const Layout& layout, PartitionIndex partition, uint32_t divisor) {
  const int shift = std::countr_zero(divisor);
  Dependency slot = select_index(kInodeSlotHintOffset, 32 - shift, kWordSize);
  slot.index.first_bit += shift;
  slot.index_count = divide_up(layout.get_partition_bucket_count() * kWordsPerBucket, divisor);
  slot.first_index = to_integer(partition) * slot.index_count;
  return slot;
}

// Loads the first slot of either bucket that has the fingerprint of `hash`.
Source add_matching_slot(ValidatedReadBatch& validated_batch,
                         std::span<const PoolOperation, 2> bucket_loads, const KeyHash& hash) {
  const std::array buckets = {validated_batch.add_scan(bucket_loads[0]),
                              validated_batch.add_scan(bucket_loads[1])};
  Source slot;
  for (uint32_t position = 0; position < buckets.size(); ++position) {
    const Dependency match{
        .expected_value = static_cast<uint32_t>(make_slot_tag(hash.fingerprint, position)),
        .index_scale = kWordSize,
        .first_candidate = 1,
        .candidate_count = kSlotsPerBucket,
        .condition = {RecordReference::kBitCount, 64 - RecordReference::kBitCount}};
    slot = validated_batch.add_dependent_words(buckets[position], match,
                                               bucket_loads[position].offset, 1);
  }
  return {slot.index, 1};
}

// Reads the start of each of the first extents in the inode record, and its checksums. If those are
// index entries, their block count is 0, so the server skips the reads.
void add_content(ValidatedReadBatch& validated_batch, const Layout& layout,
                 PartitionIndex partition, Source inode_slot, Source inode_record) {
  const uint64_t first_unit = layout.get_first_unit(Heap::kData, partition);
  const PoolOffset first_block = layout.get_unit(Heap::kData, first_unit);
  for (size_t index = 0; index < kExtentPrefixSizes.size(); ++index) {
    // Reads `size_per_block` bytes for each block, where `base` is that of `first_block`.
    const auto add_read = [&](PoolOffset base, uint16_t size_per_block, size_t max_block_count) {
      constexpr int kShift = std::countr_zero(kBlockSize);
      const size_t position = sizeof(InodeRecord) + index * sizeof(Extent);
      Dependency extent = select_index(position + offsetof(Extent, target), 31, size_per_block);
      extent.index.first_bit += kShift;
      extent.condition = {8 * sizeof(Extent) - 1, 1};  // Extent::kUnwrittenBit is 0.
      extent.count = {offsetof(Extent, block_count) * 8, 32};
      extent.count_scale = size_per_block;
      extent.first_index = to_integer(first_block) / kBlockSize;
      extent.index_count = layout.get_partition_unit_count(Heap::kData);
      validated_batch.add_dependent_bytes(inode_record, extent, base,
                                          max_block_count * size_per_block, inode_slot);
    };
    const size_t size = kExtentPrefixSizes[index];
    add_read(first_block, kBlockSize, size / kBlockSize);
    if (!layout.has_checksums()) continue;
    add_read(layout.get_block_checksum(first_unit), kBlockChecksumSize, size / kBlockSize);
  }
}

void add_removal_words(ValidatedReadBatch& validated_batch, const Layout& layout,
                       PartitionIndex partition, Source name_record) {
  add_unit_words(validated_batch, name_record, offsetof(NameRecord, listing_page), Heap::kPage,
                 partition);
  const Dependency word = select_inode_slot(layout, partition, kSlotsPerReclaimWord);
  validated_batch.add_dependent_words(name_record, word, layout.get_reclaim_word(word.first_index),
                                      1);
}

// Returns the step that reads the record of a name.
std::optional<Source> add_lookup(ValidatedReadBatch& validated_batch, const Layout& layout,
                                 std::span<const PoolOperation, 2> bucket_loads, RecordKind kind,
                                 const KeyHash& hash, DependentReadScope read_scope) {
  Source slot = add_matching_slot(validated_batch, bucket_loads, hash);
  std::optional<Source> name_record;
  const PartitionIndex partition = hash.partition;
  if (kind == RecordKind::kName) {
    name_record = validated_batch.add_record(slot, Heap::kRecord, partition, true);
    if (read_scope >= DependentReadScope::kRemoval)
      add_removal_words(validated_batch, layout, partition, *name_record);
    const Dependency inode_slot = select_inode_slot(layout, partition, 1);
    slot = validated_batch.add_dependent_words(
        *name_record, inode_slot, layout.get_slot(SlotIndex{inode_slot.first_index}), 1);
  }
  validated_batch.add_record(slot, Heap::kData, partition);
  const Source record{validated_batch.add_record(slot, Heap::kRecord, partition).index, 1};
  if (kind == RecordKind::kName || kind == RecordKind::kInode) {
    add_unit_words(validated_batch, record, offsetof(InodeRecord, line), Heap::kLine, partition);
    if (read_scope == DependentReadScope::kContent)
      add_content(validated_batch, layout, partition, slot, record);
  }
  return name_record;
}

void add_inode_slot_hint(Transaction& txn, const ValidatedReadBatch& validated_batch,
                         std::optional<Source> name_record) {
  const Layout& layout = txn.get_layout();
  const auto unit =
      name_record ? validated_batch.get_output(*name_record) : std::span<const std::byte>();
  if (unit.empty()) return;
  const uint32_t inode_slot = view_as_array<uint32_t>(unit.subspan(kInodeSlotHintOffset)).front();
  if (inode_slot % kWordsPerBucket == 0 || inode_slot >= layout.get_table_word_count()) return;
  const EntryKey inode_key{RecordKind::kInode, view_as_array<NameRecord>(unit).front().inode};
  const KeyHash inode_hash = KeyHash::compute(layout, inode_key);
  const auto* loaded = validated_batch.find_word(layout.get_slot(SlotIndex{inode_slot}));
  if (loaded != nullptr &&
      get_slot_tag(loaded->word.value) / kProbePositionCount == inode_hash.fingerprint) {
    txn.get_connection().get_pool_context().slot_hints.insert(inode_hash.hint_hash,
                                                              SlotIndex{inode_slot});
  }
}

void add_key_slot_hint(Transaction& txn, const KeyHash& hash, uint32_t position,
                       std::span<const Word> words) {
  const uint64_t bucket = hash.get_bucket(txn.get_layout(), position);
  for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
    if (get_slot_tag(words[index].value) != make_slot_tag(hash.fingerprint, position)) continue;
    txn.get_connection().get_pool_context().slot_hints.insert(
        hash.hint_hash, SlotIndex{bucket * kWordsPerBucket + index});
  }
}

// A slot with a write intent still shows its old value.
bool may_hold_key(const KeyHash& hash, uint32_t position, std::span<const Word> bucket) {
  return std::ranges::any_of(bucket.subspan(1), [&](const Word& word) {
    return !is_clean(word) || get_slot_tag(word.value) == make_slot_tag(hash.fingerprint, position);
  });
}

}  // namespace

Result<void> scan_with_dependent_reads(Transaction& txn,
                                       std::span<const PoolOperation, 2> bucket_loads,
                                       RecordKind kind, const KeyHash& hash,
                                       DependentReadScope read_scope) {
  // Add the home bucket's version to the validated batch. For an inode it is the overwrite guard,
  // and for a name OverwriteDetector compares it.
  if (kind == RecordKind::kInode || read_scope >= DependentReadScope::kRemoval)
    txn.refresh(bucket_loads[0].offset);
  ValidatedReadBatch& validated_batch = txn.begin_validated_batch();
  const auto name_record =
      add_lookup(validated_batch, txn.get_layout(), bucket_loads, kind, hash, read_scope);
  TRY(txn.fetch_validated_batch());
  add_inode_slot_hint(txn, validated_batch, name_record);
  return {};
}

Result<void> fetch_entries(Transaction& txn, std::span<const EntryKey> keys,
                           std::vector<ScannedAbsence>* absences) {
  const Layout& layout = txn.get_layout();
  struct Lookup {
    KeyHash hash;
    std::array<std::array<Word, kWordsPerBucket>, 2> buckets;
    std::optional<Source> name_record;
  };
  std::pmr::vector<Lookup> lookups(keys.size(), txn.get_arena());
  ValidatedReadBatch& validated_batch = txn.begin_validated_batch();
  for (size_t index = 0; index < keys.size(); ++index) {
    auto& [hash, buckets, name_record] = lookups[index];
    hash = KeyHash::compute(layout, keys[index]);
    const std::array loads = {
        PoolOperation::make_load(layout.get_bucket(hash.home_bucket), buckets[0]),
        PoolOperation::make_load(layout.get_bucket(hash.second_bucket), buckets[1])};
    name_record = add_lookup(validated_batch, layout, loads, keys[index].kind, hash,
                             DependentReadScope::kMetadata);
  }
  TRY(txn.fetch_validated_batch());
  for (const auto& [hash, buckets, name_record] : lookups) {
    for (const uint32_t position : {0, 1})
      add_key_slot_hint(txn, hash, position, buckets[position]);
    add_inode_slot_hint(txn, validated_batch, name_record);
  }
  for (size_t index = 0; absences != nullptr && index < keys.size(); ++index) {
    const auto& [hash, buckets, name_record] = lookups[index];
    const Word& version = buckets[0][0];
    if (is_clean(version) && (version.value & ~make_mask(kFirstOverflowPosition)) == 0 &&
        !may_hold_key(hash, 0, buckets[0]) && !may_hold_key(hash, 1, buckets[1])) {
      absences->push_back({index, layout.get_bucket(hash.home_bucket), version});
    }
  }
  return {};
}

}  // namespace poolfs
