// The parts of fmt, spdlog and xxHash that the library calls. A program may load other versions of
// their shared objects later, so libpoolfs-direct.so depends on libc alone.
#include <fmt/format-inl.h>
#include <spdlog/details/os.h>
#include <spdlog/spdlog.h>

// These need the declarations above.
#include <spdlog/common-inl.h>
#include <spdlog/details/backtracer-inl.h>
#include <spdlog/details/log_msg-inl.h>
#include <spdlog/details/log_msg_buffer-inl.h>
#include <spdlog/details/os-inl.h>
#include <spdlog/logger-inl.h>
#include <spdlog/pattern_formatter-inl.h>
#include <spdlog/sinks/sink-inl.h>

#define XXH_STATIC_LINKING_ONLY
#define XXH_IMPLEMENTATION
#include <xxhash.h>

namespace fmt::detail {

template auto dragonbox::to_decimal(float) noexcept -> dragonbox::decimal_fp<float>;
template auto dragonbox::to_decimal(double) noexcept -> dragonbox::decimal_fp<double>;
template auto thousands_sep_impl(locale_ref) -> thousands_sep_result<char>;
template auto decimal_point_impl(locale_ref) -> char;

}  // namespace fmt::detail

// The standard streams belong to the program, so this logger has no sink. It is never destroyed,
// since the program makes calls until its last instruction.
spdlog::logger* spdlog::default_logger_raw() {
  static auto* const silent_logger = new spdlog::logger("");
  return silent_logger;
}
