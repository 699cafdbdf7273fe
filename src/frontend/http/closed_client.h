#pragma once

#include "common/net/http_stream.h"

namespace poolfs::http {

// Fails if the client of `stream` had closed it before the call, but not if it has only shut down
// its sending side. Call it between a request and its response, since it may send "100 Continue".
Result<void> check_client_is_open(Stream& stream, bool is_http_1_0);

}  // namespace poolfs::http
