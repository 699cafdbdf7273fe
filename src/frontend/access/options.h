#pragma once

#include <filesystem>

namespace poolfs {

// The settings that all listeners of a daemon share, whatever their protocol.
struct AccessOptions {
  // PEM files. Without them, the listeners use no TLS.
  std::filesystem::path tls_certificate_file{};
  std::filesystem::path tls_key_file{};
  std::filesystem::path access_log_file{};  // Empty for no log, and "-" for stdout.
  // A loopback listener without a token file admits clients without a token, even if the pool has a
  // token table.
  bool should_allow_anonymous = false;
};

}  // namespace poolfs
