// The messages of GOCACHEPROG (`go doc cmd/go/internal/cacheprog`): one JSON value on each line.
#pragma once

#include <istream>
#include <optional>
#include <span>

#include "common/function_ref.h"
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
};

// Returns nothing at the end of `input`. read_body() must follow.
Result<std::optional<Request>> read_request(std::istream& input);
// Passes the body to `on_part` in parts of a bounded size, and consumes its line even after an
// error. If the exit of Go has cut off that line, `input` is no longer good().
Result<void> read_body(std::istream& input, uint64_t size,
                       FunctionRef<Result<void>(std::span<const std::byte>)> on_part);

std::string format_entry_response(int64_t id, const Entry& entry, const std::string& disk_path);
std::string format_miss_response(int64_t id);
std::string format_error_response(int64_t id, const Error& error);
std::string format_close_response(int64_t id);

}  // namespace poolfs::go_cache
