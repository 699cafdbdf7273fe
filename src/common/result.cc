#include "common/result.h"

#include <system_error>

namespace poolfs {

std::string describe_error(const Error& error) {
  return error.message.empty() ? std::generic_category().message(error.code) : error.message;
}

tl::unexpected<Error> make_error(ErrorKind kind, std::string message) {
  const int code = kind == ErrorKind::kPreconditionFailed ? ECANCELED : EIO;
  return tl::unexpected<Error>(Error{.code = code, .message = std::move(message), .kind = kind});
}

tl::unexpected<Error> add_error_context(std::string_view context, Error error) {
  error.message = fmt::format("{}: {}", context, describe_error(error));
  return tl::unexpected<Error>(std::move(error));
}

tl::unexpected<Error> make_system_error(std::string_view context) {
  const int code = errno;
  return make_error(code, "{}: {}", context, std::generic_category().message(code));
}

}  // namespace poolfs
