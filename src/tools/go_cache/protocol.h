// The messages of GOCACHEPROG (`go doc cmd/go/internal/cacheprog`): one JSON value on each line.
#pragma once

#include <istream>
#include <optional>
#include <vector>

#include "common/result.h"
#include "tools/go_cache/entry.h"

namespace poolfs::go_cache {

inline constexpr std::string_view kCapabilitiesResponse =
    R"({"ID":0,"KnownCommands":["get","put","close"]})";

struct Request {
  int64_t id = 0;
  std::string command;
  Digest action_id{};  // Of get and put.

  // Of put.
  Digest output_id{};
  uint64_t body_size = 0;
  std::string encoded_body;
};

// Returns nothing at the end of `input`.
Result<std::optional<Request>> read_request(std::istream& input);
Result<std::vector<uint8_t>> decode_body(const Request& request);

std::string format_entry_response(int64_t id, const Entry& entry, const std::string& disk_path);
std::string format_miss_response(int64_t id);
std::string format_error_response(int64_t id, const Error& error);
std::string format_close_response(int64_t id);

}  // namespace poolfs::go_cache
