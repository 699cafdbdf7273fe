#include "history/history.h"

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

namespace poolfs::fault {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Parameters, directory_count, key_count, token_count,
                                   reserved_token_count, block_count, lease_seconds,
                                   allows_exhaustion, is_cache_tree, reconnect_timeout_seconds,
                                   full_pool_block_count, full_pool_file_count)

std::filesystem::path get_event_file(const std::filesystem::path& directory, uint16_t client) {
  return directory / fmt::format("client{}.events", client);
}

void save_parameters(const std::filesystem::path& directory, const Parameters& parameters) {
  std::filesystem::create_directories(directory);
  std::ofstream file(directory / "parameters.json");
  if (!(file << nlohmann::json(parameters).dump(2) << std::endl)) {
    throw std::runtime_error(fmt::format("{}: cannot write parameters.json", directory.string()));
  }
}

Parameters load_parameters(const std::filesystem::path& directory) {
  std::ifstream file(directory / "parameters.json");
  if (!file) {
    throw std::runtime_error(fmt::format("{}: cannot read parameters.json", directory.string()));
  }
  return nlohmann::json::parse(file).get<Parameters>();
}

uint32_t draw_logged_seed(const std::filesystem::path& directory, std::string_view role,
                          int index) {
  const uint32_t seed = std::random_device{}();
  std::ofstream(directory / "seeds.log", std::ios::app)
      << fmt::format("{} {}: {}\n", role, index, seed);
  return seed;
}

History load_history(const std::filesystem::path& directory) {
  History history{load_parameters(directory), {}};
  std::map<std::filesystem::path, size_t> event_counts;
  size_t total_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".events") continue;
    total_count += event_counts[entry.path()] = entry.file_size() / sizeof(Event);
  }
  history.events.resize(total_count);
  Event* destination = history.events.data();
  for (const auto& [path, count] : event_counts) {
    std::ifstream file(path, std::ios::binary);
    if (!file.read(reinterpret_cast<char*>(destination),
                   static_cast<std::streamsize>(count * sizeof(Event)))) {
      throw std::runtime_error(fmt::format("{}: cannot read {} events", path.string(), count));
    }
    destination += count;
  }
  return history;
}

}  // namespace poolfs::fault
