#include "overlay/table.h"

#include <sys/stat.h>

#include <bit>

#include "format/checksums.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

constexpr uint64_t kBucketSize = kWordsPerBucket * kWordSize;

struct Bucket {
  uint64_t index = 0;
  uint32_t position = 0;
  std::array<Word, kWordsPerBucket> words;

  SlotIndex get_slot(uint32_t word_index) const {
    return SlotIndex{index * kWordsPerBucket + word_index};
  }
};

PoolOffset get_bucket_version_address(const Transaction& txn, const KeyHash& hash) {
  return txn.get_layout().get_bucket(hash.home_bucket);
}

PoolOperation prepare_load(const Transaction& txn, const KeyHash& hash, uint32_t position,
                           Bucket& bucket) {
  bucket.index = hash.get_bucket(txn.get_layout(), position);
  bucket.position = position;
  return PoolOperation::make_load(txn.get_layout().get_bucket(bucket.index), bucket.words);
}

// Completes the transactions that have a write intent in a slot of `bucket`. Such a slot still
// shows its old value, although its transaction may have committed the key that the caller seeks.
Result<void> resolve_slots(Transaction& txn, Bucket& bucket) {
  for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
    Word& word = bucket.words[index];
    if (is_clean(word)) [[likely]]
      continue;
    word = TRY(txn.resolve(txn.get_layout().get_slot(bucket.get_slot(index)), word));
  }
  return {};
}

// Loads both candidate buckets, and returns the home bucket's version as it was before any slot was
// loaded. With a later version, an insertion during the scan could go unnoticed (R5). With a
// `kind`, a remote host also fetches the record that it is looking for.
Result<Word> load_candidates(Transaction& txn, const KeyHash& hash, std::array<Bucket, 2>& buckets,
                             std::optional<RecordKind> kind = {},
                             DependentReadScope read_scope = {}) {
  const PoolOperation second_load = prepare_load(txn, hash, 1, buckets[1]);
  const std::array loads = {PoolOperation::make_prefetch(second_load.offset, kBucketSize),
                            prepare_load(txn, hash, 0, buckets[0]), second_load};
  TRY(kind && txn.get_connection().is_remote()
          ? scan_with_dependent_reads(txn, std::span(loads).last<2>(), *kind, hash, read_scope)
          : txn.execute_loads(loads));
  while (!is_clean(buckets[0].words[0])) {
    TRY(txn.resolve(get_bucket_version_address(txn, hash), buckets[0].words[0]));
    TRY(txn.execute_loads(loads));
  }
  for (Bucket& bucket : buckets) TRY(resolve_slots(txn, bucket));
  return buckets[0].words[0];
}

// Fills in `entry` from `slot`, which the caller has added to the read set.
Result<void> read_slot(Transaction& txn, SlotIndex slot, uint64_t value, TableEntry& entry) {
  entry.slot = slot;
  entry.position = get_slot_position(value);
  entry.reference = RecordReference(value);
  entry.record = TRY(txn.copy_record(txn.get_layout().get_slot(slot), entry.reference));
  Result<void> result = verify_record(txn.get_layout(), entry.record);
  // Some callers replace or skip a damaged record, so run_transaction() would not see the error.
  if (!result && txn.get_connection().begin_page_repair()) [[unlikely]]
    return request_retry(RetryReason::kConflict);
  return result;
}

Result<bool> match_slot(Transaction& txn, const EntryKey& key, SlotIndex slot, TableEntry& entry) {
  const uint64_t value = TRY(txn.load(txn.get_layout().get_slot(slot)));
  if (value == 0 || get_slot_tag(value) / kProbePositionCount != entry.hash.fingerprint)
    return false;
  TRY(read_slot(txn, slot, value, entry));
  entry.is_present = TRY(decode_key(entry.record)) == key;
  return entry.is_present;
}

Result<bool> match_bucket(Transaction& txn, const EntryKey& key, const Bucket& bucket,
                          TableEntry& entry) {
  const uint64_t tag = make_slot_tag(entry.hash.fingerprint, bucket.position);
  for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
    const Word& word = bucket.words[index];
    if (get_slot_tag(word.value) != tag || word.value == 0) continue;
    const SlotIndex slot = bucket.get_slot(index);
    TRY(txn.add_slot_to_read_set(txn.get_layout().get_slot(slot), word));
    if (!TRY(match_slot(txn, key, slot, entry))) continue;
    txn.get_connection().get_pool_context().slot_hints.insert(entry.hash.hint_hash, slot);
    return true;
  }
  return false;
}

