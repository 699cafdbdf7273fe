// R8: what an operation frees before it reports ENOSPC.
//
// The operation keeps its worker and frees into that worker's reservation, where no other host can
// take the space first. Only a surplus goes to the bitmaps, so a write larger than a reservation
// still competes for it. The operation runs again after each step, so it frees little more than it
// needs.
#pragma once

#include <functional>

#include "fs/state/tree_counters.h"
#include "host/worker/worker_pool.h"

namespace poolfs {

class Volume;

// Ends when `retry_operation` returns true, which means any result but ENOSPC, or when nothing is
// left to free.
Result<void> search_for_space(Volume& volume, const std::stop_token& stop_token,
                              const WorkerLease& writer, SpaceConsumer consumer,
                              const std::function<bool()>& retry_operation);

}  // namespace poolfs
