#pragma once

#include <filesystem>
#include <vector>

#include "history/event.h"

namespace poolfs::fault {

inline constexpr uint32_t kDataBlockSize = 4096;

// What all clients and the checker of one run must agree on.
struct Parameters {
  uint32_t directory_count = 4;  // Key or token N is in directory N % directory_count.
  uint32_t key_count = 2000;     // Higher keys are reserved for scripted calls.
  uint32_t token_count = 16;
  uint32_t reserved_token_count = 0;  // The first tokens. The random workload only observes them.
  uint32_t block_count = 8;           // Higher blocks are reserved for scripted calls.
  uint32_t lease_seconds = 120;
  bool allows_exhaustion = false;  // Whether the pool is small enough to justify ENOSPC.
  bool is_cache_tree = false;      // Whether the objects are in a cache tree.
  uint32_t reconnect_timeout_seconds = 15;
  // ENOSPC needs files that take this many data blocks, or this many files.
  uint64_t full_pool_block_count = 0;
  uint64_t full_pool_file_count = 0;
};

// The events of each client are contiguous and in program order.
struct History {
  Parameters parameters;
  std::vector<Event> events;
};

// A history directory holds parameters.json and one file of events for each client.
std::filesystem::path get_event_file(const std::filesystem::path& directory, uint16_t client);
void save_parameters(const std::filesystem::path& directory, const Parameters& parameters);
Parameters load_parameters(const std::filesystem::path& directory);
History load_history(const std::filesystem::path& directory);
// Returns a new random seed, and appends it to seeds.log in the history directory.
uint32_t draw_logged_seed(const std::filesystem::path& directory, std::string_view role, int index);

}  // namespace poolfs::fault