Result<bool> match_overflow(Transaction& txn, const EntryKey& key, uint64_t bucket_version_value,
                            TableEntry& entry) {
  auto positions = static_cast<uint32_t>(bucket_version_value & ~make_mask(kFirstOverflowPosition));
  if (positions == 0) return false;
  std::pmr::vector<Bucket> buckets(std::popcount(positions), txn.get_arena());
  std::pmr::vector<PoolOperation> loads(txn.get_arena());
  for (Bucket& bucket : buckets) {
    loads.push_back(prepare_load(txn, entry.hash, std::countr_zero(positions), bucket));
    positions &= positions - 1;
  }
  txn.get_connection().add_count(Counter::kOverflowProbes, buckets.size());
  txn.get_connection().add_count(Counter::kBucketsRead, buckets.size());
  TRY(txn.execute_loads(loads));
  for (Bucket& bucket : buckets) {
    TRY(resolve_slots(txn, bucket));
    if (TRY(match_bucket(txn, key, bucket, entry))) return true;
  }
  return false;
}

// Sets entry.slot to a free slot of the emptiest of `buckets`, or to 0.
void choose_free_slot(Transaction& txn, std::span<const Bucket> buckets, TableEntry& entry) {
  entry.slot = SlotIndex{0};
  int most_free_count = 0;
  for (const Bucket& bucket : buckets) {
    uint32_t free_mask = 0;
    for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
      free_mask |= uint32_t{bucket.words[index].value == 0} << index;
    }
    for (; std::popcount(free_mask) > most_free_count; free_mask &= free_mask - 1) {
      const int index = std::countr_zero(free_mask);
      const PoolOffset address = txn.get_layout().get_slot(bucket.get_slot(index));
      if (txn.is_in_write_set(address)) continue;
      most_free_count = std::popcount(free_mask);
      entry.slot = bucket.get_slot(index);
      entry.position = bucket.position;
      txn.cache_word(address, bucket.words[index]);
    }
  }
}

Result<void> find_free_slot(Transaction& txn, TableEntry& entry) {
  std::array<Bucket, 2> buckets;
  TRY(load_candidates(txn, entry.hash, buckets));
  choose_free_slot(txn, buckets, entry);
  for (uint32_t position = kFirstOverflowPosition; entry.slot == SlotIndex{0}; ++position) {
    if (position == kProbePositionCount) {
      txn.get_connection().add_count(Counter::kNoTableSpace);
      return make_error(ENOSPC, "the pool's overlay table has no free slot");
    }
    const PoolOperation load = prepare_load(txn, entry.hash, position, buckets[0]);
    TRY(txn.execute_loads({&load, 1}));
    TRY(resolve_slots(txn, buckets[0]));
    choose_free_slot(txn, std::span(buckets).first(1), entry);
  }
  return {};
}

// Returns nothing unless every slot of both candidate buckets has a hint.
std::optional<std::array<Bucket, 2>> find_hinted_buckets(Transaction& txn, const KeyHash& hash) {
  MetadataCache* metadata_cache = txn.get_connection().get_pool_context().metadata_cache.get();
  if (metadata_cache == nullptr) return std::nullopt;
  std::array<Bucket, 2> buckets;
  for (uint32_t position = 0; position < buckets.size(); ++position) {
    const PoolOffset address = prepare_load(txn, hash, position, buckets[position]).offset;
    for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
      const auto word = metadata_cache->words.find(get_word_address(address, index));
      if (!word) return std::nullopt;
      buckets[position].words[index] = *word;
    }
  }
  return buckets;
}

bool has_fingerprint(const Bucket& bucket, const KeyHash& hash) {
  return std::ranges::any_of(std::span(bucket.words).subspan(1), [&](const Word& word) {
    return get_slot_tag(word.value) == make_slot_tag(hash.fingerprint, bucket.position);
  });
}

