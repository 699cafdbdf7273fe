#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

using RecordVisitor = std::function<void(std::span<const std::byte>)>;
// Also receives the transaction ID of the record's slot.
using SlotVisitor = std::function<void(std::span<const std::byte>, TransactionId)>;

// Visits each table record of `kind` whose key exists throughout the call (R4), and some whose key
// exists for a part of it. A damaged record is left to fsck. Of a distributed directory, it visits
// only the home copy.
Result<void> scan_table_records(Volume& volume, const Caller& caller, RecordKind kind,
                                const RecordVisitor& visit_record);
// The same for the buckets from `first_bucket` to before `end_bucket`, which are in the table.
Result<void> scan_table_records(Volume& volume, const Caller& caller, RecordKind kind,
                                uint64_t first_bucket, uint64_t end_bucket,
                                const SlotVisitor& visit_record);

}  // namespace poolfs
