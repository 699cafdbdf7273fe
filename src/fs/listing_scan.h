// A listing is a snapshot, and never delays a writer. specs/listing.pml models the protocol.
//
// The cut is the version of every lane at one instant. An entry existed at the cut if it was born
// at or before it, and is either still in a listing page or died after it into a retire ring.
#pragma once

#include "format/records.h"
#include "txn/channel.h"

namespace poolfs {

struct PageReference {
  uint32_t page = 0;
  uint32_t height = 0;
  std::optional<uint32_t> parent{};
};

struct Cut {
  InodeNumber parent{};
  bool is_removed = false;
  uint32_t serial_number = 0;
  uint32_t parent_serial_number = 0;
  std::vector<uint64_t> lane_versions{};
  // The lane table word and the version words. While they are unchanged, so is the directory.
  std::vector<PoolOperation> comparisons{};
  std::vector<PageReference> roots{};

  bool is_before(LaneVersion event) const {
    return event.get_lane() >= lane_versions.size() ||
           lane_versions[event.get_lane()] < event.get_version();
  }
};

// Collects the overlay entries, with whiteouts, that a directory had at a cut. Fails with kConflict
// if a ring has lost a record, or if the directory has changed and there are no `rings`.
Result<std::vector<DirectoryEntry>> scan_listing(Channel& channel, InodeNumber directory, Cut& cut,
                                                 std::vector<RingState> rings);

}  // namespace poolfs
