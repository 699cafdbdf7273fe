// The LoanRecord in a host's area. See fs/preallocation/block_loan.h.
#pragma once

#include "format/words.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

// Returns nothing if the record is empty, torn or damaged.
Result<std::optional<LoanRecord>> load_loan_record(ReconnectingConnection& connection,
                                                   HostIndex host);
// Those of all hosts.
Result<std::vector<LoanRecord>> load_loan_records(ReconnectingConnection& connection);
// Sets the checksum of `record`. `connection` belongs to `host`.
Result<void> store_loan_record(ReconnectingConnection& connection, HostIndex host,
                               LoanRecord record);

}  // namespace poolfs
