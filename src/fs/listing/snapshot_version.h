// Identifies the state of a directory at one instant: the version and the listing root of each
// shard, and the sum of their record counts.
#pragma once

#include "format/records.h"
#include "fs/runtime/volume.h"

namespace poolfs {

struct Cut {
  DotEntries dot_entries{};
  bool is_removed = false;
  uint64_t record_count = 0;  // Of the directory's name records, whiteouts included.
  std::vector<uint64_t> lane_versions{};
  std::vector<LaneRoot> roots{};

  // True if this snapshot version precedes `event`, the insert or remove version of a name record.
  bool is_before(LaneVersion event) const {
    return event.get_lane() >= lane_versions.size() ||
           lane_versions[event.get_lane()] < event.get_version();
  }
  // The sum of the shard versions. Each insertion and each removal of a record adds 1, so it orders
  // the snapshot versions of one directory.
  uint64_t count_events() const;
  // The name records that were removed between `earlier_cut` and this cut.
  uint64_t count_deaths_since(const Cut& earlier_cut) const;
};

// With a `retention_time`, also asks the writers to keep the records that they remove after the cut
// for that long. See fs/listing/retained_names.h.
Result<Cut> load_cut(Volume& volume, const Caller& caller, InodeNumber directory,
                     std::optional<std::chrono::nanoseconds> retention_time = std::nullopt);

}  // namespace poolfs
