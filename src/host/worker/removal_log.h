// Each worker keeps the directory entries that it removed in a removal log, so that a listing can
// still find what existed at its snapshot version. Any worker may release a removal log's entries;
// a listing that needed them restarts.
#pragma once

#include "format/records.h"
#include "host/worker/worker.h"

namespace poolfs {

// The two words of a removal log entry: {kHasRecord, has a check code: 1, directory tag: 19, check
// code: 3, record: 40} and the remove version.
struct RemovalLogEntry {
  Word record;
  Word remove_version;

  // A listing copies only the records whose tag matches its directory.
  static uint64_t compute_tag(InodeNumber directory) {
    return (to_integer(directory) * 0x9e3779b97f4a7c15) >> 45;
  }
  uint64_t get_tag() const {
    return extract_bits(record.value, RecordReference::kBitCount + 3, 19);
  }
};
static_assert(sizeof(RemovalLogEntry) == 2 * kWordSize);

Result<RemovalLogState> decode_removal_log_state(const Layout& layout, uint64_t value);

// Within a transaction: prefetches the words that append_to_removal_log() will write.
Result<void> prefetch_removal_log(Transaction& txn, PartitionIndex partition);
// Within a transaction: appends `record` to the log in its partition, and frees the record that it
// displaces.
Result<void> append_to_removal_log(Worker& worker, RecordReference record, InodeNumber directory,
                                   ShardVersion remove_version);

// Frees the records in the removal log of the worker area `owner`, and returns their count.
Result<uint64_t> release_removal_log(Worker& worker, WorkerIndex owner);

// Loads the state of every worker area's removal log. A damaged removal log counts as empty: no
// transaction can append to it.
Result<std::vector<RemovalLogState>> load_removal_log_states(ReconnectingConnection& connection);
// Like load_removal_log_states(), for the areas in `partition`.
Result<std::vector<RemovalLogState>> load_partition_removal_logs(ReconnectingConnection& connection,
                                                                 PartitionIndex partition);
// Loads each removal log's entries from the head in `old_removal_logs` up to that in
// `removal_logs`, which is at most a removal log's capacity ahead. They are valid only if no tail
// has passed them afterwards. Both spans start with the areas of `first_partition`.
Result<std::vector<RemovalLogEntry>> load_removal_log_entries(
    ReconnectingConnection& connection, std::span<const RemovalLogState> old_removal_logs,
    std::span<const RemovalLogState> removal_logs, PartitionIndex first_partition = {});

}  // namespace poolfs
