// Detects changes of a replica's file that its server has not made. See
// journal/bug-damaged-primary-overwrites-intact-backup.md.
//
// The checksum is the sum of a hash of each word and its offset, so a store updates it in time
// proportional to its size. It is kept in one word that is local to the file. The process also
// keeps the sum of each page, which locates the damage that arises while it runs.
//
// Invariants:
// 1. Every store to a covered region happens during the lifetime of a Change.
// 2. The stored checksum is marked as invalid during a Change. A killed process therefore leaves
//    either a matching checksum or none.
// 3. The sum of a page is that of its undamaged content, unless the page is unrepairable.
// 4. The *mirrored region* is not covered. The process keeps a copy of it as of its latest Change.
#pragma once

#include <set>

#include "pool/mapped/pool_memory.h"

namespace poolfs {

// The most reliable state comes first.
enum class ChecksumState : uint8_t {
  kVerified,
  kUnverified,  // The file has no valid checksum.
  kDamaged,
};

// The caller serializes all calls.
class ContentChecksum {
 public:
  static constexpr uint64_t kDefaultPageSize = 4096;

  // Surrounds the stores to some regions. Two instances must not exist at the same time.
  class Change {
   public:
    // `regions` may overlap, and may lie outside the covered regions.
    Change(ContentChecksum& checksum, std::vector<Region> regions);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

   private:
    ContentChecksum& checksum_;
    std::vector<Region> regions_;  // Word-aligned, covered, disjoint, and each within one page.
    bool has_mirrored_region_ = false;
  };

  // Reads all `covered_regions`, which are word-aligned and disjoint, and stores nothing. The word
  // at `address` is compared with the result only if `is_maintained`.
  ContentChecksum(const PoolMemory& memory, PoolOffset address, std::vector<Region> covered_regions,
                  bool is_maintained, uint64_t page_size = kDefaultPageSize);

  // Takes the current content of `region` for undamaged.
  void set_mirrored_region(Region region);
  // Returns false if the mirrored region was undamaged.
  bool restore_mirrored_region();

  ChecksumState get_state() const { return state_; }
  // Of the undamaged content. For kDamaged, that is the checksum which the file had at the start.
  uint64_t get_expected_sum() const {
    return state_ == ChecksumState::kDamaged ? initial_stored_sum_ : sum_;
  }
  // Stores the checksum of the current content, which is kVerified from then on.
  void accept_content();

  // `region` consists of whole pages.
  std::vector<Region> list_damaged_pages(Region region) const;
  // Stores `bytes`, a copy of the whole page, and returns true, if that is its undamaged content.
  bool repair_page(Region page, std::span<const std::byte> bytes);
  // Takes the current content of `page` for undamaged, since no better copy exists.
  void accept_page(Region page);
  bool has_unrepairable_page() const { return !unrepairable_pages_.empty(); }
  // Returns true if a page has become unrepairable since the previous call.
  bool take_damage_event() { return std::exchange(has_damage_event_, false); }

 private:
  Region get_page(uint64_t page_index) const;
  // Calls `visit` with the Region of each covered part.
  void visit_covered_parts(Region page, const auto& visit) const;
  uint64_t compute_page_sum(Region page, std::span<const std::byte> bytes) const;
  bool has_expected_sum(uint64_t page_index) const;
  void add_to_sums(uint64_t page_index, uint64_t difference);
  void store_checksum(const Word& word) const;
  void store_words(PoolOffset offset, std::span<const std::byte> bytes) const;

  const PoolMemory memory_;
  const PoolOffset address_;
  const std::vector<Region> covered_regions_;
  const uint64_t page_size_;
  std::vector<uint64_t> page_sums_;
  // Pages that were changed in part while they were damaged. Their sums include damaged words.
  std::set<uint64_t> unrepairable_pages_;
  bool has_damage_event_ = false;
  Region mirrored_region_{};
  std::vector<std::byte> mirrored_bytes_;
  uint64_t sum_ = 0;
  uint64_t initial_stored_sum_ = 0;
  ChecksumState state_ = ChecksumState::kUnverified;
};

}  // namespace poolfs
