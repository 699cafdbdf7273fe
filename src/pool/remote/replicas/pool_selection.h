// Decides which pool the machines of a ring's URL mean. A removed machine may have joined another
// pool with the same token. See journal/servers/pool-identity.md.
#pragma once

#include "pool/protocol/machine_protocol.h"

namespace poolfs {

struct SelectedPool {
  uint64_t pool_id = 0;  // 0 if no machine that answers has a pool.
  MachineTable table{};  // Not recorded if none of the pool's machines has a recorded one.
  // If set, the pool knows every machine of the URL, so no further reply can outvote it.
  bool has_all_machines = false;
};

// `replies` has the order of `machines`. Selects the pool that knows the most of them, as its
// current or removed machines. Fails with EXDEV at a tie, or if that pool may be another one than
// that of the machines without a reply.
Result<SelectedPool> select_pool(const std::vector<std::string>& machines,
                                 std::span<const Result<MachineMessage>> replies);

// False if the machine may have a pool that it has not named.
bool has_answered(const Result<MachineMessage>& reply);

}  // namespace poolfs
