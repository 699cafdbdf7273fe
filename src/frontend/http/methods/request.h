#pragma once

#include <array>

#include "frontend/cache/cache_request.h"
#include "frontend/http/methods/headers.h"
#include "http_server/response.h"

namespace poolfs::http {

// The error code of a request that is refused because its queue is too long.
inline constexpr int kOverloaded = EBUSY;

enum class Method { kGet, kHead, kPropfind, kPut, kDelete, kMkcol, kOther };
inline constexpr std::array<std::string_view, 7> kMethodNames = {
    "GET", "HEAD", "PROPFIND", "PUT", "DELETE", "MKCOL", "OTHER"};

Method parse_method(std::string_view name);
inline bool is_change(Method method) {
  return method == Method::kPut || method == Method::kDelete || method == Method::kMkcol;
}

// A request that AccessControl has admitted.
struct Request : CacheRequest {
  AdmissionQueue& large_buffers;  // A long download with one of its slots keeps a large buffer.
  bool is_listener_read_only = false;
};

Response make_error_response(Method method, const Error& error);

}  // namespace poolfs::http
