// Reads trees of listing pages in large batches, outside any transaction, while writers change
// them. A slot that keeps its record during the whole scan is always returned. A page may also have
// been freed and reused meanwhile, so the caller checks by its content that a record is relevant.
#pragma once

#include <functional>

#include "format/records.h"
#include "session/reconnecting_connection.h"
#include "txn/record_batch.h"

namespace poolfs {

// The index of a listing slot's word in the page heap.
constexpr uint64_t make_slot_key(uint64_t page, uint32_t slot) {
  return page * kWordsPerPage + slot + 1;
}

struct ListedSlot {
  Word word;  // Clean.
  uint64_t key = 0;

  uint32_t get_page() const { return static_cast<uint32_t>(key / kWordsPerPage); }
  uint32_t get_slot() const { return key % kWordsPerPage - 1; }
};

// Returns the leaves below `roots`, in ascending order.
Result<std::vector<uint32_t>> collect_leaf_pages(ReconnectingConnection& connection,
                                                 std::span<const ShardRoot> roots);

// Calls `visit_slots` for successive parts of the ascending `leaves`, with those of their slots
// whose value has the bit `flag`, in the order of their keys.
Result<void> scan_leaf_pages(
    ReconnectingConnection& connection, std::span<const uint32_t> leaves, uint64_t flag,
    const std::function<Result<void>(std::vector<ListedSlot> slots)>& visit_slots);

struct CopiedRecord {
  ListedSlot slot;
  std::span<const std::byte> bytes;
};
struct CopiedRecords {
  std::vector<CopiedRecord> records;
  RecordBatch storage;
};
// Returns validated copies (R3) of the records of `slots`, in the same order. Omits the slots that
// no longer refer to their record.
Result<CopiedRecords> copy_listed_records(ReconnectingConnection& connection,
                                          std::vector<ListedSlot> slots);

}  // namespace poolfs
