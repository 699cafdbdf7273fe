#pragma once

#include "fs/eviction/tree_walker.h"
#include "fs/state/tree_counters.h"
#include "host/worker/worker_pool.h"

namespace poolfs {

struct EvictionResult {
  TreeUsage usage;        // Of the removed names.
  size_t open_count = 0;  // The candidates that were open.

  EvictionResult operator+(const EvictionResult& other) const {
    return {usage + other.usage, open_count + other.open_count};
  }
};

// Removes each of `candidates` that at the commit is open on no host, and is still a cache entry of
// `tree` with the same last use. Removes none once the budget differs from that in `tree`. Frees
// the files into the reservation of `writer`. Subtracts the tree's decrease from
// `eviction_reservation`, and not from the unreported usage.
Result<EvictionResult> evict_entries(Volume& volume, const std::stop_token& stop_token,
                                     const WorkerLease& writer, const CacheTreeRecord& tree,
                                     std::span<const EvictionCandidate> candidates,
                                     AtomicTreeUsage& eviction_reservation);

// Puts the candidates of one listing page together, so that they share a transaction.
void sort_by_location(std::span<EvictionCandidate> candidates);

}  // namespace poolfs
