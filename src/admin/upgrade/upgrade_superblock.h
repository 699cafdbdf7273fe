// The steps of an upgrade in the superblock:
//
//   after                format_version, upgrade_state   format 1 fields   format 2 fields
//   (format 1)           1, kComplete                    valid             ignored
//   begin_upgrade()      2, kCancellable                 valid             valid
//   commit_upgrade()     2, kCommitted                   zero              valid
//   complete_upgrade()   2, kComplete                    zero              valid
//
// Invariants:
// 1. The version and the state share a word, which changes only by CAS. Of two upgrades on
//    different machines, one cannot cancel what the other has committed.
// 2. Nothing else in the pool changes before kCommitted, so cancel_upgrade() restores format 1.
// 3. Each step may be repeated after an interruption.
#pragma once

#include "format/superblock.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

// Like decode_superblock(), but also accepts format 1.
Result<Layout> decode_any_superblock(const Pool& pool, const Superblock& superblock);

// These fail with EBUSY if another upgrade has moved the pool to a different state.
Result<void> begin_upgrade(ReconnectingConnection& connection);
Result<void> cancel_upgrade(ReconnectingConnection& connection);
Result<void> commit_upgrade(ReconnectingConnection& connection);
Result<void> complete_upgrade(ReconnectingConnection& connection);

}  // namespace poolfs
