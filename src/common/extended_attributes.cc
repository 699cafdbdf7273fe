#include "common/extended_attributes.h"

namespace poolfs {
namespace {

constexpr size_t kEntryHeaderSize = 3;  // The sizes of the name (1 byte) and of the value (2).

}  // namespace

AttributeNamespace get_attribute_namespace(std::string_view name) {
  using enum AttributeNamespace;
  if (name.starts_with("user.")) return kUser;
  if (name.starts_with("trusted.")) return kTrusted;
  return name.starts_with("security.") && name != "security.capability" ? kSecurity : kUnsupported;
}

std::string encode_extended_attributes(const ExtendedAttributeMap& attributes) {
  std::string bytes;
  for (const auto& [name, value] : attributes) {
    for (const size_t field : {name.size(), value.size(), value.size() >> 8})
      bytes += static_cast<char>(field);
    bytes.append(name).append(value);
  }
  return bytes;
}

Result<ExtendedAttributeMap> decode_extended_attributes(std::string_view bytes) {
  const auto get_field = [&bytes](size_t index) -> size_t {
    return index < bytes.size() ? static_cast<uint8_t>(bytes[index]) : 0;
  };
  ExtendedAttributeMap attributes;
  while (const size_t name_size = get_field(0)) {
    const size_t value_offset = kEntryHeaderSize + name_size;
    const size_t value_size = get_field(1) | get_field(2) << 8;
    if (value_offset + value_size > bytes.size()) {
      return make_corruption_error("an extended attribute of {} bytes exceeds the remaining {}",
                                   value_offset + value_size, bytes.size());
    }
    attributes.emplace(bytes.substr(kEntryHeaderSize, name_size),
                       bytes.substr(value_offset, value_size));
    bytes.remove_prefix(value_offset + value_size);
  }
  return attributes;
}

}  // namespace poolfs
