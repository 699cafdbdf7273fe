#include "fs/directory/listing_pages.h"

#include <bit>

#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

struct Page {
  uint32_t index = 0;
  PoolOffset address{};
  PageHeader header;

  bool is_full() const { return header.full_mask == PageHeader::kAllSlots; }
};

Result<Page> load_page(Context& context, uint64_t index) {
  const PoolOffset address = TRY(locate_unit(context.layout, Heap::kPage, index));
  if (context.txn.get_connection().is_remote()) context.txn.prefetch(address, kWordsPerPage);
  return Page{static_cast<uint32_t>(index), address,
              PageHeader::decode(TRY(context.txn.load(address)))};
}

Result<Page> load_child(Context& context, const Page& parent, uint32_t slot) {
  return load_page(context, TRY(context.txn.load(get_page_slot(parent.address, slot))) ^ kHasPage);
}

// Returns the partition of the page with `header`, which is that of its parent.
PartitionIndex get_page_partition(const Layout& layout, const PageHeader& header) {
  if (!header.is_root) return layout.get_partition(Heap::kPage, header.parent);
  return header.parent_slot == PageHeader::kWorkerSlot
             ? layout.get_partition(WorkerIndex{header.parent})
             : layout.get_partition(Heap::kLine, header.parent);
}

// Allocates a page with `header`, without storing the header. insert_below() stores it with the
// first used slot.
Result<Page> allocate_page(Context& context, const PageHeader& header) {
  PartitionAllocator& allocator = context.get_allocator(get_page_partition(context.layout, header));
  Page page = TRY(load_page(context, TRY(allocator.allocate_unit(Heap::kPage, Priority::kNormal))));
  page.header = header;
  if (const auto next_page = allocator.get_next_unit(Heap::kPage)) {
    context.txn.prefetch(context.layout.get_unit(Heap::kPage, *next_page), kWordsPerPage);
  }
  return page;
}

Result<void> store_header(Context& context, const Page& page) {
  return context.txn.store(page.address, page.header.encode());
}

// Returns the word that refers to the root page with `root_header`.
Result<PoolOffset> locate_root_word(const Layout& layout, const PageHeader& root_header) {
  if (root_header.parent_slot == PageHeader::kWorkerSlot &&
      root_header.parent < layout.get_worker_area_count()) {
    return layout.get_overflow_root_word(WorkerIndex{root_header.parent});
  }
  return get_word_address(TRY(locate_unit(layout, Heap::kLine, root_header.parent)),
                          kShardRootWord);
}

Result<ShardRoot> load_root(Context& context, const PageHeader& root_header) {
  const auto root =
      ShardRoot::decode(TRY(context.txn.load(TRY(locate_root_word(context.layout, root_header)))));
  if (root.height > kMaxListingHeight)
    return make_corruption_error("a listing tree has height {}", root.height);
  return root;
}

Result<void> store_root(Context& context, const PageHeader& root_header, uint32_t page,
                        uint32_t height) {
  const ShardRoot root{page, height, TRY(load_root(context, root_header)).subdirectory_count};
  return context.txn.store(TRY(locate_root_word(context.layout, root_header)), root.encode());
}

// The slots below one slot of a page at `height`.
uint64_t count_slots_below(uint32_t height) {
  uint64_t count = 1;
  for (; height > 1; --height) count *= PageHeader::kSlotCount;
  return count;
}

// Returns an index from which insert_below() finds a free slot, or nothing if all slots below
// `page` from `min_index` on are used.
Result<std::optional<uint64_t>> find_free_index(Context& context, const Page& page, uint32_t height,
                                                uint64_t min_index) {
  const uint64_t stride = count_slots_below(height);
  for (uint64_t slot = min_index / stride; slot < PageHeader::kSlotCount; ++slot) {
    if ((page.header.full_mask >> slot & 1) != 0) continue;
    const uint64_t first_index = slot * stride;
    if (height == 1 || min_index < first_index) return first_index;
    // The page of `min_index` has been freed, so its entries were short-lived. Start again at index
    // 0, instead of allocating a page that would soon be freed too.
    if ((page.header.used_mask >> slot & 1) == 0) return 0;
    const auto index = TRY(find_free_index(context, TRY(load_child(context, page, slot)),
                                           height - 1, min_index - first_index));
    if (index) return first_index + *index;
  }
  return std::nullopt;
}

