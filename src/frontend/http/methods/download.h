#pragma once

#include "frontend/http/methods/request.h"

namespace poolfs::http {

// Answers GET or HEAD, with its preconditions and range, and records the use. Gives ENOENT for
// anything but a regular file in a directory of a cache tree. `request` must outlive the response.
Result<Response> download_object(const RequestHead& head, const Request& request, Method method);

}  // namespace poolfs::http
