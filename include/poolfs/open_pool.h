#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "poolfs/result.h"

namespace poolfs {

// Raw access to the memory of a pool. Opaque outside the library.
class Pool;

struct PoolOptions {
  std::filesystem::path token_file{};  // For a memory server that requires a token.
  // Fails a call with ETIMEDOUT once the memory server has been unreachable for this long. For the
  // functions of admin.h. A host must leave it unset, to learn the outcome of its commits.
  std::optional<std::chrono::milliseconds> reconnect_timeout{};
};

// `location` is a pool file, a DAX device or tcp://HOST:PORT. For a striped pool it lists the
// servers of all members in order: tcp://HOST0:PORT,HOST1:PORT.
Result<std::shared_ptr<Pool>> open_pool(const std::string& location,
                                        const PoolOptions& options = {});

}  // namespace poolfs
