// *Transient* units are set in a bitmap, but will be free without an eviction: those of orphans,
// which include incomplete uploads, and those of reservations. Each host counts its own, and
// publishes them in a TransientRecord. See journal/cache/transient-space.md.
#pragma once

#include "fs/state/orphan_queue.h"

namespace poolfs {

struct TransientSpace {
  PerHeap<double> unit_counts;
  double upload_block_count = 0;  // It is included in `unit_counts`.
};

// Returns the transient units of the host of `connection`, whose queue is `orphans`.
TransientSpace count_own_transient_space(const ReconnectingConnection& connection,
                                         OrphanQueue& orphans);
// Returns the sum that the other live hosts have published.
Result<TransientSpace> load_other_transient_space(ReconnectingConnection& connection);

// Thread-safe.
class TransientPublisher {
 public:
  // Sends nothing while the record is within this host's part of 1/64 of each heap. Does nothing
  // while another thread is in it.
  Result<void> publish_space(ReconnectingConnection& connection, const TransientSpace& space,
                             uint32_t host_count);

 private:
  std::atomic<bool> is_publishing_ = false;  // Guards the other members.
  uint64_t incarnation_ = 0;
  TransientSpace published_space_;
};

}  // namespace poolfs
