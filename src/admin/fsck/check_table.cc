// The part of fsck that checks the overlay table.
#include <sys/stat.h>

#include <algorithm>

#include "admin/fsck/check_pass.h"
#include "fs/directory/placement.h"
#include "fs/reclaim/reclaim.h"
#include "txn/record_batch.h"

namespace poolfs {
namespace {

std::string describe_entry(SlotIndex slot, std::span<const std::byte> record) {
  std::string slot_text = fmt::format("table slot {}", static_cast<uint64_t>(slot));
  const auto key = decode_key(record);
  if (!key) return slot_text;
  if (key->kind == RecordKind::kName) {
    return fmt::format("entry {:?} of directory {} ({})", key->name, to_integer(key->owner),
                       slot_text);
  }
  if (key->kind == RecordKind::kCacheTree) {
    return fmt::format("cache tree {} ({})", to_integer(key->owner), slot_text);
  }
  if (key->kind == kImageRecordKind)
    return fmt::format("image {} ({})", to_integer(key->owner), slot_text);
  if (key->kind == kImageHolderRecordKind)
    return fmt::format("holders of image {} ({})", to_integer(key->owner) >> 32, slot_text);
  if (key->kind == RecordKind::kExtendedAttributes) {
    return fmt::format("extended attributes of inode {} ({})", to_integer(key->owner), slot_text);
  }
  return fmt::format("{}inode {} ({})", key->kind == RecordKind::kLocks ? "locks of " : "",
                     to_integer(key->owner), slot_text);
}

}  // namespace

Result<void> CheckPass::scan_buckets(uint64_t first_bucket, uint64_t bucket_count) {
  std::vector<Word> words(bucket_count * kWordsPerBucket);
  TRY(load_words(connection_, layout_.get_bucket(first_bucket), words));
  RecordBatch records;
  std::vector<SlotIndex> slots;
  std::vector<PoolOperation> comparisons;
  for (size_t index = 0; index < words.size(); ++index) {
    if (words[index].value == 0) continue;
    const SlotIndex slot{first_bucket * kWordsPerBucket + index};
    if (index % kWordsPerBucket == 0) {
      bucket_versions_[first_bucket + index / kWordsPerBucket].first = words[index].value;
    } else if (const auto result = records.add_record(layout_, words[index].value)) {
      slots.push_back(slot);
      comparisons.push_back(PoolOperation::make_compare(layout_.get_slot(slot), words[index]));
    } else {
      TRY(record_error(result, true, [&] { return describe_entry(slot, {}); }));
    }
  }
  std::vector<PoolOperation> batch = records.make_reads();
  batch.insert(batch.end(), comparisons.begin(), comparisons.end());
  TRY(connection_.execute_reads(batch));
  if (connection_.is_remote()) TRY(prefetch_inode_trees(std::span(batch).first(slots.size())));

  for (size_t index = 0; index < slots.size(); ++index) {
    const PoolOperation& comparison = batch[slots.size() + index];
    if (comparison.observed != comparison.expected) {
      is_disturbed_ = true;
      if (should_check_data(slots[index])) unverified_slots_.insert(slots[index]);
      continue;
    }
    auto record = RecordBatch::get_record(batch[index]);
    const auto describe_object = [&] { return describe_entry(slots[index], record); };
    const Result<void> local_result = [&]() -> Result<void> {
      if (convert_record_) record = TRY(convert_record_(record));
      return check_slot(slots[index], comparison.expected.value, record);
    }();
    TRY(record_error(local_result, true, describe_object));
    const Result<void> result =
        local_result ? account_entry(slots[index], comparison.expected, record) : Result<void>();
    TRY(record_error(result, false, describe_object));
    if (!local_result || !result) suspect_slots_.push_back(slots[index]);
    if (!local_result && !verify_record(layout_, record))
      damaged_slots_.push_back({slots[index], comparison.expected});
  }
  return {};
}

Result<void> CheckPass::prefetch_inode_trees(std::span<const PoolOperation> record_reads) {
  for (const PoolOperation& read : record_reads) {
    const std::span<const std::byte> record = RecordBatch::get_record(read);
    const Result<EntryKey> key = decode_key(record);
    if (!key || key->kind != RecordKind::kInode) continue;
    if (const auto inode = decode_inode(layout_, record)) loader_.add_inode(*inode);
  }
  return loader_.prefetch_trees();
}

Result<void> CheckPass::check_slot(SlotIndex slot, uint64_t value,
                                   std::span<const std::byte> record) {
  TRY(verify_record(layout_, record));
  EntryKey key = TRY(decode_key(record));
  // check_name() and check_copies() decide whether these belong to the partition of their slot.
  if (key.kind == RecordKind::kName ||
      (key.kind == RecordKind::kInode &&
       TRY(decode_inode(layout_, record)).record.is_distributed())) {
    key.partition = layout_.get_partition(slot);
  }
  const auto hash = KeyHash::compute(layout_, key);
  const uint32_t position = get_slot_position(value);
  if (get_slot_tag(value) != make_slot_tag(hash.fingerprint, position) ||
      hash.get_bucket(layout_, position) != static_cast<uint64_t>(slot) / kWordsPerBucket) {
    return make_corruption_error("the key of its record does not hash to this slot");
  }
  if (layout_.get_partition(TRY(RecordReference(value).locate(layout_))) != hash.partition)
    return make_corruption_error("its record is in another partition");
  if (key.kind == RecordKind::kName) {
    TRY(decode_name(record));
  } else if (key.kind == RecordKind::kLocks) {
    TRY(decode_locks(layout_, record));
  } else if (key.kind == RecordKind::kExtendedAttributes) {
    TRY(decode_attribute_record(record));
  } else if (key.kind == RecordKind::kCacheTree) {
    TRY(decode_cache_tree(record));
  } else if (key.kind == kImageRecordKind) {
    TRY(decode_image_record(record));
  } else if (key.kind == kImageHolderRecordKind) {
    TRY(decode_image_holders(record));
  } else {
    TRY(decode_inode(layout_, record));
  }
  if (position >= kFirstOverflowPosition)
    bucket_versions_[hash.home_bucket].second |= uint64_t{1} << position;
  // A name must also be unique across partitions.
  const auto key_hash = key.kind == RecordKind::kName && layout_.is_partitioned()
                            ? KeyHash::compute(layout_, {key.kind, key.owner, key.name})
                            : hash;
  key_hashes_.emplace_back(key_hash.hint_hash,
                           key_hash.home_bucket << kMaxFingerprintBits | key_hash.fingerprint);
  return {};
}

Result<void> CheckPass::account_entry(SlotIndex slot, const Word& word,
                                      std::span<const std::byte> record) {
  ++counts_.used_table_slots;
  const EntryKey key = TRY(decode_key(record));
  const RecordReference reference(word.value);
  if (key.kind == RecordKind::kInode) {
    const DecodedInode inode = TRY(decode_inode(layout_, record));
    if (inode.record.is_distributed()) TRY(account_copy(inode.record, record, slot));
    if (inode.record.needs_reclamation() &&
        layout_.get_partition(slot) == layout_.get_home_partition(key.owner))
      slots_to_reclaim_.push_back(slot);
    return account_inode(inode, slot, word);
  }
  TRY(owner_counts_.claim_record(reference, &HeapAccount::live));
  if (key.kind == RecordKind::kName) return account_name(TRY(decode_name(record)), reference);
  if (key.kind == RecordKind::kCacheTree && key.name.empty()) {
    const CacheTreeRecord tree = TRY(decode_cache_tree(record));
    cache_tree_roots_[tree.index] = tree.root;
  }
  if (key.kind == kImageRecordKind)
    attached_images_[static_cast<uint32_t>(key.owner)].record = TRY(decode_image_record(record));
  if (key.kind == kImageHolderRecordKind)
    held_image_indices_.insert(TRY(decode_image_holders(record)).record.image_index);
  if (key.kind == RecordKind::kExtendedAttributes) --missing_attribute_counts_[key.owner];
  if (key.name.starts_with('\0')) slots_to_reclaim_.push_back(slot);
  return {};
}

Result<void> CheckPass::account_name(const DecodedName& name, RecordReference reference) {
  const NameRecord& record = name.record;
  names_.push_back(
      {record, reference,
       layout_.is_partitioned() ? hash_name(layout_, record.parent, name.name) : NameHash{}});
  ++inodes_[record.parent].name_record_count;
  const auto count_name = [&](InodeNumber inode, uint32_t type, int count) {
    if (has_inode_summary(inode, type) && get_image_index(inode) == 0)
      inodes_[inode].name_count += count;
    InodeSummary& parent = inodes_[record.parent];
    parent.entry_count += count;
    parent.subdirectory_count += S_ISDIR(type) ? count : 0;
  };
  std::optional<ImageEntry> hidden_entry;
  if (is_base_inode(record.parent)) {
    hidden_entry = TRY(image_.find_entry(
        connection_, TRY(image_.read_inode(connection_, record.parent)), name.name));
  }
  if (hidden_entry) count_name(hidden_entry->inode, hidden_entry->type, -1);
  if (record.inode == kNoInode) {
    return hidden_entry ? Result<void>()
                        : make_corruption_error("the whiteout hides no base entry");
  }
  ++counts_.name_count;
  const uint32_t type = uint32_t{record.type} << kTypeShift;
  count_name(record.inode, type, 1);
  if (S_ISDIR(type) && get_image_index(record.inode) == 0) {
    inodes_[record.inode].naming_directory = record.parent;
    inodes_[record.inode].name = name.name;
  }
  return {};
}

Result<void> CheckPass::check_bucket_versions_and_keys() {
  for (const auto& [bucket, bucket_version] : bucket_versions_) {
    if (bucket_version.first != bucket_version.second) {
      return make_corruption_error(
          "the bucket version of bucket {} is {:#x}, but its overflow entries require {:#x}",
          bucket, bucket_version.first, bucket_version.second);
    }
  }
  std::ranges::sort(key_hashes_);
  if (const auto duplicate = std::ranges::adjacent_find(key_hashes_);
      duplicate != key_hashes_.end()) {
    return make_corruption_error("a key with home bucket {} has two entries",
                                 duplicate->second >> kMaxFingerprintBits);
  }
  key_hashes_ = decltype(key_hashes_)();
  return {};
}

Result<void> CheckPass::check_reclaim_bitmap() {
  const auto slots = TRY(scan_reclaim_bitmap(connection_, 0, layout_.get_reclaim_word_count()));
  std::vector<SlotIndex> differences;
  std::ranges::set_symmetric_difference(slots, slots_to_reclaim_, std::back_inserter(differences));
  if (differences.empty()) return {};
  return make_corruption_error("the bit of table slot {} does not match its entry",
                               static_cast<uint64_t>(differences.front()));
}

}  // namespace poolfs
