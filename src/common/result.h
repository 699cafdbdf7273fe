#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string_view>
#include <type_traits>
#include <utility>

#include "poolfs/result.h"

namespace poolfs {

inline tl::unexpected<Error> make_error(int code) { return tl::unexpected<Error>(Error{code, {}}); }

template <typename... Arguments>
tl::unexpected<Error> make_error(int code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected<Error>(
      Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// The error has the errno value that ErrorKind documents for `kind`.
tl::unexpected<Error> make_error(ErrorKind kind, std::string message = {});

template <typename... Arguments>
tl::unexpected<Error> make_corruption_error(fmt::format_string<Arguments...> format,
                                            Arguments&&... arguments) {
  return make_error(ErrorKind::kCorruption,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename T>
bool is_corruption(const Result<T>& result) {
  return has_error_kind(result, ErrorKind::kCorruption);
}

// Returns `error` with "<context>: " before its message.
tl::unexpected<Error> add_error_context(std::string_view context, Error error);

// Returns the current errno with the message "<context>: <text of errno>".
tl::unexpected<Error> make_system_error(std::string_view context);

template <typename T>
T take_value(Result<T>&& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace poolfs

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define TRY(...)                                                 \
  ({                                                             \
    auto try_result = (__VA_ARGS__);                             \
    if (!try_result) [[unlikely]]                                \
      return tl::make_unexpected(std::move(try_result.error())); \
    ::poolfs::take_value(std::move(try_result));                 \
  })
