// The part of fsck that checks what inodes own, and the counts and parents of directories.
#include "admin/fsck/check_pass.h"
#include "fs/listing/overflow_trees.h"
#include "image/image_stream.h"

namespace poolfs {

Result<std::vector<Word>> CheckPass::copy_record(uint64_t checked_reference,
                                                 OwnerCounts::Category category) {
  const RecordReference reference(checked_reference);
  const PoolOffset offset = TRY(reference.locate(layout_));
  TRY(owner_counts_.claim_record(reference, category));
  std::vector<Word> storage(reference.get_size() / kWordSize);
  TRY(loader_.read_record(offset, storage));
  const Result<void> result =
      verify_referenced_record(layout_, checked_reference, std::as_bytes(std::span(storage)));
  has_damaged_node_ = !result;
  if (has_damaged_node_ && trial_ != nullptr) {
    if (checked_reference == trial_->uncorrected_reference) return storage;
    if (correct_referenced_record(checked_reference, std::as_writable_bytes(std::span(storage)))) {
      trial_->corrected_references.push_back(checked_reference);
      return storage;
    }
  }
  TRY(result);
  return storage;
}

Result<bool> CheckPass::is_tree_consistent(SlotIndex slot, CorrectionTrial& trial) const {
  const DamagedTree& tree = damaged_trees_.at(slot);
  CheckPass pass(connection_, image_, convert_record_, false);
  pass.trial_ = &trial;
  const Result<void> result = pass.account_inode({tree.record, tree.root}, slot, {});
  if (is_corruption(result)) return false;
  TRY(result);
  return true;
}

// Wider damage can look like one flipped bit to a node's checksum. So each correction must also
// remove an inconsistency: otherwise nothing shows that its bit is the damaged one.
Result<bool> CheckPass::confirm_node_corrections(SlotIndex slot) {
  CorrectionTrial trial{owner_counts_};
  if (!damaged_trees_.contains(slot) || !TRY(is_tree_consistent(slot, trial))) return false;
  for (const uint64_t reference : trial.corrected_references) {
    CorrectionTrial partial_trial{owner_counts_, reference};
    if (TRY(is_tree_consistent(slot, partial_trial))) return false;
  }
  return true;
}

// No host can free the blocks below a damaged node, so this holds in an inexact pass too.
Result<void> CheckPass::check_blocks_leaked(std::span<const Extent> leaves) const {
  for (const Extent& extent : leaves) {
    const std::optional<uint64_t> unit = find_data_unit(layout_, extent);
    for (uint64_t index = 0; unit && index < extent.block_count; ++index) {
      if (!trial_->pool_counts.is_leaked(Heap::kData, *unit + index))
        return make_corruption_error("data block {} is free or has another owner", *unit + index);
    }
  }
  return {};
}

Result<void> CheckPass::account_inode(const DecodedInode& inode, SlotIndex slot, const Word& word) {
  const InodeRecord& record = inode.record;
  // Its link is a global word, not a name.
  const bool is_image_checksum_file = record.number == image_checksum_file_ && !record.is_orphan();
  const OwnerCounts::Category category =
      record.is_orphan() ? &HeapAccount::orphaned : &HeapAccount::live;
  if (layout_.get_partition(slot) != layout_.get_home_partition(record.number)) {
    TRY(owner_counts_.claim_record(RecordReference(word.value), category));
    TRY(owner_counts_.claim_units(Heap::kLine, record.line, 1, category));
    return account_shards(record, category);
  }
  if (has_inode_summary(record.number, record.mode)) {
    inodes_[record.number].record = record;
  } else {
    files_.push_back({record.number, uint32_t{record.mode} & S_IFMT, record.get_serial_number(),
                      record.link_count - (is_image_checksum_file ? 1 : 0)});
  }
  TRY(owner_counts_.claim_record(RecordReference(word.value), category));
  if (is_base_inode(record.number) && record.link_count == 0)
    unused_base_contents_.insert(record.number);
  if (record.has_flag(kDeleted)) return {};
  ++counts_.inode_count;
  if (record.has_flag(kHasExtendedAttributes)) ++missing_attribute_counts_[record.number];
  counts_.orphan_count += record.is_orphan() ? 1 : 0;
  TRY(owner_counts_.claim_units(Heap::kLine, record.line, 1, category));
  if (S_ISDIR(record.mode)) TRY(account_shards(record, category));

  BlockTotals totals{.leaves = is_image_checksum_file ? &image_checksum_extents_ : nullptr};
  if (record.is_immutable() && record.size > kStreamedDataOffset)
    totals.leaves = &image_file_extents_[record.number];
  if (should_check_data(slot) && !record.is_orphan())
    totals.verified_end_block = divide_up(record.size, kBlockSize);
  has_damaged_node_ = false;
  const Result<void> extent_result =
      account_extents(inode.root, record.tree_height, category, totals);
  if (has_damaged_node_) {
    slots_with_damaged_extents_[record.number] = {slot, word};
    damaged_trees_[slot] = {record, {inode.root.begin(), inode.root.end()}};
  }
  if (should_check_data(slot) && (totals.has_damaged_data || !extent_result)) {
    if (!extent_result || TRY(load_word(connection_, layout_.get_slot(slot))) != word) {
      unverified_slots_.insert(slot);
    } else {
      damaged_files_[record.number] = static_cast<uint64_t>(get_transaction_id(word));
    }
  }
  TRY(extent_result);
  if (is_base_inode(record.number) && !totals.maps_image)
    unused_base_contents_.insert(record.number);
  if (totals.block_count != record.block_count) {
    return make_corruption_error("it records {} blocks, but maps {}", record.block_count,
                                 totals.block_count);
  }
  if (totals.written_end_block > divide_up(record.size, kBlockSize) &&
      !record.has_flag(kHasExcessBlocks)) {
    return make_corruption_error("it maps blocks beyond its size of {} bytes", record.size);
  }
  return {};
}

Result<void> CheckPass::account_extents(std::span<const Extent> node, uint32_t height,
                                        OwnerCounts::Category category, BlockTotals& totals) {
  for (const Extent& extent : node) {
    if (extent.first_block < totals.end_block)
      return make_corruption_error("extents overlap at block {}", extent.first_block);
    if (height > 0) {
      const auto storage = TRY(copy_record(extent.target, category));
      const auto child =
          TRY(decode_extents(layout_, std::as_bytes(std::span(storage)), height - 1));
      if (child.front().first_block != extent.first_block) {
        return make_corruption_error("the extent node at block {} does not match its parent",
                                     extent.first_block);
      }
      if (trial_ != nullptr && has_damaged_node_ && height == 1) TRY(check_blocks_leaked(child));
      TRY(account_extents(child, height - 1, category, totals));
      continue;
    }
    if (const auto unit = find_data_unit(layout_, extent)) {
      TRY(owner_counts_.claim_units(Heap::kData, *unit, extent.block_count, category));
    } else {
      totals.maps_image = true;
    }
    if (totals.leaves != nullptr) totals.leaves->push_back(extent);
    totals.block_count += extent.block_count;
    totals.end_block = extent.get_end_block();
    if (!extent.is_unwritten()) totals.written_end_block = totals.end_block;
    if (!TRY(is_data_intact(extent, totals.verified_end_block))) totals.has_damaged_data = true;
  }
  return {};
}

Result<void> CheckPass::account_shards(const InodeRecord& directory,
                                       OwnerCounts::Category category) {
  std::array<Word, kWordsPerLine> words;
  TRY(loader_.load_words(layout_.get_unit(Heap::kLine, directory.line), words));
  const uint64_t table_value = words[kShardTableWord].value;
  if (table_value == 0) return {};
  const auto storage = TRY(copy_record(table_value, category));
  InodeSummary& summary = inodes_[directory.number];
  for (const ShardTableEntry& shard :
       TRY(decode_shard_table(layout_, std::as_bytes(std::span(storage))))) {
    TRY(owner_counts_.claim_units(Heap::kLine, shard.line, 1, category));
    TRY(loader_.load_words(layout_.get_unit(Heap::kLine, shard.line), words));
    const auto root = ShardRoot::decode(words[kShardRootWord].value);
    summary.shard_versions[layout_.get_partition(Heap::kLine, directory.line)].push_back(
        TRY(decode_shard_version(words[kShardVersionWord].value)));
    summary.shard_entry_count += words[kShardEntryCountWord].value;
    if (!directory.is_distributed()) summary.shard_subdirectory_count += root.subdirectory_count;
    if (root.height == 0) continue;
    TRY(account_page(directory.number, root.page, root.height,
                     {.parent = shard.line, .is_root = true}, category));
  }
  return {};
}

Result<void> CheckPass::account_overflow_trees() {
  const std::vector<ShardRoot> roots =
      TRY(load_overflow_roots(connection_, layout_.get_partitions()));
  for (uint32_t worker = 0; worker < roots.size(); ++worker) {
    if (roots[worker].height == 0) continue;
    TRY(account_page(kNoInode, roots[worker].page, roots[worker].height,
                     make_overflow_root_header(WorkerIndex{worker}), &HeapAccount::retired));
  }
  return {};
}

Result<PageHeader> CheckPass::account_page(InodeNumber directory, uint64_t page, uint32_t height,
                                           const PageHeader& expected_link,
                                           OwnerCounts::Category category) {
  TRY(owner_counts_.claim_units(Heap::kPage, page, 1, category));
  std::array<Word, kWordsPerPage> words;
  TRY(loader_.load_words(layout_.get_unit(Heap::kPage, page), words));
  PageHeader expected = expected_link;
  for (uint32_t slot = 0; slot < PageHeader::kSlotCount; ++slot) {
    const uint64_t value = words[slot + 1].value;
    if (value == 0) continue;
    bool is_full = true;
    if (height == 1 && directory == kNoInode) {
      TRY(owner_counts_.claim_record(RecordReference(value), category));
    } else if (height == 1) {
      listing_slots_.push_back({page * kWordsPerPage + slot, value, directory});
    } else {
      const PageHeader link{.parent_slot = slot, .parent = static_cast<uint32_t>(page)};
      is_full =
          TRY(account_page(directory, value ^ kHasPage, height - 1, link, category)).full_mask ==
          PageHeader::kAllSlots;
    }
    expected.used_mask |= 1U << slot;
    expected.full_mask |= uint32_t{is_full} << slot;
  }
  if (expected.used_mask == 0 || expected.encode() != words[0].value) {
    return make_corruption_error(
        "the header of listing page {} does not match its slots or its parent", page);
  }
  return expected;
}

bool CheckPass::has_matching_counts(const InodeSummary& directory) const {
  const auto counts = ShardCounts::decode(directory.shard_entry_count);
  // Format 1, which needs `convert_record_`, has no record count.
  return counts.entry_count == directory.entry_count &&
         (convert_record_ || counts.record_count == directory.name_record_count) &&
         extract_bits(directory.shard_subdirectory_count - directory.subdirectory_count, 0,
                      ShardRoot::kSubdirectoryBits) == 0;
}

Result<void> CheckPass::check_inode(InodeNumber number, const InodeSummary& summary) {
  if (!summary.record) return make_corruption_error("its names have changed, but it has no record");
  const InodeRecord& record = *summary.record;
  const bool is_directory = S_ISDIR(record.mode);
  ImageInode base;
  if (is_base_inode(number)) base = TRY(image_.read_inode(connection_, number));
  const int64_t name_count = summary.name_count + get_base_name_count(base);

  // A base inode can seem to have more names than links: freeing a removed base directory also
  // frees the whiteouts that hid its entries. `lost_whiteout_count_` checks that the totals agree.
  if (is_base_inode(number) && name_count > record.link_count) {
    lost_whiteout_count_ += name_count - record.link_count;
  } else if (name_count != record.link_count) {
    if (!is_directory) add_excess_links(number, record.link_count - name_count);
    return make_corruption_error("it has {} names, but a link count of {}", name_count,
                                 record.link_count);
  }
  if (!is_directory) return {};
  TRY(check_copies(record, summary));
  if (record.has_flag(kDeleting) || record.has_flag(kDeleted)) {
    lost_whiteout_count_ -= base.entry_count + summary.entry_count;
    return {};
  }
  if (!has_matching_counts(summary)) {
    return make_corruption_error("the counts of its shards do not match its entries");
  }
  if (record.is_orphan()) {
    return base.entry_count + summary.entry_count == 0
               ? Result<void>()
               : make_corruption_error("it is removed, but has entries");
  }
  if (record.parent !=
      (summary.naming_directory != kNoInode ? summary.naming_directory : base.parent)) {
    return make_corruption_error("its parent {} does not have its name", to_integer(record.parent));
  }
  TRY(check_directory_tree(record));
  return check_reachable(number);
}

Result<void> CheckPass::check_reachable(InodeNumber directory) {
  std::vector<InodeSummary*> chain;
  for (uint64_t depth = 0; directory != kRootInode; ++depth) {
    if (depth > inodes_.size() + image_.get_inode_count())
      return make_corruption_error("it is part of a cycle");
    const auto summary = inodes_.find(directory);
    if (summary == inodes_.end() || !summary->second.record) {
      directory = TRY(image_.read_inode(connection_, directory)).parent;
      continue;
    }
    if (summary->second.is_reachable) break;
    chain.push_back(&summary->second);
    directory = summary->second.record->parent;
  }
  for (InodeSummary* summary : chain) summary->is_reachable = true;
  return {};
}

Result<void> CheckPass::check_attribute_records() const {
  for (const auto& [inode, missing_count] : missing_attribute_counts_) {
    if (missing_count == 0) continue;
    return make_corruption_error(
        "inode {} has {}", to_integer(inode),
        missing_count > 0 ? "the flag, but no record" : "a record, but not the flag");
  }
  return {};
}

}  // namespace poolfs