// Assumes that the key of `entry` is absent, which saves a remote insertion its lookup. The next
// batch checks that in the order that R5 requires: it gives the home bucket's version a known
// transaction ID, and then scans both buckets on the server. An insertion by another host either
// precedes the scan, which finds it, or changes the version, which fails the commit.
//
// The free slot is a guess. If it is wrong, the same batch has fetched both buckets for the second
// attempt. Returns false if the caller must scan.
bool assume_absence(Transaction& txn, TableEntry& entry) {
  if (!txn.can_assume()) return false;
  const Layout& layout = txn.get_layout();
  if (const auto buckets = find_hinted_buckets(txn, entry.hash)) {
    if (has_fingerprint(buckets->front(), entry.hash) ||
        has_fingerprint(buckets->back(), entry.hash))
      return false;
    choose_free_slot(txn, *buckets, entry);
  } else {
    const uint64_t choice = txn.get_connection().generate_random() % (2 * kSlotsPerBucket);
    entry.position = choice % 2;
    entry.slot =
        SlotIndex{entry.hash.get_bucket(layout, entry.position) * kWordsPerBucket + 1 + choice / 2};
  }
  const PoolOffset bucket_version = get_bucket_version_address(txn, entry.hash);
  if (entry.slot == SlotIndex{0} || txn.is_in_read_set(bucket_version) ||
      txn.is_in_read_set(layout.get_slot(entry.slot)) ||
      find_recent_word(txn.get_connection(), bucket_version).value_or(Word{}).value != 0) {
    return false;
  }
  txn.assume_value(bucket_version, 0);  // No key of this home is at an overflow position.
  for (const uint32_t position : {0, 1}) {
    const PoolOffset bucket = layout.get_bucket(entry.hash.get_bucket(layout, position));
    txn.assume_no_match({bucket + kWordSize, kSlotsPerBucket * kWordSize},
                        make_slot_tag(entry.hash.fingerprint, position)
                            << RecordReference::kBitCount,
                        ~make_mask(RecordReference::kBitCount));
    txn.refresh(bucket, kWordsPerBucket);
  }
  txn.assume_value(layout.get_slot(entry.slot), 0);
  return true;
}

Result<void> claim_slot(Transaction& txn, TableEntry& entry) {
  const Layout& layout = txn.get_layout();
  if (!entry.is_guarded) {
    if (const auto buckets = find_hinted_buckets(txn, entry.hash))
      choose_free_slot(txn, *buckets, entry);
  }
  if (entry.slot == SlotIndex{0} || txn.is_in_write_set(layout.get_slot(entry.slot))) {
    TRY(find_free_slot(txn, entry));
  }
  if (TRY(txn.load(layout.get_slot(entry.slot))) != 0) {
    TRY(find_free_slot(txn, entry));
    if (TRY(txn.load(layout.get_slot(entry.slot))) != 0)
      return request_retry(RetryReason::kConflict);
  }
  const bool is_overflow = entry.position >= kFirstOverflowPosition;
  if (entry.is_guarded || is_overflow) {
    const PoolOffset bucket_version = get_bucket_version_address(txn, entry.hash);
    TRY(txn.store(bucket_version,
                  TRY(txn.load(bucket_version)) | uint64_t{is_overflow} << entry.position));
  }
  txn.get_connection().get_pool_context().slot_hints.insert(entry.hash.hint_hash, entry.slot);
  return {};
}

bool should_use_slot_hint(Transaction& txn, SlotIndex slot, DependentReadScope read_scope) {
  const PoolOffset address = txn.get_layout().get_slot(slot);
  if (!txn.get_connection().is_remote() || txn.is_in_read_set(address)) return true;
  const auto hint = txn.find_cached_record(address);
  if (!hint || read_scope < DependentReadScope::kLastName) return hint.has_value();
  const auto name = decode_name(hint->bytes);
  return name && !S_ISREG(uint32_t{name->record.type} << kTypeShift);
}

// A slot hint does not show that the key exists, since a failed insertion leaves one too. So this
// also tests the cached word of that slot.
bool is_probably_absent(Transaction& txn, std::optional<SlotIndex> hinted_slot,
                        const KeyHash& hash) {
  if (!hinted_slot) return true;
  const auto word = find_recent_word(txn.get_connection(), txn.get_layout().get_slot(*hinted_slot));
  return word &&
         (word->value == 0 || get_slot_tag(word->value) / kProbePositionCount != hash.fingerprint);
}

std::string encode_cache_key(const EntryKey& key) {
  return fmt::format("{} {} {} {}", static_cast<int>(key.kind), to_integer(key.owner),
                     key.partition ? to_integer(*key.partition) : kMaxPartitionCount, key.name);
}

