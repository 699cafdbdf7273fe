// The names by which a caller proves that it may remove the entries of a directory; see ioctl.h.
// They are longer than NAME_MAX, so no file has one.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "poolfs/types.h"

namespace poolfs::fuse {

struct RemovalName {
  static constexpr std::string_view kPrefix = ".poolfs-removal-";
  // The removal fails with this, so that no watcher of the directory gets an event.
  static constexpr int kAcceptedErrno = EISCONN;

  static std::optional<RemovalName> parse(std::string_view name) {
    if (name.size() != kMaxNameLength + 1 || !name.starts_with(kPrefix)) return std::nullopt;
    RemovalName result{.is_directory = name[kPrefix.size()] == 'd'};
    std::from_chars(&name[kPrefix.size() + 1], name.end(), result.token);
    return result;
  }

  std::string format_text() const {
    return fmt::format("{}{}{:0{}}", kPrefix, is_directory ? 'd' : 'f', token,
                       kMaxNameLength - kPrefix.size());
  }

  uint64_t token = 0;
  bool is_directory = false;
};

}  // namespace poolfs::fuse
