// The names by which a caller proves that it may remove the entries of a directory; see ioctl.h.
// They are longer than NAME_MAX, so no file has one.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "poolfs/types.h"

namespace poolfs::fuse {

struct RemovalName {
  // The caller removes a kFile and a kDirectory in a kParent, which everyone may change. So only
  // its sandbox decides, and not the mode of the real directory, which the pool checks later.
  enum Kind : char { kParent = 'p', kFile = 'f', kDirectory = 'd' };

  static constexpr std::string_view kPrefix = ".poolfs-removal-";
  // The removal fails with this, so that the kernel changes nothing.
  static constexpr int kAcceptedErrno = EISCONN;

  static std::optional<RemovalName> parse(std::string_view name) {
    if (name.size() != kMaxNameLength + 1 || !name.starts_with(kPrefix)) return std::nullopt;
    RemovalName result{.kind = Kind{name[kPrefix.size()]}};
    std::from_chars(&name[kPrefix.size() + 1], name.end(), result.token);
    return result;
  }

  std::string format_text() const {
    return fmt::format("{}{}{:0{}}", kPrefix, char{kind}, token, kMaxNameLength - kPrefix.size());
  }

  uint64_t token = 0;
  Kind kind = kParent;
};

}  // namespace poolfs::fuse