// Lets the commit fetch the leaf that follows the one in `slot` of `parent`.
void refresh_next_leaf(Context& context, const Page& parent, uint32_t slot) {
  const uint32_t next_slot = std::countr_one(parent.header.full_mask | make_mask(slot + 1));
  if ((parent.header.used_mask >> next_slot & 1) == 0) return;
  const auto word =
      find_recent_word(context.worker.connection, get_page_slot(parent.address, next_slot));
  if (!word) return;
  if (const auto leaf = locate_unit(context.layout, Heap::kPage, word->value ^ kHasPage)) {
    context.txn.refresh(*leaf, kWordsPerPage);
  }
}

// Marks a free slot below `page` as used, and updates the masks on the way back. `index` is 0 or a
// result of find_free_index(), and receives the index of that slot.
Result<ListingPosition> insert_below(Context& context, Page& page, uint32_t height,
                                     uint64_t& index) {
  const uint64_t stride = count_slots_below(height);
  const uint32_t slot = std::countr_one(page.header.full_mask | make_mask(index / stride));
  if (slot >= PageHeader::kSlotCount) {
    return make_corruption_error("listing page {} is unexpectedly full", page.index);
  }
  index %= stride;
  const uint32_t bit = 1U << slot;
  const PageHeader old_header = page.header;
  ListingPosition position{page.index, slot};
  bool is_slot_full = true;
  if (height > 1) {
    const bool has_child = (page.header.used_mask & bit) != 0;
    Page child =
        TRY(has_child ? load_child(context, page, slot)
                      : allocate_page(context, {.parent_slot = slot, .parent = page.index}));
    if (!has_child)
      TRY(context.txn.store(get_page_slot(page.address, slot), kHasPage | child.index));
    position = TRY(insert_below(context, child, height - 1, index));
    is_slot_full = child.is_full();
    if (is_slot_full && height == 2 && context.volume.is_remote())
      refresh_next_leaf(context, page, slot);
  }
  index += slot * stride;
  page.header.used_mask |= bit;
  page.header.full_mask |= is_slot_full ? bit : 0;
  if (page.header.encode() != old_header.encode()) TRY(store_header(context, page));
  return position;
}

// `root_header` is the header of an empty root page of the tree. The search starts at `index`,
// wraps around, and leaves the slot's index there.
Result<ListingPosition> allocate_slot(Context& context, const PageHeader& root_header,
                                      uint64_t& index) {
  const ShardRoot root = TRY(load_root(context, root_header));
  std::optional<Page> old_root;
  if (root.height > 0) {
    old_root = TRY(load_page(context, root.page));
    if (!old_root->is_full()) {
      if (index != 0)
        index = TRY(find_free_index(context, *old_root, root.height, index)).value_or(0);
      return insert_below(context, *old_root, root.height, index);
    }
  }
  index = 0;
  Page page = TRY(allocate_page(context, root_header));
  if (old_root) {
    old_root->header = {PageHeader::kAllSlots, PageHeader::kAllSlots, 0, page.index};
    TRY(store_header(context, *old_root));
    TRY(context.txn.store(get_page_slot(page.address, 0), kHasPage | old_root->index));
    page.header.used_mask = page.header.full_mask = 1;
  }
  TRY(store_root(context, root_header, page.index, root.height + 1));
  return insert_below(context, page, root.height + 1, index);
}

}  // namespace

