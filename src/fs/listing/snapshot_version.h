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
  bool is_distributed = false;
  // By partition. It may end early, since a local directory has shards only in its home.
  std::vector<std::vector<uint64_t>> shard_versions{};
  std::vector<ShardRoot> roots{};  // From the same instant or a later one.

  // True if this snapshot version precedes `event`, the insert or remove version of a name record
  // in `partition`.
  bool is_before(PartitionIndex partition, ShardVersion event) const {
    if (to_integer(partition) >= shard_versions.size()) return true;
    const std::vector<uint64_t>& versions = shard_versions[to_integer(partition)];
    return event.get_shard_index() >= versions.size() ||
           versions[event.get_shard_index()] < event.get_version();
  }
  PartitionSet get_partitions(const Layout& layout, InodeNumber directory) const {
    return is_distributed ? layout.get_partitions()
                          : PartitionSet::make(layout.get_home_partition(directory));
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

// Runs `function` while a priority request covers every word of `partitions`.
Result<void> run_with_priority(Volume& volume, const Caller& caller, PartitionSet partitions,
                               FunctionRef<Result<void>()> function);

}  // namespace poolfs
