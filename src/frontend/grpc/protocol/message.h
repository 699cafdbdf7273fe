// Protocol buffers without generated code, and without copies of the data.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/result.h"
#include "frontend/grpc/protocol/schema.h"

namespace poolfs::rpc {

// Refers to the bytes. A field that is absent, or has another wire type, has its default value.
class MessageReader {
 public:
  // Fails with EINVAL unless `bytes` is a sequence of fields. Does not check nested messages.
  static Result<MessageReader> parse(std::string_view bytes);

  std::optional<std::string_view> find_bytes(Field field) const;
  std::string_view get_bytes(Field field) const { return find_bytes(field).value_or(""); }
  int64_t get_integer(Field field) const;
  // For repeated fields. Fails with EINVAL beyond `max_count` elements.
  Result<std::vector<std::string_view>> list_bytes(Field field, size_t max_count) const;
  // For a repeated field, packed or not, of numbers below 128.
  bool has_small_integer(Field field, int64_t value) const;

 private:
  explicit MessageReader(std::string_view bytes) : bytes_(bytes) {}

  std::string_view bytes_;
};

class MessageWriter {
 public:
  MessageWriter& add_bytes(Field field, std::string_view bytes);
  MessageWriter& add_integer(Field field, int64_t value);
  size_t get_size() const { return bytes_.size(); }
  std::string take_message() { return std::exchange(bytes_, {}); }

 private:
  std::string bytes_;
};

inline std::span<const std::byte> view_as_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

inline std::string_view view_as_text(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace poolfs::rpc