// The first free slot is usually one that another host's eviction has just freed, so this host's
// cached copy of that page is stale and the commit would fail. A remote host therefore continues
// after its previous slot, unless the page heap is exhausted.
Result<ListingPosition> allocate_listing_slot(Context& context, const DirectoryShard& shard) {
  const PageHeader root_header{.parent = shard.line, .is_root = true};
  uint64_t index = 0;
  if (!context.volume.is_remote() || context.get_allocator().get_exhausted_heaps()[Heap::kPage]) {
    return allocate_slot(context, root_header, index);
  }
  std::atomic<uint32_t>& cursor = context.volume.get_shard_state(shard.line).listing_cursor;
  index = cursor;
  const ListingPosition position = TRY(allocate_slot(context, root_header, index));
  cursor = static_cast<uint32_t>(index);
  return position;
}

Result<ListingPosition> allocate_overflow_tree_slot(Context& context, PartitionIndex partition) {
  uint64_t index = 0;
  return allocate_slot(context, make_overflow_root_header(context.txn.get_worker_area(partition)),
                       index);
}

Result<void> store_listing_slot(Context& context, ListingPosition position,
                                RecordReference record) {
  const PoolOffset page = TRY(locate_unit(context.layout, Heap::kPage, position.page));
  return context.txn.store(get_page_slot(page, position.slot), kHasRecord | record.get_value());
}

Result<void> free_listing_slot(Context& context, ListingPosition position) {
  // Clears the slot's bits, and repeats that in the parent for as long as the page was full or has
  // become empty.
  bool is_slot_empty = true;
  for (uint32_t height = 1; height <= kMaxListingHeight && position.slot < PageHeader::kSlotCount;
       ++height) {
    Page page = TRY(load_page(context, position.page));
    const bool was_full = page.is_full();
    page.header.full_mask &= ~(1U << position.slot);
    if (is_slot_empty) {
      page.header.used_mask &= ~(1U << position.slot);
      TRY(context.txn.store(get_page_slot(page.address, position.slot), 0));
    }
    is_slot_empty = page.header.used_mask == 0;
    TRY(context.txn.store(page.address, is_slot_empty ? 0 : page.header.encode()));
    if (is_slot_empty) TRY(context.get_allocator().free_range(Heap::kPage, page.index, 1));
    if (page.header.is_root && is_slot_empty) return store_root(context, page.header, 0, 0);
    if (page.header.is_root || !(was_full || is_slot_empty)) return {};
    position = {page.header.parent, page.header.parent_slot};
  }
  return make_corruption_error("listing page {} has an invalid parent", position.page);
}

void prefetch_listing_slot(Context& context, ListingPosition position) {
  if (const auto page = locate_unit(context.layout, Heap::kPage, position.page)) {
    context.txn.prefetch(*page);
    context.txn.prefetch(get_page_slot(*page, position.slot % PageHeader::kSlotCount));
  }
}

bool has_listing_slot_hint(Context& context, ListingPosition position, RecordReference record) {
  const auto page = locate_unit(context.layout, Heap::kPage, position.page);
  if (!page) return false;
  const auto word =
      find_recent_word(context.worker.connection, get_page_slot(*page, position.slot));
  return word && word->value == (kHasRecord | record.get_value());
}

void refresh_listing_slot(Context& context, ListingPosition position) {
  if (const auto page = locate_unit(context.layout, Heap::kPage, position.page)) {
    context.txn.refresh(*page);
    context.txn.refresh(get_page_slot(*page, position.slot % PageHeader::kSlotCount));
  }
}

Result<std::optional<std::span<const std::byte>>> copy_any_listed_record(Context& context,
                                                                         uint32_t line) {
  const ShardRoot root = TRY(load_root(context, {.parent = line}));
  if (root.height == 0) return std::nullopt;
  Page page = TRY(load_page(context, root.page));
  for (uint32_t height = root.height;; --height) {
    if (page.header.used_mask == 0)
      return make_corruption_error("listing page {} is empty", page.index);
    const uint32_t slot = std::countr_zero(page.header.used_mask);
    if (height == 1) {
      const PoolOffset address = get_page_slot(page.address, slot);
      return TRY(context.txn.copy_record(address, RecordReference(TRY(context.txn.load(address)))));
    }
    page = TRY(load_child(context, page, slot));
  }
}

}  // namespace poolfs
