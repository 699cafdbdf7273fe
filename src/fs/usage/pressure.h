// The *pressure limit*: one bound on the usage of every tree with a budget, which keeps a tenth of
// each heap free. Since it is the same for all trees, the largest lose entries first.
// It evicts nothing while at most 85% of a heap are used and not transient.
#pragma once

#include "fs/usage/transient_space.h"
#include "fs/usage/tree_records.h"

namespace poolfs {

// The pressure limit never shrinks a tree below this: an equal part of half the pool.
TreeUsage compute_protected_usage(const PoolContext& pool_context, size_t tree_count);

// `trees` has the usage of each tree with a budget, and is not empty.
TreeUsage compute_pressure_limit(const PerHeap<Usage>& heaps, std::span<const TreeUsage> trees,
                                 const TransientSpace& transient_space = {});
// The same for the current state of the pool. `orphans` are those of this host.
Result<TreeUsage> load_pressure_limit(ReconnectingConnection& connection, OrphanQueue& orphans,
                                      std::span<const TreeUsage> trees);

Result<PressureWords> load_pressure_words(ReconnectingConnection& connection);
// Returns the limit in the pool. If that is older than `max_age` at the pool time `now`, one of the
// calling hosts computes it anew, and the others go on with the old one.
Result<TreeUsage> refresh_pressure_limit(ReconnectingConnection& connection, OrphanQueue& orphans,
                                         std::span<const TreeUsage> trees, Timestamp now,
                                         std::chrono::nanoseconds max_age);

}  // namespace poolfs
