// Identifies the state of a directory at one instant: the version and the listing root of each
// shard, and the sum of their record counts.
#pragma once

#include "format/records.h"
#include "fs/runtime/volume.h"

namespace poolfs {

struct SnapshotVersion {
  DotEntries dot_entries{};
  bool is_removed = false;
  uint64_t record_count = 0;  // Of the directory's name records, whiteouts included.
  std::vector<uint64_t> shard_versions{};
  std::vector<ShardRoot> roots{};

  // True if this snapshot version precedes `event`, the insert or remove version of a name record.
  bool is_before(ShardVersion event) const {
    return event.get_shard_index() >= shard_versions.size() ||
           shard_versions[event.get_shard_index()] < event.get_version();
  }
  // The sum of the shard versions. Each insertion and each removal of a record adds 1, so it orders
  // the snapshot versions of one directory.
  uint64_t count_events() const;
  // The name records that were removed between `earlier_version` and this snapshot version.
  uint64_t count_removals_since(const SnapshotVersion& earlier_version) const;
};

// With a `retention_time`, also asks the writers to keep the records that they remove after the
// snapshot version for that long. See fs/directory/retained_names.h.
Result<SnapshotVersion> load_snapshot_version(
    Volume& volume, const Caller& caller, InodeNumber directory,
    std::optional<std::chrono::nanoseconds> retention_time = std::nullopt);

}  // namespace poolfs
