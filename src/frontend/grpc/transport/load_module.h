#pragma once

#include "common/result.h"
#include "frontend/grpc/transport/transport.h"

namespace poolfs::rpc {

// The module stays loaded. It starts threads only for a server or a channel.
Result<const TransportModule*> load_transport_module();

}  // namespace poolfs::rpc
