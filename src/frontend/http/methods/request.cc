#include "frontend/http/methods/request.h"

#include <algorithm>

namespace poolfs::http {
namespace {

unsigned get_status_code(Method method, int error_code) {
  switch (error_code) {
    case EINVAL:
      return status::kBadRequest;
    case ENOKEY:
      return status::kUnauthorized;
    case EACCES:
    case EPERM:
    case EROFS:
      return status::kForbidden;
    case ENOENT:
      return status::kNotFound;
    case ESTALE:
      // A DELETE has lost its directory. Otherwise this host has expired, and lost an open file.
      return method == Method::kDelete ? status::kNotFound : status::kServiceUnavailable;
    case ECANCELED:
      return status::kPreconditionFailed;
    case ENOTDIR:
      return method == Method::kPut || method == Method::kMkcol ? status::kConflict
                                                                : status::kNotFound;
    case EISDIR:
      return status::kConflict;
    case ERANGE:
      return status::kRangeNotSatisfiable;
    case ENOSYS:
      return status::kNotImplemented;
    case EFBIG:
      return status::kContentTooLarge;
    case ENAMETOOLONG:
      return status::kUriTooLong;
    case ENOSPC:
      return status::kInsufficientStorage;
    default:
      return status::kServiceUnavailable;
  }
}

}  // namespace

Method parse_method(std::string_view name) {
  return static_cast<Method>(std::find(kMethodNames.begin(), kMethodNames.end() - 1, name) -
                             kMethodNames.begin());
}

Response make_error_response(Method method, const Error& error) {
  const std::string cause =
      error.code == ECANCELED ? "If-Match or If-None-Match is false" : describe_error(error);
  Response response = make_text_response(get_status_code(method, error.code), cause + '\n');
  if (response.status == status::kUnauthorized) {
    response.add_header("WWW-Authenticate", R"(Basic realm="poolfs")");
  }
  if (error.code == kOverloaded) response.add_header("Retry-After", "1");
  return response;
}

}  // namespace poolfs::http
