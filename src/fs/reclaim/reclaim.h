// Frees what no longer has a name. Any host may do it, and none waits for another.
//
// R9: a reclaimer loads the orphans' table slots, then the host records and hazard slots, and frees
// an orphan only by a transaction that expects the table slot as it was before that scan. An open
// that sets its hazard slot after the scan finds the inode orphaned and invalidates the table slot,
// so that transaction fails.
#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

inline constexpr size_t kSlotsPerHazardScan = 2048;

struct ReclaimProgress {
  uint64_t finished_count = 0;
  std::vector<SlotIndex> deferred_slots;  // Open, or changed since the hazard scan.
  std::vector<SlotIndex> unfinished_slots;
  // Reclamation continues after an error, so that one damaged inode does not keep the others
  // allocated.
  std::optional<Error> first_error;
};

// Scans the hazard slots once, and frees as much of each of `slots` as one transaction can, into
// the reservation of `writer`.
Result<ReclaimProgress> reclaim_into_reservation(Volume& volume, const std::stop_token& stop_token,
                                                 const WorkerLease& writer,
                                                 std::span<const SlotIndex> slots);

Result<void> reclaim_own_orphans(Volume& volume, const std::stop_token& stop_token,
                                 std::chrono::nanoseconds grace_period);
// Covers the whole pool, without a grace period, and then calls return_reservations().
Result<void> reclaim_pool(Volume& volume, const std::stop_token& stop_token, ReclaimScope scope);

// Returns the reservations of this host's workers that are not in use. The result is false if they
// held nothing of `heaps`.
Result<bool> return_reservations(Volume& volume, const std::stop_token& stop_token,
                                 const HeapSet& heaps = kAllHeaps);
// Reclaims the candidates of the previous step, and looks for new ones in a part of the bitmap.
Result<void> advance_sweep(Volume& volume, const std::stop_token& stop_token, OrphanSweep& sweep);

}  // namespace poolfs