// Uses a cached absence of `key` only if another round trip follows and validates it: a commit, or
// the lookup of a base inode. A plain miss scans, which takes one round trip like a validation, and
// cannot be stale.
Result<bool> match_cached_absence(Transaction& txn, const EntryKey& key, TableEntry& entry) {
  MetadataCache* metadata_cache = txn.get_connection().get_pool_context().metadata_cache.get();
  if (metadata_cache == nullptr || !(txn.get_worker() || is_base_inode(key.owner))) return false;
  const auto absence = metadata_cache->absences.find(encode_cache_key(key));
  const PoolOffset bucket_version = get_bucket_version_address(txn, entry.hash);
  if (!absence || metadata_cache->words.find(bucket_version) != absence->guard) return false;
  TRY(txn.add_to_read_set(bucket_version, absence->guard));
  entry.slot = absence->free_slot;
  entry.position = absence->position;
  return true;
}

}  // namespace

void prefetch_entry(Transaction& txn, const EntryKey& key) {
  const Layout& layout = txn.get_layout();
  const auto hash = KeyHash::compute(layout, key);
  txn.prefetch_memory({layout.get_bucket(hash.home_bucket), kBucketSize});
  txn.prefetch_memory({layout.get_bucket(hash.second_bucket), kBucketSize});
}

TableEntry make_unique_entry(const Layout& layout, const EntryKey& key) {
  TableEntry entry;
  entry.hash = KeyHash::compute(layout, key);
  return entry;
}

void prefetch_unique_entry(Transaction& txn, const EntryKey& key) {
  const Layout& layout = txn.get_layout();
  const auto hash = KeyHash::compute(layout, key);
  txn.refresh(layout.get_bucket(hash.home_bucket), kWordsPerBucket);
  txn.refresh(layout.get_bucket(hash.second_bucket), kWordsPerBucket);
}

Result<TableEntry> find_entry(Transaction& txn, const EntryKey& key,
                              DependentReadScope read_scope) {
  ReconnectingConnection& connection = txn.get_connection();
  TableEntry entry = make_unique_entry(txn.get_layout(), key);
  entry.is_guarded = true;
  const auto hinted_slot = connection.get_pool_context().slot_hints.find(entry.hash.hint_hash);
  if (hinted_slot && should_use_slot_hint(txn, *hinted_slot, read_scope) &&
      TRY(match_slot(txn, key, *hinted_slot, entry))) {
    return entry;
  }
  if (TRY(match_cached_absence(txn, key, entry))) return entry;
  if (read_scope == DependentReadScope::kInsertion &&
      is_probably_absent(txn, hinted_slot, entry.hash) && assume_absence(txn, entry))
    return entry;

  const size_t read_set_size = txn.get_read_set_size();
  connection.add_count(Counter::kTableLookups);
  connection.add_count(Counter::kBucketsRead, 2);
  std::array<Bucket, 2> buckets;
  const Word bucket_version = TRY(load_candidates(txn, entry.hash, buckets, key.kind, read_scope));
  for (const Bucket& bucket : buckets) {
    if (TRY(match_bucket(txn, key, bucket, entry))) return entry;
  }
  if (TRY(match_overflow(txn, key, bucket_version.value, entry))) return entry;

  // If the scan added the slot of another key with this fingerprint, that word may be newer than
  // the instant of the miss, and the body may use it later. The read set then needs a validation.
  if (txn.get_read_set_size() != read_set_size) txn.require_validation();
  TRY(txn.add_bucket_version_to_read_set(get_bucket_version_address(txn, entry.hash),
                                         bucket_version));
  choose_free_slot(txn, buckets, entry);
  // The absence of an overlay inode is not cached. Its insertion does not write the bucket version,
  // so the cached absence would still validate afterwards.
  const auto& metadata_cache = connection.get_pool_context().metadata_cache;
  if (metadata_cache && (key.kind != RecordKind::kInode || is_base_inode(key.owner))) {
    metadata_cache->absences.insert(encode_cache_key(key),
                                    {bucket_version, entry.slot, entry.position});
  }
  return entry;
}

