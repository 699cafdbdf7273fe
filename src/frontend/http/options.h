#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace poolfs::http {

struct Options {
  std::string listen_address{};  // HOST:PORT. Port 0 selects a free one.
  std::filesystem::path token_file{};
  const char* token_option = "--http-token-file";  // For messages.
  // What a client on another machine acts as. Empty: this process's user, or nobody for root.
  std::string remote_user{};
  bool is_read_only = false;
  // A client on this machine gets what this mount would give its user. Empty for a gateway.
  std::filesystem::path mount_point{};
  bool should_allow_other = false;
  std::chrono::milliseconds idle_timeout = std::chrono::seconds(120);
  std::chrono::milliseconds max_queue_delay{250};  // See OverloadDetector.
  // During a transfer each takes one of at least 4,096 hazard slots.
  size_t max_connection_count = 2048;
};

}  // namespace poolfs::http
