#pragma once

#include "txn/connection/reconnecting_connection.h"

namespace poolfs {

// Sets kExtendedRecordsFeature, so that version 1.0 refuses the pool. Returns false if the
// superblock needed no change.
Result<bool> enable_extended_records(ReconnectingConnection& connection);

}  // namespace poolfs
