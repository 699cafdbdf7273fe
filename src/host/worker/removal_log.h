// Each worker keeps the directory entries that it removed in a ring, so that a listing can still
// find what existed at its cut. Any worker may release a ring's entries; a listing that needed them
// restarts.
#pragma once

#include "format/records.h"
#include "host/worker/worker.h"

namespace poolfs {

// The two words of a ring entry: {kHasRecord, directory tag: 22, record: 40} and the death.
struct RetiredRecord {
  Word record;
  Word death;

  // A listing copies only the records whose tag matches its directory.
  static uint64_t compute_tag(InodeNumber directory) {
    return (to_integer(directory) * 0x9e3779b97f4a7c15) >> 42;
  }
  uint64_t get_tag() const { return extract_bits(record.value, RecordReference::kBitCount, 22); }
};
static_assert(sizeof(RetiredRecord) == 2 * kWordSize);

Result<RingState> decode_ring_state(const Layout& layout, uint64_t value);

// Within a transaction: announces the words that retire_record() will list.
Result<void> prefetch_ring(Transaction& txn);
// Within a transaction: appends `record`, and frees the record that it displaces.
Result<void> retire_record(Worker& worker, RecordReference record, InodeNumber directory,
                           LaneVersion death);

// Frees the records in the ring of `owner`, and returns their count.
Result<uint64_t> release_ring(Worker& worker, WorkerIndex owner);

// Loads the state of every worker's ring. A damaged ring counts as empty: no transaction can append
// to it.
Result<std::vector<RingState>> load_ring_states(Channel& channel);
// Loads each ring's entries from the head in `old_rings` up to that in `rings`, which is at most a
// ring's capacity ahead. They are valid only if no tail has passed them afterwards.
Result<std::vector<RetiredRecord>> load_retired_records(Channel& channel,
                                                        std::span<const RingState> old_rings,
                                                        std::span<const RingState> rings);

}  // namespace poolfs
