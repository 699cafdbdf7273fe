// *Transient* units are set in a bitmap, but will be free without an eviction: those of orphans,
// which include incomplete uploads, and those of reservations. Each host counts its own, and
// publishes them in a TransientRecord. See journal/cache/transient-space.md.
#pragma once

#include "fs/state/orphan_queue.h"

namespace poolfs {

using UnitCounts = PerHeap<double>;

// Returns the transient units of the host of `connection`, whose queue is `orphans`.
UnitCounts count_own_transient_units(const ReconnectingConnection& connection,
                                     OrphanQueue& orphans);
// Returns the sum that the other live hosts have published.
Result<UnitCounts> load_other_transient_units(ReconnectingConnection& connection);

// Thread-safe.
class TransientPublisher {
 public:
  // Sends nothing while the record is within this host's part of 1/64 of each heap. Does nothing
  // while another thread is in it.
  Result<void> publish_counts(ReconnectingConnection& connection, const UnitCounts& counts,
                              uint32_t host_count);

 private:
  std::atomic<bool> is_publishing_ = false;  // Guards the other members.
  uint64_t incarnation_ = 0;
  UnitCounts published_counts_;
};

}  // namespace poolfs
