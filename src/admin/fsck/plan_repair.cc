// Derives the steps of drop_records.h from an exact pass.
#include "admin/fsck/check_pass.h"

namespace poolfs {
namespace {

bool is_slot_of_key(const Layout& layout, const SlotWord& slot, const EntryKey& key) {
  const auto hash = KeyHash::compute(layout, key);
  const uint32_t position = get_slot_position(slot.word.value);
  return get_slot_tag(slot.word.value) == make_slot_tag(hash.fingerprint, position) &&
         hash.get_bucket(layout, position) == static_cast<uint64_t>(slot.slot) / kWordsPerBucket;
}

}  // namespace

// Returns no entries if the image is damaged there.
Result<std::vector<DirectoryEntry>> CheckPass::list_base_entries(InodeNumber directory) {
  if (!is_base_inode(directory)) return {};
  auto entries = image_.read_inode(connection_, directory).and_then([&](const ImageInode& inode) {
    return image_.list_entries(connection_, inode);
  });
  if (is_corruption(entries)) return {};
  return entries;
}

// True if the damaged name in `slot` referred to the base inode of `entry`, which has the same key.
// The inode's link count must leave room for that name. That alone would also fit an inode whose
// new name is damaged too, so one of the record's two references to it must be intact.
Result<bool> CheckPass::is_name_of_base_inode(const SlotWord& slot, const DirectoryEntry& entry) {
  const auto summary = inodes_.find(entry.inode);
  if (summary == inodes_.end() || !summary->second.record) return false;
  const InodeRecord& inode = *summary->second.record;
  const Result<ImageInode> base = image_.read_inode(connection_, entry.inode);
  if (is_corruption(base)) return false;
  const int64_t base_name_count = get_base_name_count(TRY(base));
  if (summary->second.name_count + base_name_count > inode.link_count) return false;
  NameRecord record;
  TRY(connection_.read_bytes(TRY(RecordReference(slot.word.value).locate(layout_)),
                             get_writable_bytes(record)));
  return record.inode == entry.inode || record.serial_number == inode.get_serial_number();
}

// A damaged name hides the base entry whose key hashes to its slot. The counts of the directory
// confirm that, and show whether all its damaged names can be dropped: a subdirectory would be
// missing from its count, and a whiteout would add less to the entry count.
Result<void> CheckPass::plan_name_drops(std::vector<RepairStep>& steps) {
  std::unordered_map<uint64_t, SlotWord> slots_by_value;
  for (const SlotWord& slot : damaged_slots_)
    slots_by_value[kHasRecord | RecordReference(slot.word.value).get_value()] = slot;
  std::map<InodeNumber, std::vector<ListingSlot>> slots_by_directory;
  for (const ListingSlot& slot : listing_slots_) {
    if (slots_by_value.contains(slot.value)) slots_by_directory[slot.directory].push_back(slot);
  }
  for (const auto& [directory, listing_slots] : slots_by_directory) {
    const std::vector<DirectoryEntry> base_entries = TRY(list_base_entries(directory));
    InodeSummary summary = inodes_[directory];
    std::vector<DamagedName> names;
    for (const ListingSlot& listing_slot : listing_slots) {
      const SlotWord& slot = slots_by_value[listing_slot.value];
      DamagedName name{slot.slot,
                       directory,
                       {static_cast<uint32_t>(listing_slot.position / kWordsPerPage),
                        static_cast<uint32_t>(listing_slot.position % kWordsPerPage)}};
      ++summary.entry_count;
      ++summary.name_record_count;
      for (const DirectoryEntry& entry : base_entries) {
        if (!is_slot_of_key(
                layout_, slot,
                {RecordKind::kName, directory, entry.name, layout_.get_partition(slot.slot)}))
          continue;
        name.hidden_base_name = entry.name;
        --summary.entry_count;
        if (TRY(is_name_of_base_inode(slot, entry))) {
          name.base_inode = entry.inode;
          continue;
        }
        summary.subdirectory_count -= S_ISDIR(entry.type) ? 1 : 0;
      }
      names.push_back(name);
    }
    if (has_matching_counts(summary)) steps.insert(steps.end(), names.begin(), names.end());
  }
  return {};
}

// Removes one name of each file. Nothing in a damaged record can be trusted, so the hash of the
// inode's key identifies its slot.
Result<void> CheckPass::plan_file_drops(std::vector<RepairStep>& steps) {
  std::unordered_multimap<uint64_t, SlotWord> slots_by_fingerprint;
  for (const SlotWord& slot : damaged_slots_)
    slots_by_fingerprint.emplace(get_slot_tag(slot.word.value) / kProbePositionCount, slot);
  std::map<InodeNumber, NameOfDamagedFile> files;
  for (const NameSummary& name : names_) {
    const InodeNumber inode = name.record.inode;
    if (has_inode_summary(inode, uint32_t{name.record.type} << kTypeShift)) continue;
    std::vector<SlotWord> slots;
    if (const auto file = slots_with_damaged_extents_.find(inode);
        file != slots_with_damaged_extents_.end()) {
      slots.push_back(file->second);
    } else if (!std::ranges::binary_search(files_, inode, {}, &FileSummary::number)) {
      const auto hash = KeyHash::compute(layout_, {RecordKind::kInode, inode});
      for (auto [match, end] = slots_by_fingerprint.equal_range(hash.fingerprint); match != end;
           ++match) {
        const auto& [slot, word] = match->second;
        if (hash.get_bucket(layout_, get_slot_position(word.value)) ==
            static_cast<uint64_t>(slot) / kWordsPerBucket)
          slots.push_back(match->second);
      }
    }
    if (slots.size() != 1) continue;
    const bool is_only_name = !files.contains(inode);
    files[inode] = {name.record, TRY(copy_name(name)), slots.front(), is_only_name};
  }
  for (const auto& [inode, file] : files) steps.emplace_back(file);
  return {};
}

// Removes each file that has an intact inode record, a damaged extent node and no name.
void CheckPass::plan_unnamed_tree_drops(std::vector<RepairStep>& steps) const {
  for (const auto& [slot, tree] : damaged_trees_) {
    const InodeRecord& record = tree.record;
    if (has_inode_summary(record.number, record.mode) ||
        std::ranges::binary_search(file_names_, record.number, {}, &FileSummary::number)) {
      continue;
    }
    steps.emplace_back(
        DamagedOrphan{record.number, record.line, slots_with_damaged_extents_.at(record.number)});
  }
}

// Returns the number of the non-directory whose damaged inode `record` is in `slot`, or kNoInode.
InodeNumber CheckPass::identify_damaged_file(const SlotWord& slot,
                                             const InodeRecord& record) const {
  if (image_checksum_file_ != kNoInode && !is_base_inode(image_checksum_file_) &&
      !std::ranges::binary_search(files_, image_checksum_file_, {}, &FileSummary::number) &&
      is_slot_of_key(layout_, slot, {RecordKind::kInode, image_checksum_file_})) {
    return image_checksum_file_;
  }
  const Result<EntryKey> key = decode_key(get_bytes(record));
  const bool is_file = key && key->kind == RecordKind::kInode &&
                       is_slot_of_key(layout_, slot, *key) &&
                       !has_inode_summary(record.number, record.mode);
  return is_file ? record.number : kNoInode;
}

// Uses only fields of the damaged record that another structure confirms: its key must hash to its
// slot, and its line must have no owner.
Result<void> CheckPass::plan_orphan_drops(std::vector<RepairStep>& steps) {
  for (const SlotWord& slot : damaged_slots_) {
    const RecordReference reference(slot.word.value);
    InodeRecord record;
    TRY(connection_.read_bytes(
        TRY(reference.locate(layout_)),
        get_writable_bytes(record).first(std::min<size_t>(sizeof(record), reference.get_size()))));
    const InodeNumber inode = identify_damaged_file(slot, record);
    // The inode's line is leaked, so a single leaked line belongs to it, whatever record.line is.
    const auto& lines = owner_counts_.get_leaked_units(Heap::kLine);
    const uint32_t line = lines.size() == 1 && lines.front().count == 1
                              ? static_cast<uint32_t>(lines.front().first_unit)
                              : record.line;
    if (inode != kNoInode && !inodes_.contains(inode) &&
        !std::ranges::binary_search(file_names_, inode, {}, &FileSummary::number) &&
        owner_counts_.is_leaked(Heap::kLine, line)) {
      steps.emplace_back(DamagedOrphan{inode, line, slot});
      return {};  // Another damaged record could name the same line.
    }
  }
  return {};
}

Result<std::vector<RepairStep>> CheckPass::plan_repair() {
  std::vector<RepairStep> steps;
  if (!suspect_slots_.empty()) {
    TRY(plan_name_drops(steps));
    if (steps.empty()) TRY(plan_file_drops(steps));
    if (steps.empty()) plan_unnamed_tree_drops(steps);
    if (steps.empty()) TRY(plan_orphan_drops(steps));
  } else if (local_errors_.empty() && unexplained_error_count_ == 0) {
    // With any other error, the pass may have missed a name or the owner of a unit.
    steps.assign(excess_links_.begin(), excess_links_.end());
    for (const Heap heap : {Heap::kRecord, Heap::kData}) {
      for (const UnitRange& units : owner_counts_.get_leaked_units(heap))
        steps.emplace_back(LeakedUnits{heap, units});
    }
  }
  return steps;
}

}  // namespace poolfs
