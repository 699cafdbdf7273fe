// The names through which a process and the daemon authenticate each other on the mount. They are
// longer than NAME_MAX, so no file has one, and a daemon of another version gives ENAMETOOLONG.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <string_view>

namespace poolfs::run {

// Ends with the version of every definition in this directory.
inline constexpr std::string_view kControlPrefix = ".poolfs-direct-3";
inline constexpr size_t kControlNameSize = 256;
inline constexpr size_t kHexDigitCount = 16;

enum class ControlKind : char {
  // stat() gives the ID of the daemon's socket in st_size, and the daemon's user in st_uid.
  kAddress = 'a',
  // open() with O_RDONLY in the root lets a session make calls, and fails with kAcceptedErrno.
  kGrant = 'g',
};
inline constexpr int kAcceptedErrno = EISCONN;

struct Token {
  uint64_t session_id = 0;
  uint64_t secret = 0;
};

inline char* format_hex(uint64_t value, char* output) {
  for (size_t index = kHexDigitCount; index-- > 0;) {
    *output++ = "0123456789abcdef"[value >> (4 * index) & 15];
  }
  return output;
}

// The result is NUL-terminated.
inline std::array<char, kControlNameSize + 1> make_control_name(ControlKind kind, Token token) {
  std::array<char, kControlNameSize + 1> name{};
  char* position = std::copy(kControlPrefix.begin(), kControlPrefix.end(), name.data());
  *position++ = static_cast<char>(kind);
  std::fill(format_hex(token.secret, format_hex(token.session_id, position)), &name.back(), '-');
  return name;
}

// In the abstract namespace. The name fills `sun_path`.
inline sockaddr_un make_socket_address(uint64_t socket_id) {
  sockaddr_un address{AF_UNIX, {}};
  format_hex(socket_id,
             std::copy(kControlPrefix.begin(), kControlPrefix.end(), address.sun_path + 1));
  return address;
}

}  // namespace poolfs::run
