// Checks the local evidence about a host against its heartbeat. See journal/reboot-proof.md.
#pragma once

#include "host/host_table.h"

namespace poolfs {

// Waits for several heartbeat intervals.
Result<bool> is_sending_heartbeats(ReconnectingConnection& connection, HostIndex host);

// Like Environment::probe_liveness(), but removes the evidence of a reboot if the host still sends
// heartbeats. This machine's disk is then a clone of that host's.
Result<Liveness> verify_liveness(ReconnectingConnection& connection, HostIndex host,
                                 const HostRecord& record);

}  // namespace poolfs
