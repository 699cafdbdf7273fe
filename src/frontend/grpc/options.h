#pragma once

#include <filesystem>
#include <string>

namespace poolfs::rpc {

// The other settings are those of the main HTTP listener.
struct Options {
  std::string listen_address{};  // HOST:PORT. Port 0 selects a free one. Empty for no listener.
  std::filesystem::path token_file{};  // Empty selects that of the HTTP listener.
};

}  // namespace poolfs::rpc
