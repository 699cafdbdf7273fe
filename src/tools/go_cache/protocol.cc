#include "tools/go_cache/protocol.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "common/timestamp.h"

namespace poolfs::go_cache {
namespace {

using Json = nlohmann::json;

constexpr int kBase64Variant = sodium_base64_VARIANT_ORIGINAL;

Result<void> decode_base64(std::string_view name, std::string_view text, std::span<uint8_t> bytes) {
  size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size,
                        nullptr, kBase64Variant) != 0 ||
      size != bytes.size()) {
    return make_error(EPROTO, "{} is not {} bytes in base64", name, bytes.size());
  }
  return {};
}

// A line without a line feed was cut off by the exit of Go.
bool read_nonempty_line(std::istream& input, std::string& line) {
  return std::getline(input >> std::ws, line).good();
}

std::string quote_string(const std::string& text) {
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

Result<std::optional<Request>> read_request(std::istream& input) {
  std::string line;
  if (!read_nonempty_line(input, line)) return std::nullopt;
  Request request;
  try {
    const Json message = Json::parse(line);
    request.id = message.at("ID");
    request.command = message.at("Command");
    if (request.command == "get" || request.command == "put") {
      TRY(decode_base64("ActionID", message.value("ActionID", ""), request.action_id));
    }
    if (request.command == "put") {
      TRY(decode_base64("OutputID", message.value("OutputID", ""), request.output_id));
    }
    request.body_size = message.value("BodySize", uint64_t{0});
  } catch (const Json::exception& error) {
    return make_error(EPROTO, "the input is not a GOCACHEPROG request: {}", error.what());
  }
  if (request.body_size > 0 && !read_nonempty_line(input, request.encoded_body)) {
    return std::nullopt;
  }
  return request;
}

Result<std::vector<uint8_t>> decode_body(const Request& request) {
  if (request.body_size == 0) return {};
  const std::string_view text = request.encoded_body;
  if (text.size() <= request.body_size || !text.starts_with('"') || !text.ends_with('"')) {
    return make_error(EPROTO, "the body is not a string of BodySize {}", request.body_size);
  }
  std::vector<uint8_t> body(request.body_size);
  TRY(decode_base64("the body", text.substr(1, text.size() - 2), body));
  return body;
}

std::string format_entry_response(int64_t id, const Entry& entry, const std::string& disk_path) {
  std::array<char, sodium_base64_ENCODED_LEN(sizeof(Digest), kBase64Variant)> output_id{};
  sodium_bin2base64(output_id.data(), output_id.size(), entry.output_id.data(),
                    entry.output_id.size(), kBase64Variant);
  const Timestamp time = std::max<Timestamp>(entry.store_time, 0);
  return fmt::format(
      R"({{"ID":{},"OutputID":"{}","Size":{},"Time":"{:%FT%T}.{:09}Z","DiskPath":{}}})", id,
      output_id.data(), entry.output_size, fmt::gmtime(time / kNanosecondsPerSecond),
      time % kNanosecondsPerSecond, quote_string(disk_path));
}

std::string format_miss_response(int64_t id) {
  return fmt::format(R"({{"ID":{},"Miss":true}})", id);
}

std::string format_error_response(int64_t id, const Error& error) {
  return fmt::format(R"({{"ID":{},"Err":{}}})", id, quote_string(describe_error(error)));
}

std::string format_close_response(int64_t id) { return fmt::format(R"({{"ID":{}}})", id); }

}  // namespace poolfs::go_cache
