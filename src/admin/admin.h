// The functions of poolfs/admin.h, with the environment as a parameter for simulation.
#pragma once

#include "common/os/environment.h"
#include "poolfs/admin.h"

namespace poolfs {

Result<CheckReport> check_pool(const std::shared_ptr<Pool>& pool, Environment& environment);
Result<std::vector<std::string>> repair_pool(const std::shared_ptr<Pool>& pool,
                                             Environment& environment);
Result<FenceOutcome> fence_host(const std::shared_ptr<Pool>& pool, uint32_t host_index,
                                const FenceOptions& options, Environment& environment);
// Corrects the size of each cache tree by a walk, as a host of its own. A host does that when it
// expires or recovers another, whose latest writes may be unreported. fence_host() does not.
Result<void> recount_cache_trees(const std::shared_ptr<Pool>& pool);
Result<uint32_t> read_active_level(const std::shared_ptr<Pool>& pool);
// Calls raise_active_level(). The caller has checked the levels of the servers.
Result<void> activate_level(const std::shared_ptr<Pool>& pool, uint32_t level);
// The caller has excluded the other users of `pool` on this machine.
Result<UpgradeReport> upgrade_pool(const std::shared_ptr<Pool>& pool, const UpgradeOptions& options,
                                   Environment& environment);

}  // namespace poolfs
