// An append whose data travels to a memory server while earlier appends are still in progress.
#pragma once

#include "common/function_ref.h"
#include "fs/inode/open_file.h"

namespace poolfs {

// Sends `data` to blocks of a worker's reservation, calls `wait_for_predecessor` once, and commits
// if that returns true and the file ends at `offset`. The wait holds the worker, so it must be
// bounded. `data` has 1 to kMaxWholeFileSize bytes. Returns false if nothing was appended, for any
// cause but an outage or an interruption. File::append() then gives the result.
Result<bool> try_pipelined_append(OpenFile& file, const Caller& caller, uint64_t offset,
                                  std::span<const std::byte> data,
                                  FunctionRef<bool()> wait_for_predecessor);

}  // namespace poolfs
