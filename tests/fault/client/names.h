#pragma once

#include <span>
#include <string>
#include <vector>

#include "history/history.h"

namespace poolfs::fault {

// Paths relative to the root of a mount.
inline constexpr const char* kReservedDirectory = "reserved";
std::string get_directory_path(uint32_t directory);
std::string get_key_path(const Parameters& parameters, uint32_t key);
std::string get_temporary_path(const Parameters& parameters, uint32_t key, Value value);
std::string get_token_path(const Parameters& parameters, uint32_t token, Value generation);
std::string get_block_path(uint32_t block);
std::string get_counter_path(uint32_t counter);

// Translates the names in `directory` to the entries of a kList event. Of the keys, only
// `sampled_keys` get an entry.
std::vector<Event> parse_listing(const Parameters& parameters, uint32_t directory,
                                 std::vector<std::string> names,
                                 std::span<const uint32_t> sampled_keys);

}  // namespace poolfs::fault
