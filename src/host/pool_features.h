#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

Result<bool> has_host_features(ReconnectingConnection& connection);
// Sets the bits `features`, so that older versions refuse the pool. Returns false if the
// superblock needed no change. Fails with EBUSY while an older server on this machine has the pool.
Result<bool> enable_features(ReconnectingConnection& connection, uint64_t features);

}  // namespace poolfs
