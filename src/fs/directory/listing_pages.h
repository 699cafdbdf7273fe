// Each shard has a tree of listing pages whose leaves refer to the directory's name records.
//
// Invariants:
// 1. A record keeps its page and slot, and a page keeps its parent, except that a root gains one.
// 2. A page with no used slot is freed in the same transaction, with all its words 0.
// 3. A bit of `full_mask` is set exactly while nothing can be inserted below that slot, so an
//    insertion descends directly to a free slot. The tree grows only when it is full.
#pragma once

#include "fs/directory/shards.h"

namespace poolfs {

struct ListingPosition {
  uint32_t page = 0;
  uint32_t slot = 0;
};

inline constexpr uint32_t kMaxListingHeight = 9;

inline PoolOffset get_page_slot(PoolOffset page, uint32_t slot) {
  return get_word_address(page, slot + 1);
}

inline PageHeader make_overflow_root_header(WorkerIndex worker) {
  return {.parent_slot = PageHeader::kWorkerSlot,
          .parent = static_cast<uint32_t>(worker),
          .is_root = true};
}

// Marks a slot as used. The caller then stores a record in it.
Result<ListingPosition> allocate_listing_slot(Context& context, const DirectoryShard& shard);
// Like allocate_listing_slot(), in the overflow tree of the attempt's worker in `partition`.
Result<ListingPosition> allocate_overflow_tree_slot(Context& context, PartitionIndex partition);
Result<void> store_listing_slot(Context& context, ListingPosition position, RecordReference record);
Result<void> free_listing_slot(Context& context, ListingPosition position);
void prefetch_listing_slot(Context& context, ListingPosition position);
void refresh_listing_slot(Context& context, ListingPosition position);
bool has_listing_slot_hint(Context& context, ListingPosition position, RecordReference record);

// Returns a copy of one name record of the shard with `line`, or nothing if the shard has none.
Result<std::optional<std::span<const std::byte>>> copy_any_listed_record(Context& context,
                                                                         uint32_t line);

}  // namespace poolfs