Result<TableEntry> find_damaged_entry(Transaction& txn, const EntryKey& key) {
  const Layout& layout = txn.get_layout();
  TableEntry entry = make_unique_entry(layout, key);
  const uint64_t positions = TRY(txn.load(get_bucket_version_address(txn, entry.hash))) |
                             make_mask(kFirstOverflowPosition);
  int match_count = 0;
  for (uint32_t position = 0; position < kProbePositionCount; ++position) {
    if (extract_bits(positions, position, 1) == 0) continue;
    const uint64_t bucket = entry.hash.get_bucket(layout, position);
    for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
      const SlotIndex slot{bucket * kWordsPerBucket + index};
      const uint64_t value = TRY(txn.load(layout.get_slot(slot)));
      if (value == 0 || get_slot_tag(value) != make_slot_tag(entry.hash.fingerprint, position))
        continue;
      ++match_count;
      entry.slot = slot;
      entry.position = position;
      entry.reference = RecordReference(value);
    }
  }
  if (match_count != 1) {
    return make_corruption_error(
        "{} table slots have the tag of a damaged record; see `poolfs fsck --help`", match_count);
  }
  entry.is_present = true;
  return entry;
}

Result<TableEntry> load_entry_at(Transaction& txn, SlotIndex slot) {
  const uint64_t value = TRY(txn.load(txn.get_layout().get_slot(slot)));
  TableEntry entry;
  if (value == 0) return entry;
  TRY(read_slot(txn, slot, value, entry));
  EntryKey key = TRY(decode_key(entry.record));
  key.partition = txn.get_layout().get_partition(slot);
  entry.hash = KeyHash::compute(txn.get_layout(), key);
  entry.is_present = true;
  return entry;
}

Result<void> add_entry_to_write_set(Transaction& txn, const TableEntry& entry) {
  return txn.add_to_write_set(entry.is_present ? txn.get_layout().get_slot(entry.slot)
                                               : get_bucket_version_address(txn, entry.hash));
}

Result<Word> load_guard(Transaction& txn, const TableEntry& entry) {
  return txn.load_original(get_bucket_version_address(txn, entry.hash));
}

Result<void> invalidate_guard(Transaction& txn, const TableEntry& entry) {
  return txn.add_to_write_set(get_bucket_version_address(txn, entry.hash));
}

Result<void> store_entry(Transaction& txn, TableEntry& entry, RecordReference reference,
                         std::span<const std::byte> record) {
  if (!entry.is_present) TRY(claim_slot(txn, entry));
  entry.is_present = true;
  entry.reference = reference;
  entry.record = record;
  const PoolOffset address = txn.get_layout().get_slot(entry.slot);
  const uint64_t tag = make_slot_tag(entry.hash.fingerprint, entry.position);
  txn.cache_copy(address, TRY(reference.locate(txn.get_layout())), record);
  return txn.store(address, tag << RecordReference::kBitCount | reference.get_value());
}

Result<void> remove_entry(Transaction& txn, TableEntry& entry) {
  const Layout& layout = txn.get_layout();
  TRY(txn.store(layout.get_slot(entry.slot), 0));
  entry.is_present = false;
  if (entry.position < kFirstOverflowPosition) return {};

  const PoolOffset bucket_version = get_bucket_version_address(txn, entry.hash);
  const PoolOffset bucket = layout.get_bucket(static_cast<uint64_t>(entry.slot) / kWordsPerBucket);
  txn.refresh(bucket_version);
  txn.refresh(bucket, kWordsPerBucket);
  TRY(txn.add_to_write_set(bucket_version));
  for (uint32_t index = 1; index < kWordsPerBucket; ++index) {
    if (get_slot_position(TRY(txn.load(get_word_address(bucket, index)))) == entry.position)
      return {};
  }
  return txn.store(bucket_version,
                   TRY(txn.load(bucket_version)) & ~(uint64_t{1} << entry.position));
}

void prefetch_reclaim_bit(Transaction& txn, SlotIndex slot) {
  txn.refresh(get_reclaim_word(txn.get_layout(), slot));
}

Result<void> set_reclaim_bit(Transaction& txn, SlotIndex slot, bool is_set) {
  const auto index = static_cast<uint64_t>(slot);
  const PoolOffset address = get_reclaim_word(txn.get_layout(), slot);
  const uint64_t bit = uint64_t{1} << (index % kSlotsPerReclaimWord);
  const uint64_t bits = TRY(txn.load(address));
  return txn.store(address, is_set ? bits | bit : bits & ~bit);
}

}  // namespace poolfs
