#include "client/names.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cinttypes>

#include "frontend/grpc/client/cache_client.h"

namespace poolfs::fault {
namespace {

// Returns an event of kind kListedStray unless a client would create `name` in `directory`.
Event parse_name(const Parameters& parameters, uint32_t directory, const std::string& name) {
  Event entry{.kind = EventKind::kListedStray, .result = 0};
  const char* text = name.c_str();
  std::string expected_path;
  EventKind kind = entry.kind;
  if (std::sscanf(text, "key%u", &entry.object) == 1) {
    kind = EventKind::kListedKey;
    expected_path = get_key_path(parameters, entry.object);
  } else if (std::sscanf(text, "token%u.%" SCNu64, &entry.object, &entry.value) == 2) {
    kind = EventKind::kListedToken;
    expected_path = get_token_path(parameters, entry.object, entry.value);
  } else if (std::sscanf(text, "tmp%u.%" SCNx64, &entry.object, &entry.value) == 2) {
    kind = EventKind::kListedTemporary;
    expected_path = get_temporary_path(parameters, entry.object, entry.value);
  }
  if (expected_path == get_directory_path(directory) + "/" + name) entry.kind = kind;
  return entry;
}

}  // namespace

std::string get_directory_path(uint32_t directory) { return fmt::format("hot{}", directory); }

std::string get_key_path(const Parameters& parameters, uint32_t key) {
  if (key >= kFirstGrpcKey)
    return "ac/" + rpc::CacheClient::compute_action_hash(std::to_string(key));
  if (key == kExchangedKey || key == kRecreatedKey)
    return fmt::format("outer{0}/inner/key{0}", key);
  return fmt::format("{}/key{}",
                     key < parameters.key_count
                         ? get_directory_path(key % parameters.directory_count)
                         : kReservedDirectory,
                     key);
}

std::string get_temporary_path(const Parameters& parameters, uint32_t key, Value value) {
  // One publish in four moves its file between directories.
  const uint32_t directory = (key + (value % 4 == 0 ? 1 : 0)) % parameters.directory_count;
  return fmt::format("{}/tmp{}.{:x}", get_directory_path(directory), key, value);
}

std::string get_token_path(const Parameters& parameters, uint32_t token, Value generation) {
  return fmt::format("{}/token{}.{}", get_directory_path(token % parameters.directory_count), token,
                     generation);
}

std::string get_block_path(uint32_t block) {
  return fmt::format("{}/block{}", kReservedDirectory, block);
}

std::string get_counter_path(uint32_t counter) {
  return fmt::format("{}/counter{}", kReservedDirectory, counter);
}

std::vector<Event> parse_listing(const Parameters& parameters, uint32_t directory,
                                 std::vector<std::string> names,
                                 std::span<const uint32_t> sampled_keys) {
  std::ranges::sort(names);
  std::vector<Event> entries;
  for (const uint32_t key : sampled_keys) {
    entries.push_back({.object = key, .kind = EventKind::kListedKey, .result = ENOENT});
  }
  for (size_t index = 0; index < names.size(); ++index) {
    if (names[index] == "." || names[index] == "..") continue;
    Event entry = parse_name(parameters, directory, names[index]);
    if (index > 0 && names[index] == names[index - 1]) entry.kind = EventKind::kListedStray;
    if (entry.kind != EventKind::kListedKey) {
      entries.push_back(entry);
      continue;
    }
    for (size_t sample = 0; sample < sampled_keys.size(); ++sample) {
      if (sampled_keys[sample] == entry.object) entries[sample].result = 0;
    }
  }
  return entries;
}

}  // namespace poolfs::fault
