// Checks of the words that belong to one worker. Each fails with EIO, and names the damaged word.
#pragma once

#include "txn/protocol.h"

namespace poolfs {

// The usage words and the removal log, which an owner needs besides the reservation.
Result<void> check_usage_and_removal_log(ReconnectingConnection& connection, WorkerIndex worker);

// For fsck: the two words of `host`, and every word of its workers. The result is reliable only if
// no transaction runs meanwhile.
Result<void> check_host_record(ReconnectingConnection& connection, HostIndex host);

}  // namespace poolfs
