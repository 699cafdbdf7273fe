// Shares the host's latest snapshot of a directory, or advances that to a new snapshot version.
//
// A snapshot is complete in host memory before its first entry is returned. So a program may read
// it as slowly as it likes, and needs nothing to stay in the pool.
#pragma once

#include "fs/listing/snapshot_builder.h"

namespace poolfs {

// Returns a complete snapshot at `snapshot_version` or at a later version.
Result<std::shared_ptr<const SnapshotState>> find_or_build_snapshot(
    Volume& volume, const Caller& caller, InodeNumber directory,
    const SnapshotVersion& snapshot_version);

// A local directory has its name only in its parent, which this lists. The result is empty if
// `directory` has left that parent.
Result<std::string> find_directory_name(Volume& volume, const std::stop_token& stop_token,
                                        const InodeRecord& directory);

}  // namespace poolfs
