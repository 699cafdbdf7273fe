#pragma once

#include "fs/cache_store/object_path.h"

namespace poolfs::http {

// Removes the scheme and the authority from a request target in absolute form (RFC 9112, 3.2.2).
std::string_view get_target_path(std::string_view target);
// `target` is the path of a URL, still percent-encoded and without the query.
Result<ObjectPath> parse_url_path(std::string_view target);
// Returns the first value of the parameter `name`, still percent-encoded, or "".
std::string_view find_query_value(std::string_view query, std::string_view name);
// Percent-encodes everything that has a meaning in a URL or in XML.
std::string encode_url_path(const ObjectPath& path);

}  // namespace poolfs::http
