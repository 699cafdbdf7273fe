// The extended attributes of one inode, and their encoding in a pool and in an exported stream.
#pragma once

#include <map>

#include "common/result.h"

namespace poolfs {

using ExtendedAttributeMap = std::map<std::string, std::string, std::less<>>;

enum class AttributeNamespace : uint8_t { kUnsupported, kUser, kTrusted, kSecurity };

// security.capability is unsupported. The kernel queries it before a truncation or a chown, which
// then needs no access to the pool, and it would have no effect on a nosuid mount.
AttributeNamespace get_attribute_namespace(std::string_view name);

// Each name has 1 to 255 bytes, and each value at most 65,535.
std::string encode_extended_attributes(const ExtendedAttributeMap& attributes);
// `bytes` may end with zero padding. Fails with EIO if they are malformed.
Result<ExtendedAttributeMap> decode_extended_attributes(std::string_view bytes);

}  // namespace poolfs
