#include "frontend/http/methods/request.h"

#include <algorithm>

namespace poolfs::http {
namespace {

unsigned get_status_code(Method method, int error_code) {
  switch (error_code) {
    case EINVAL:
    case kAmbiguousFraming:
      return MHD_HTTP_BAD_REQUEST;
    case ENOKEY:
      return MHD_HTTP_UNAUTHORIZED;
    case EACCES:
    case EPERM:
    case EROFS:
      return MHD_HTTP_FORBIDDEN;
    case ENOENT:
      return MHD_HTTP_NOT_FOUND;
    case ESTALE:
      // A DELETE has lost its directory. Otherwise this host has expired, and lost an open file.
      return method == Method::kDelete ? MHD_HTTP_NOT_FOUND : MHD_HTTP_SERVICE_UNAVAILABLE;
    case ECANCELED:
      return MHD_HTTP_PRECONDITION_FAILED;
    case ENOTDIR:
      return method == Method::kPut || method == Method::kMkcol ? MHD_HTTP_CONFLICT
                                                                : MHD_HTTP_NOT_FOUND;
    case EISDIR:
      return MHD_HTTP_CONFLICT;
    case ERANGE:
      return MHD_HTTP_RANGE_NOT_SATISFIABLE;
    case ENOSYS:
      return MHD_HTTP_NOT_IMPLEMENTED;
    case EFBIG:
      return MHD_HTTP_CONTENT_TOO_LARGE;
    case ENAMETOOLONG:
      return MHD_HTTP_URI_TOO_LONG;
    case ENOSPC:
      return MHD_HTTP_INSUFFICIENT_STORAGE;
    default:
      return MHD_HTTP_SERVICE_UNAVAILABLE;
  }
}

}  // namespace

Method parse_method(std::string_view name) {
  return static_cast<Method>(std::find(kMethodNames.begin(), kMethodNames.end() - 1, name) -
                             kMethodNames.begin());
}

Response::Response(unsigned status_code, MHD_Response* new_body, uint64_t body_size,
                   const char* content_type)
    : status(status_code), body(new_body), size(body_size) {
  if (size == 0) return;
  add_header(MHD_HTTP_HEADER_CONTENT_TYPE, content_type);
  add_header(MHD_HTTP_HEADER_X_CONTENT_TYPE_OPTIONS, "nosniff");
}

void Response::add_header(const char* name, const char* value) const {
  if (body) MHD_add_response_header(body.get(), name, value);
}

Response make_text_response(unsigned status, std::string text, const char* content_type) {
  return {status, MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY),
          text.size(), content_type};
}

Response make_error_response(Method method, const Error& error) {
  const std::string cause =
      error.code == ECANCELED ? "If-Match or If-None-Match is false" : describe_error(error);
  Response response = make_text_response(get_status_code(method, error.code), cause + '\n');
  if (response.status == MHD_HTTP_UNAUTHORIZED) {
    response.add_header(MHD_HTTP_HEADER_WWW_AUTHENTICATE, R"(Basic realm="poolfs")");
  }
  if (error.code == kAmbiguousFraming) response.add_header(MHD_HTTP_HEADER_CONNECTION, "close");
  return response;
}

}  // namespace poolfs::http
