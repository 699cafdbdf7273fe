#include "tools/go_cache/protocol.h"

#include <fmt/chrono.h>
#include <openssl/evp.h>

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

// OpenSSL's decoder is faster than libsodium's, and less strict. The caller verifies the digest.
Result<void> decode_string(std::istream& input, uint64_t size,
                           FunctionRef<Result<void>(std::span<const std::byte>)> on_part) {
  constexpr uint64_t kMaxGroupCount = 16 << 10;  // A group has 3 bytes in 4 characters.
  const auto make_body_error = [size] {
    return make_error(EPROTO, "the body is not {} bytes as a string in base64", size);
  };
  if (input.peek() != '"') return make_body_error();
  input.ignore();
  std::vector<char> text;
  std::vector<uint8_t> bytes;
  for (uint64_t remaining_size = size; remaining_size > 0; remaining_size -= bytes.size()) {
    const int group_count =
        static_cast<int>(std::min((remaining_size - 1) / 3 + 1, kMaxGroupCount));
    const int text_size = 4 * group_count;
    text.resize(text_size + 1);
    bytes.resize(size_t{3} * group_count);
    if (input.get(text.data(), std::ssize(text), '\n').gcount() != text_size ||
        EVP_DecodeBlock(bytes.data(), reinterpret_cast<const uint8_t*>(text.data()), text_size) !=
            std::ssize(bytes)) {
      return make_body_error();
    }
    // The decoder returns a zero for each padding character.
    const auto padding_size = std::ranges::count(std::span(text).last(3), '=');
    bytes.resize(std::min<uint64_t>(bytes.size(), remaining_size));
    if (padding_size != 3 * group_count - std::ssize(bytes)) return make_body_error();
    TRY(on_part(std::as_bytes(std::span(bytes))));
  }
  if (input.peek() != '"') return make_body_error();
  return {};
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
  return request;
}

Result<void> read_body(std::istream& input, uint64_t size,
                       FunctionRef<Result<void>(std::span<const std::byte>)> on_part) {
  if (size == 0) return {};
  Result<void> result = decode_string(input >> std::ws, size, on_part);
  input.clear(input.rdstate() & ~std::ios::failbit);
  input.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  return result;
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
