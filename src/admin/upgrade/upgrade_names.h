// The conversion of format 1 name records, which are the only records that format 2 changes.
#pragma once

#include "host/worker/worker.h"

namespace poolfs {

// Returns `record` in the current format, in the arena of `txn` unless it is unchanged.
Result<std::span<const std::byte>> convert_version1_record(Transaction& txn,
                                                           std::span<const std::byte> record);

// Counts the format 1 names that outgrow a unit of the record heap, and so need a data block.
Result<uint64_t> count_growing_names(ReconnectingConnection& connection);

// Replaces each format 1 name by one transaction, and returns their count. No other host may run.
Result<uint64_t> rewrite_version1_names(Worker& worker);

}  // namespace poolfs
