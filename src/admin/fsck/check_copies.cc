// The part of fsck that checks the invariants of fs/inode/directory_copies.h.
#include "admin/fsck/check_pass.h"

namespace poolfs {
namespace {

// Returns the fields that all copies share.
auto get_shared_fields(const InodeRecord& record) {
  return std::tuple(record.flags, record.mode, record.cache_tree, record.uid, record.gid,
                    record.link_count, record.size, record.parent, record.device);
}

}  // namespace

Result<void> CheckPass::account_copy(const InodeRecord& record, std::span<const std::byte> bytes,
                                     SlotIndex slot) {
  const OwnerCounts::Category category =
      record.is_orphan() ? &HeapAccount::orphaned : &HeapAccount::live;
  const DirectoryCopy copy = TRY(decode_directory_copy(bytes));
  for (const uint32_t line : {record.line, copy.header.count_line}) {
    if (layout_.get_partition(Heap::kLine, line) != layout_.get_partition(slot))
      return make_corruption_error("its line {} is in another partition", line);
  }
  TRY(owner_counts_.claim_units(Heap::kLine, copy.header.count_line, 1, category));
  std::array<Word, kWordsPerLine> words;
  TRY(loader_.load_words(layout_.get_unit(Heap::kLine, copy.header.count_line), words));
  InodeSummary& summary = inodes_[record.number];
  summary.shard_subdirectory_count += words[0].value;
  TRY(loader_.load_words(layout_.get_unit(Heap::kLine, record.line), words));
  summary.copies.push_back(
      {record,
       copy.header.barrier_count,
       std::string(copy.name),
       {words[kAccessTimeWord].value, words[kModifyTimeWord].value, words[kChangeTimeWord].value}});
  return {};
}

Result<void> CheckPass::check_copies(const InodeRecord& directory,
                                     const InodeSummary& summary) const {
  if (!directory.is_distributed()) {
    if (summary.copies.empty()) return {};
    return make_corruption_error("the record in its home is no copy of a distributed directory");
  }
  if (directory.has_flag(kDeleting)) return {};
  if (summary.copies.size() != layout_.get_partition_count()) {
    return make_corruption_error("it has {} copies in {} partitions", summary.copies.size(),
                                 layout_.get_partition_count());
  }
  const CopySummary& first = summary.copies.front();
  for (const CopySummary& copy : summary.copies) {
    if (get_shared_fields(copy.record) != get_shared_fields(first.record) ||
        copy.times != first.times || copy.barrier_count != first.barrier_count ||
        copy.name != first.name) {
      return make_corruption_error("its copies differ");
    }
  }
  if (summary.naming_directory != kNoInode && summary.name != first.name)
    return make_corruption_error("it is named {:?}, but its copies have the name {:?}",
                                 summary.name, first.name);
  return {};
}

}  // namespace poolfs
