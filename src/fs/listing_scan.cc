#include "fs/listing_scan.h"

#include <algorithm>

#include "fs/listing_pages.h"
#include "host/retire_ring.h"
#include "txn/record_batch.h"

namespace poolfs {
namespace {

constexpr size_t kPagesPerBatch = 1024;

class Scan {
 public:
  Scan(Channel& channel, InodeNumber directory, Cut& cut, std::vector<RingState> rings)
      : channel_(channel),
        layout_(channel.get_layout()),
        directory_(directory),
        cut_(cut),
        rings_(std::move(rings)) {}

  Result<std::vector<DirectoryEntry>> collect_entries() {
    std::vector<PageReference> pending = cut_.roots;
    uint64_t visited_count = 0;
    while (!pending.empty()) {
      const size_t count = std::min(pending.size(), kPagesPerBatch);
      const std::vector<PageReference> pages(pending.end() - static_cast<ptrdiff_t>(count),
                                             pending.end());
      pending.resize(pending.size() - count);
      const bool has_leaves =
          std::ranges::any_of(pages, [](const auto& page) { return page.height == 1; });
      TRY(scan_pages(pages, pending));
      if (has_leaves || pending.empty()) TRY(drain_rings());
      visited_count += count;
      if (visited_count > layout_.get_unit_count(Heap::kPage) * kMaxListingHeight) {
        return make_error(EIO, "the listing pages of directory {} form a cycle",
                          to_integer(directory_));
      }
    }
    if (has_retired_entries_) {
      std::ranges::sort(entries_, {}, &DirectoryEntry::name);
      entries_.erase(std::ranges::unique(entries_, {}, &DirectoryEntry::name).begin(),
                     entries_.end());
    }
    return std::move(entries_);
  }

 private:
  Result<void> add_entry(std::span<const std::byte> bytes) {
    const DecodedName name = TRY(decode_name(bytes));
    if (name.record.parent == directory_ && !cut_.is_before(name.record.birth)) {
      entries_.push_back({std::string(name.name), name.record.inode,
                          uint32_t{name.record.type} << kTypeShift, name.record.serial_number});
    }
    return {};
  }

  // A page may have been freed and reused. Its entries then died after the cut, so the rings have
  // them, and add_entry() rejects what the page holds now.
  Result<void> scan_pages(std::span<const PageReference> pages,
                          std::vector<PageReference>& pending) {
    std::vector<std::array<Word, kWordsPerPage>> words(pages.size());
    std::vector<PoolOperation> loads;
    for (size_t index = 0; index < pages.size(); ++index) {
      loads.push_back(PoolOperation::make_load(
          TRY(locate_unit(layout_, Heap::kPage, pages[index].page)), words[index]));
    }
    TRY(load_batch(channel_, loads));
    std::vector<PoolOperation> slots;
    for (size_t index = 0; index < pages.size(); ++index) {
      const PageReference& page = pages[index];
      if (page.parent && page.parent != PageHeader::decode(words[index][0].value).parent) continue;
      for (uint32_t slot = 0; slot < PageHeader::kSlotCount; ++slot) {
        const Word& word = words[index][slot + 1];
        if (page.height == 1 && (word.value & kHasRecord) != 0) {
          slots.push_back(
              PoolOperation::make_compare(get_page_slot(loads[index].offset, slot), word));
        } else if (page.height > 1 && (word.value & kHasPage) != 0) {
          pending.push_back({static_cast<uint32_t>(word.value), page.height - 1, page.page});
        }
      }
    }
    while (!slots.empty()) slots = TRY(copy_listed_records(slots));
    return {};
  }

  // Returns the slots whose record must be copied again.
  Result<std::vector<PoolOperation>> copy_listed_records(std::span<const PoolOperation> slots) {
    RecordBatch records;
    for (const PoolOperation& slot : slots) TRY(records.add_record(layout_, slot.expected.value));
    std::vector<PoolOperation> batch = records.make_reads();
    batch.insert(batch.end(), slots.begin(), slots.end());
    TRY(channel_.execute_reads(batch));
    std::vector<PoolOperation> changed_slots;
    for (size_t index = 0; index < slots.size(); ++index) {
      const PoolOperation& slot = batch[slots.size() + index];
      if (slot.observed == slot.expected) {
        TRY(add_entry(RecordBatch::get_record(batch[index])));
        continue;
      }
      // A different record was born after the cut, and the previous one is in a ring.
      const Word word = TRY(resolve_word(channel_, slot.offset, slot.observed));
      if (word.value == slot.expected.value)
        changed_slots.push_back(PoolOperation::make_compare(slot.offset, word));
    }
    return changed_slots;
  }

  Result<bool> has_cut_moved() {
    if (!has_cut_moved_) {
      TRY(channel_.execute_reads(cut_.comparisons));
      has_cut_moved_ = std::ranges::any_of(cut_.comparisons, [](const PoolOperation& word) {
        return word.observed != word.expected;
      });
    }
    return has_cut_moved_;
  }

  // Adds what has died since the previous call. `rings_` has the heads up to which that is done.
  Result<void> drain_rings() {
    if (rings_.empty())
      return TRY(has_cut_moved()) ? Result<void>(make_error(kConflict)) : Result<void>();
    const std::vector<RingState> old_rings = std::exchange(rings_, TRY(load_ring_states(channel_)));
    if (!TRY(has_cut_moved())) return {};
    const auto check_tails = [&](const std::vector<RingState>& rings) -> Result<void> {
      for (size_t worker = 0; worker < rings.size(); ++worker) {
        if (rings_[worker].head != old_rings[worker].head &&
            (rings[worker].get_tail() > old_rings[worker].head ||
             rings_[worker].head < old_rings[worker].head)) {
          return make_error(kConflict);
        }
      }
      return {};
    };
    TRY(check_tails(rings_));

    RecordBatch records;
    Result<void> references_are_valid;
    for (const RetiredRecord& retired : TRY(load_retired_records(channel_, old_rings, rings_))) {
      if (references_are_valid && retired.get_tag() == RetiredRecord::compute_tag(directory_) &&
          cut_.is_before({retired.death.value})) {
        references_are_valid = records.add_record(layout_, retired.record.value);
      }
    }
    std::vector<PoolOperation> reads = records.make_reads();
    TRY(channel_.execute_reads(reads));
    TRY(check_tails(TRY(load_ring_states(channel_))));
    TRY(std::move(references_are_valid));
    for (const PoolOperation& read : reads) TRY(add_entry(RecordBatch::get_record(read)));
    has_retired_entries_ = has_retired_entries_ || !reads.empty();
    return {};
  }

  Channel& channel_;
  const Layout& layout_;
  const InodeNumber directory_;
  Cut& cut_;
  std::vector<RingState> rings_;
  bool has_cut_moved_ = false;
  bool has_retired_entries_ = false;
  std::vector<DirectoryEntry> entries_;
};

}  // namespace

Result<std::vector<DirectoryEntry>> scan_listing(Channel& channel, InodeNumber directory, Cut& cut,
                                                 std::vector<RingState> rings) {
  return Scan(channel, directory, cut, std::move(rings)).collect_entries();
}

}  // namespace poolfs
