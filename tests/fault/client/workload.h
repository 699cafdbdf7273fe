#pragma once

#include "client/session.h"

namespace poolfs::fault {

// Runs random jobs until the process gets SIGTERM or its parent exits. `load` is this client's
// share of the peak load: 4,000 publishes, 10,000 hits and 6,000 misses a second, with the
// evictions that balance them and the renames, listings and in-place writes that the checks need.
void run_workload(Session& session, double load);

// Increments random counters until the same event.
void run_lock_workload(Session& session);

// Replaces the directories of kExchangedKey and kRecreatedKey several times, in a random order.
// Returns the number of changes that succeeded.
int change_directories(Session& session);

// Observes every key, block and directory once, so that a lost last write is noticed.
void audit_objects(Session& session);

}  // namespace poolfs::fault
