#pragma once

#include <string_view>

#include "common/result.h"

namespace poolfs::http {

// Fails if the client of `socket` had closed it before the call, but not if it has only shut down
// its sending side. Call it between a request and its response, since it may send "100 Continue".
Result<void> check_client_is_open(int socket, std::string_view http_version);

}  // namespace poolfs::http
