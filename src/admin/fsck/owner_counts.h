#pragma once

#include "alloc/allocator.h"
#include "poolfs/admin.h"

namespace poolfs {

// Counts the owners of every unit, to check R7.
class OwnerCounts {
 public:
  using Category = uint64_t HeapAccount::*;

  explicit OwnerCounts(const Layout& layout);

  // Fails if a unit is outside its heap or already has an owner.
  Result<void> claim_units(Heap heap, uint64_t first_unit, uint64_t count, Category category);
  Result<void> claim_record(RecordReference record, Category category) {
    return claim_units(record.get_heap(), record.get_unit(), 1, category);
  }
  Result<void> claim_reservations(ReconnectingConnection& connection);
  Result<void> claim_removed_records(ReconnectingConnection& connection);
  // Compares the claims with the bitmap and the usage words, and checks that unused words are 0.
  // A leak is no error here, but is added to get_leaked_units().
  Result<void> compare_with_bitmap(ReconnectingConnection& connection, Heap heap);
  // Each range lies in one bitmap word.
  std::span<const UnitRange> get_leaked_units(Heap heap) const { return leaked_units_[heap]; }
  bool is_leaked(Heap heap, uint64_t unit) const;
  const HeapAccount& get_account(Heap heap) const { return accounts_[heap]; }

 private:
  void add_leaked_unit(Heap heap, uint64_t unit);
  Result<void> check_unused_words(ReconnectingConnection& connection, Heap heap);

  const Layout& layout_;
  PerHeap<std::vector<bool>> is_claimed_;
  PerHeap<std::vector<bool>> is_reserved_;
  PerHeap<HeapAccount> accounts_;
  PerHeap<std::vector<UnitRange>> leaked_units_;
};

}  // namespace poolfs
