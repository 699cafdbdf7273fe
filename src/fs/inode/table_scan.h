#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

using RecordVisitor = std::function<void(std::span<const std::byte>)>;

// Visits each table record of `kind` whose key exists throughout the call (R4), and some whose key
// exists for a part of it. A damaged record is left to fsck.
Result<void> scan_table_records(Volume& volume, const Caller& caller, RecordKind kind,
                                const RecordVisitor& visit_record);

}  // namespace poolfs
