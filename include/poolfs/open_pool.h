#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "poolfs/result.h"

namespace poolfs {

// Raw access to the memory of a pool. Opaque outside the library.
class Pool;

inline constexpr std::chrono::seconds kDefaultReconnectTimeout{15};

struct PoolOptions {
  std::filesystem::path token_file{};  // For a memory server that requires a token.
  // Calls wait this long for a memory server that is unreachable. Then they fail, and later ones
  // fail at once, until it is back: those of a FileSystem with EIO and Error::is_outage, and the
  // others with ETIMEDOUT. Without a value, calls wait indefinitely.
  std::optional<std::chrono::milliseconds> reconnect_timeout = kDefaultReconnectTimeout;
};

struct ServerRoundTrip {
  std::string address;               // HOST:PORT.
  std::chrono::microseconds time{};  // A moving average.
};

// A memory server or a pair of replicas, as one process has seen it since open_pool().
struct ServerStatus {
  std::string url;
  bool is_connected = true;
  bool is_timed_out = false;  // The current outage has outlasted `reconnect_timeout`.
  uint64_t outage_count = 0;
  std::chrono::milliseconds outage_duration{};  // Of all outages, the current one included.
  std::vector<ServerRoundTrip> round_trips{};   // One for each server of `url`.
};

// `location` is a pool file, a DAX device or tcp://HOST:PORT. For a partitioned pool it lists
// the servers of all members in order: tcp://HOST0:PORT,HOST1:PORT.
Result<std::shared_ptr<Pool>> open_pool(const std::string& location,
                                        const PoolOptions& options = {});

}  // namespace poolfs
