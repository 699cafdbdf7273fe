// Checks of the words that belong to one worker. Each fails with EIO, and names the damaged word.
#pragma once

#include "txn/protocol.h"

namespace poolfs {

// The usage words and the retire ring, which an owner needs besides the reservation.
Result<void> check_usage_and_ring(Channel& channel, WorkerIndex worker);

// For fsck: the two words of `host`, and every word of its workers. The result is reliable only if
// no transaction runs meanwhile.
Result<void> check_host_record(Channel& channel, HostIndex host);

}  // namespace poolfs
