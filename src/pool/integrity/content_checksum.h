// Detects that a replica's file has changed while no server had it. See
// journal/bug-damaged-primary-overwrites-intact-backup.md.
//
// The checksum is the sum of a hash of each word and its offset, so a store updates it in time
// proportional to its size. It is kept in one word that is local to the file.
//
// Invariants:
// 1. Every store to a covered region happens during the lifetime of a Change.
// 2. The stored checksum is marked as invalid during a Change. A killed process therefore leaves
//    either a matching checksum or none.
#pragma once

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
  // Surrounds the stores to some regions. Two instances must not exist at the same time.
  class Change {
   public:
    // `regions` may overlap, and may lie outside the covered regions.
    Change(ContentChecksum& checksum, std::vector<Region> regions);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

   private:
    uint64_t compute_region_sum() const;

    ContentChecksum& checksum_;
    std::vector<Region> regions_;  // Word-aligned, covered and disjoint.
  };

  // Reads all `covered_regions`, which are word-aligned and disjoint, and stores nothing. The word
  // at `address` is compared with the result only if `is_maintained`.
  ContentChecksum(const PoolMemory& memory, PoolOffset address, std::vector<Region> covered_regions,
                  bool is_maintained);

  ChecksumState get_state() const { return state_; }
  // Stores the checksum of the current content, which is kVerified from then on.
  void accept_content();

 private:
  void store_checksum(const Word& word) const;

  const PoolMemory memory_;
  const PoolOffset address_;
  const std::vector<Region> covered_regions_;
  uint64_t sum_ = 0;
  ChecksumState state_ = ChecksumState::kUnverified;
};

}  // namespace poolfs
