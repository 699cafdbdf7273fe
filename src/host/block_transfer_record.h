// The BlockTransferRecord in a host's area. See fs/preallocation/block_transfer.h.
#pragma once

#include "format/words.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

// Returns nothing if the record is empty, torn or damaged.
Result<std::optional<BlockTransferRecord>> load_block_transfer_record(
    ReconnectingConnection& connection, HostIndex host);
// Those of all hosts.
Result<std::vector<BlockTransferRecord>> load_block_transfer_records(
    ReconnectingConnection& connection);
// Sets the checksum of `record`. `connection` belongs to `host`.
Result<void> store_block_transfer_record(ReconnectingConnection& connection, HostIndex host,
                                         BlockTransferRecord record);

}  // namespace poolfs
