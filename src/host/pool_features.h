#pragma once

#include "txn/connection/reconnecting_connection.h"

namespace poolfs {

Result<bool> has_host_features(ReconnectingConnection& connection);
// Sets kHostFeatures, so that older versions refuse the pool. Returns false if the
// superblock needed no change. Fails with EBUSY while an older server on this machine has the pool.
Result<bool> enable_extended_records(ReconnectingConnection& connection);

}  // namespace poolfs
