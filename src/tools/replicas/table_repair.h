// What `poolfs promote` does about the names of the machine table.
#pragma once

#include "pool/machine_table.h"
#include "pool/protocol/handshake.h"

namespace poolfs {

// By the name in the table, the name of the machine that has its files now.
using MachineRenames = std::vector<std::pair<std::string, std::string>>;

// For a pool whose files were moved or restored to the machines of `url`. A machine of `url` that
// the table lacks takes the place of one that does not answer, if it has all replicas of that one.
// Does nothing while each partition has a primary, since `poolfs machine` then replaces machines.
Result<MachineRenames> rename_moved_machines(const PoolUrl& url, const TokenKey& key);

// Fails with EBUSY if a server answers at a site's machine, but does not know that name. It then
// does not serve the site's file.
Result<void> check_machine_names(const PoolUrl& url, size_t member_index, const TokenKey& key);

}  // namespace poolfs
