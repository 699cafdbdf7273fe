// Detects changes of a replica's file that its server has not made. See
// journal/bugs/damaged-primary-overwrites-intact-backup.md and journal/servers/page-repair.md.
//
// The checksum is the sum of a hash of each word and its offset, so a store updates it in time
// proportional to its size. It is kept in one word that is local to the file. The *expected sum* of
// each page locates the damage.
//
// Invariants:
// 1. Every store to a covered region happens during the lifetime of a Change, or is a repair.
// 2. During a Change, the storage lists its pages, and the checksum word has their count plus
//    the sums of all other pages. So the word proves that the stored sums belong to the file, also
//    after SIGKILL.
// 3. The expected sum of a page is that of its undamaged content, unless a Change has stored to a
//    damaged word.
// 4. The process keeps a copy of the file's header as of its latest Change. The covered parts of
//    that copy are undamaged, unless they were damaged at the start.
// 5. Only the constructor reads the storage, so damage to it does not affect this process.
// 6. Beyond the memory's initial size, a page of zeros has the sum 0, and the sums follow all other
//    elements of the storage. So a growth only appends zeros to the storage.
#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "common/bits.h"
#include "common/os/zeroed_array.h"
#include "pool/durable/change_log.h"
#include "pool/mapped/pool_memory.h"

namespace poolfs {

class PageLoader;

// The most reliable state comes first.
enum class ChecksumState : uint8_t {
  kVerified,
  kUnverified,  // The file has no valid checksum.
  kDamaged,
};

using PageIndexes = std::vector<uint64_t>;

// The caller serializes all calls, except those that are marked as thread-safe.
class ContentChecksum {
 public:
  static constexpr uint64_t kDefaultPageSize = 4096;

  // Surrounds the stores to some regions. Two instances must not exist at the same time. The caller
  // first verifies each page that a region covers only in part.
  class Change {
   public:
    // `regions` may overlap, and may lie outside the covered regions.
    Change(ContentChecksum& checksum, std::vector<Region> regions);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    // Needed if some stores were skipped. A page outside `stored_regions` keeps its expected sum.
    void exclude_unchanged_pages(std::span<const Region> stored_regions);

   private:
    struct ChangedPage {
      uint64_t index = 0;
      uint64_t changed_size = 0;
      uint64_t difference = 0;   // To the page's expected sum.
      bool is_replaced = false;  // The change overwrites any damage.
      bool is_excluded = false;
    };
    struct ChangedPart {
      Region region;  // Word-aligned, covered, and within one page.
      size_t page_position = 0;
    };

    void add_part(Region region);

    ContentChecksum& checksum_;
    const LoggedChange logged_change_;
    std::vector<ChangedPage> pages_;
    std::vector<ChangedPart> parts_;  // Disjoint.
    bool has_mirrored_region_ = false;
  };

  // The number of elements of the constructor's `storage`.
  static size_t compute_storage_size(uint64_t file_size, uint64_t page_size = kDefaultPageSize);
  // The same for a `memory` that has grown to `size`. Its initial size is a multiple of
  // `page_size`.
  static size_t compute_storage_size(const PoolMemory& memory, uint64_t size,
                                     uint64_t page_size = kDefaultPageSize);

  // Reads all `covered_regions`, which are word-aligned, disjoint and ascending, and stores nothing
  // in `memory`. The word at `address` is compared with the result only if `is_maintained`.
  // `storage` is empty, or keeps the expected sums for the next process. It may have any content.
  // It suffices for the memory's maximum size, and its part for the absent pages is not accessed.
  // `log` and `loader` are those of a durable server. Paged regions are then read only if `storage`
  // does not belong to the word. If the file `is_copy`, its added blocks are read too, since no
  // trailer follows them that would show an incomplete copy.
  ContentChecksum(const PoolMemory& memory, PoolOffset address, std::vector<Region> covered_regions,
                  bool is_maintained, uint64_t page_size = kDefaultPageSize,
                  std::span<uint64_t> storage = {}, ChangeLog* log = nullptr,
                  const PageLoader* loader = nullptr, bool is_copy = false);
  ContentChecksum(const ContentChecksum&) = delete;
  ContentChecksum& operator=(const ContentChecksum&) = delete;

  // `region` is a part of the header that is not covered, and is undamaged.
  void set_mirrored_region(Region region) { mirrored_region_ = region; }
  // Returns false if the mirrored region was undamaged.
  bool restore_mirrored_region() { return restore_header_part(mirrored_region_); }

