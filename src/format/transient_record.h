// What a host publishes about the space that it will soon free. See fs/usage/transient_space.h.
#pragma once

#include "format/layout.h"
#include "format/traffic_summary.h"

namespace poolfs {

// It is stored and read without atomicity. The checksum excludes a torn copy, and the record of an
// earlier owner of the host record.
struct TransientRecord {
  static PoolOffset get_address(const Layout& layout, HostIndex host) {
    return layout.get_host_info(host) + (kHostInfoSize - sizeof(TransientRecord));
  }
  uint32_t compute_checksum(uint64_t incarnation) const;

  uint32_t checksum = 0;
  PerHeap<ShortFloat> unit_counts;
  ShortFloat upload_block_count;  // It is included in `unit_counts`.
  uint16_t unused = 0;
};
static_assert(sizeof(TransientRecord) == 16);

}  // namespace poolfs
