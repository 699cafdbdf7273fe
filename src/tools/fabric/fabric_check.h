#pragma once

#include <chrono>

#include "pool/pool.h"
#include "tools/fabric/fabric_probes.h"

namespace poolfs {

struct FabricCheckOptions {
  uint32_t host_count = 2;
  std::chrono::milliseconds duration = std::chrono::seconds(10);
  // Limits each wait for the other hosts.
  std::chrono::milliseconds timeout = std::chrono::seconds(120);
};

// Runs the probes as one of options.host_count hosts. The report has a violation if any host found
// one. Fails with EEXIST, and changes nothing, if the pool holds data. The last host to finish
// leaves the pool zero-filled.
Result<FabricReport> check_fabric(Pool& pool, const FabricCheckOptions& options);

// Clears what an interrupted check left. Fails with EEXIST if the pool holds anything else.
Result<void> reset_fabric_check(Pool& pool);

}  // namespace poolfs