  ChecksumState get_state() const { return state_; }
  // Of the undamaged content. For kDamaged, that is the checksum which the file had at the start.
  uint64_t get_expected_sum() const {
    return state_ == ChecksumState::kDamaged ? initial_stored_sum_ : sum_;
  }
  // Stores the total of the expected sums. The state is kVerified from then on.
  void store_expected_sum();

  // These are thread-safe. The part of a region that exceeds the file is ignored.
  uint64_t get_page_count() const { return divide_up(memory_.get_size(), page_size_); }
  Region get_page(uint64_t page_index) const;
  void append_pages(Region region, PageIndexes& pages) const;
  // Only the pages that `region` covers in part.
  void append_boundary_pages(Region region, PageIndexes& pages) const;
  // Removes the duplicates, and each page that is found intact. A concurrent Change keeps a page in
  // `pages`, so only verify_page() shows that one is damaged.
  void remove_intact_pages(PageIndexes& pages) const;
  // Rises before and after each repair. Bytes that were loaded before their page was verified are
  // valid only if this value has not changed since.
  uint64_t get_repair_version() const { return repair_version_; }

  bool has_expected_sum(uint64_t page_index) const;
  // Returns false, and marks the page, if it is damaged. Repairs the header from its copy.
  bool verify_page(uint64_t page_index);
  // Verifies all of `pages`. Returns the first damaged one.
  std::optional<uint64_t> verify_pages(const PageIndexes& pages);

  // Each marking of a page has the next *mark ID*. A mark lasts until the page is intact.
  uint64_t get_next_mark_id() const { return pages_by_mark_id_.size(); }
  // Empty if that mark has ended.
  std::optional<uint64_t> find_marked_page(uint64_t mark_id) const;
  // The mark ID of each marked page, by page index.
  const std::map<uint64_t, uint64_t>& get_marks() const { return marks_; }
  uint64_t get_repaired_page_count() const { return repaired_page_count_; }

  uint64_t get_page_sum(uint64_t page_index) const;
  // `bytes` is a copy of the whole page.
  uint64_t compute_page_sum(uint64_t page_index, std::span<const std::byte> bytes) const;
  // Replaces the expected sum of a page, and verifies the page.
  void set_page_sum(uint64_t page_index, uint64_t sum);
  // Stores `bytes`, a copy of the whole page, and returns true, if that has the expected sum.
  bool repair_page(uint64_t page_index, std::span<const std::byte> bytes);

 private:
  // Calls `visit` with the Region of each covered part.
  void visit_covered_parts(Region page, const auto& visit) const;
  uint64_t compute_part_sum(PoolOffset offset, std::span<const std::byte> bytes) const;
  size_t get_storage_index(uint64_t page_index) const {
    return page_index < initial_page_count_ ? page_index : page_index + changed_pages_.size();
  }
  std::span<uint64_t> get_page_sums() const {
    return page_sums_.get_values().first(get_page_count());
  }
  // Keeps the stored sums of the paged pages before `trusted_count`.
  std::vector<uint64_t> compute_page_sums(const PageLoader* loader, uint64_t trusted_count) const;
  // Returns false if the stored sums do not belong to the checksum `word`.
  bool adopt_stored_sums(const Word& word, std::span<const uint64_t> computed_sums);
  bool is_header_page(uint64_t page_index) const {
    return page_index * page_size_ < header_copy_.size();
  }
  void update_header_copy(Region region);
  bool restore_header_part(Region region);
  void mark_page(uint64_t page_index);
  // Invariant 2.
  void store_changed_pages(const auto& page_indexes);
  void add_to_sums(uint64_t page_index, uint64_t difference);
  void store_checksum(const Word& word) const;
  void store_repaired_words(PoolOffset offset, std::span<const std::byte> bytes);

  const PoolMemory memory_;
  const PoolOffset address_;
  const std::vector<Region> covered_regions_;
  const uint64_t page_size_;
  ChangeLog* const log_;
  const uint64_t initial_page_count_;
  std::vector<uint64_t> private_storage_;
  ZeroedArray page_sums_;
  std::span<uint64_t> storage_;        // Has the copy of `page_sums_` for the next process.
  std::span<uint64_t> changed_pages_;  // In `storage_`: their count, and then their indexes.
  std::map<uint64_t, uint64_t> marks_;
  PageIndexes pages_by_mark_id_;
  uint64_t repaired_page_count_ = 0;
  std::atomic<uint64_t> repair_version_ = 0;
  Region mirrored_region_{};
  std::vector<std::byte> header_copy_;
  uint64_t sum_ = 0;
  uint64_t initial_stored_sum_ = 0;
  ChecksumState state_ = ChecksumState::kUnverified;
};

}  // namespace poolfs
