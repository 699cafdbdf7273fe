// Requests and responses, on libmicrohttpd.
#pragma once

#include <microhttpd.h>

#include <array>
#include <memory>
#include <optional>

#include "frontend/http/admission_queue.h"
#include "frontend/http/methods/headers.h"
#include "frontend/http/methods/object_path.h"
#include "poolfs/file_system.h"

namespace poolfs::http {

enum class Method { kGet, kHead, kPropfind, kPut, kDelete, kMkcol, kOther };
inline constexpr std::array<std::string_view, 7> kMethodNames = {
    "GET", "HEAD", "PROPFIND", "PUT", "DELETE", "MKCOL", "OTHER"};

Method parse_method(std::string_view name);
inline bool is_change(Method method) {
  return method == Method::kPut || method == Method::kDelete || method == Method::kMkcol;
}

// How much of a path exists.
struct ObjectLocation {
  Attributes directory;  // Of the first `depth` components.
  size_t depth = 0;
  std::optional<Attributes> child{};  // Of the next component.
};

// A request that AccessControl has admitted.
struct Request {
  // Descends through at most `max_depth` directories, in one transaction. Fails with EPERM if the
  // last of them is in no cache tree.
  Result<ObjectLocation> find_location(size_t max_depth) const;

  FileSystem& file_system;
  Caller caller;
  ObjectPath path;
  AdmissionQueue& queue;  // Each call of `file_system` needs one of its slots.
  PublishCondition condition;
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
