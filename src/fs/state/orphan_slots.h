// Finds the table slots whose reclaim bit is set.
#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

struct SlotWord {
  SlotIndex slot{};
  Word word;
};

// The blocks that a transaction adds to an orphan. For a new orphan, those are all of its blocks.
struct OrphanGrowth {
  SlotIndex slot{};
  int64_t block_count = 0;  // Negative if the orphan shrinks.
  bool is_upload = false;   // The file has never had a name.
};

// Returns the slots whose bits are set in up to `word_count` words of the reclaim bitmap.
Result<std::vector<SlotIndex>> scan_reclaim_bitmap(ReconnectingConnection& connection,
                                                   uint64_t first_word = 0,
                                                   uint64_t word_count = UINT32_MAX);
// Returns each of `slots` that is not empty, once and in ascending order.
Result<std::vector<SlotWord>> load_used_slots(ReconnectingConnection& connection,
                                              std::span<const SlotIndex> slots);

}  // namespace poolfs
