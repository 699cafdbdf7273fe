// Lets a kernel cache the name of a directory that can still be removed. See
// journal/name-leases.md.
//
// One global word has a state and an epoch. Invariants:
// 1. A lookup grants a lease for a kLeased directory only in the state kGranting.
// 2. The name, mode and owner of a kLeased directory change only in the state kSuspended, by a
//    transaction that lists the word.
// 3. Each change to kSuspended starts a new epoch. So a lease holds for its whole epoch, whatever
//    the clocks do, and Caller::lease_epoch checks that.
// 4. Before that change, the state is kDraining for longer than a lease. The drainer waits for no
//    other host (P3).
// 5. A pinned directory has leases in any state. Unpinning sets kLeased and the state kGranting.
#pragma once

#include "fs/inode.h"

namespace poolfs {

struct LeaseGrant {
  NameLease lease = NameLease::kNone;
  uint32_t epoch = 0;

  Attributes add_to(Attributes attributes) const {
    attributes.name_lease = lease;
    attributes.lease_epoch = epoch;
    return attributes;
  }
};

Result<LeaseGrant> load_name_lease(Context& context, const Inode& inode);
// For an attempt that changes the name, mode or owner of `inode`, after its permission checks.
Result<void> require_no_name_lease(Context& context, const Inode& inode);
// Invariant 5.
Result<void> replace_pin_by_leases(Context& context, Inode& directory);
// For Preparation::kDrainNameLeases.
Result<void> drain_name_leases(Volume& volume, const Caller& caller);

}  // namespace poolfs
