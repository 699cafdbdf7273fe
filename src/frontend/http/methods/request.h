// Requests and responses, on libmicrohttpd.
#pragma once

#include <microhttpd.h>

#include <array>
#include <memory>
#include <optional>

#include "frontend/cache/cache_request.h"
#include "frontend/http/methods/headers.h"

namespace poolfs::http {

enum class Method { kGet, kHead, kPropfind, kPut, kDelete, kMkcol, kOther };
inline constexpr std::array<std::string_view, 7> kMethodNames = {
    "GET", "HEAD", "PROPFIND", "PUT", "DELETE", "MKCOL", "OTHER"};

Method parse_method(std::string_view name);
inline bool is_change(Method method) {
  return method == Method::kPut || method == Method::kDelete || method == Method::kMkcol;
}

// A request that AccessControl has admitted.
struct Request : CacheRequest {
  AdmissionQueue& large_buffers;  // A download with one of its slots may use large buffers.
  bool is_listener_read_only = false;
};

struct Response {
  struct Deleter {
    void operator()(MHD_Response* response) const { MHD_destroy_response(response); }
  };

  // Owns `new_body`, which has `body_size` bytes, and is null if memory ran out.
  Response(unsigned status_code, MHD_Response* new_body, uint64_t body_size,
           const char* content_type);
  void add_header(const char* name, const char* value) const;

  unsigned status;
  std::unique_ptr<MHD_Response, Deleter> body;
  uint64_t size;
};

Response make_text_response(unsigned status, std::string text = {},
                            const char* content_type = "text/plain");
Response make_error_response(Method method, const Error& error);

}  // namespace poolfs::http
