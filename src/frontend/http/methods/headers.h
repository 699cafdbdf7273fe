// The headers that decide which bytes a request stores, and whether it stores them.
#pragma once

#include "http_server/request_parser.h"
#include "poolfs/file_system.h"

namespace poolfs::http {

// Removes `prefix` from `text`, and returns false if `text` does not start with it.
bool consume_prefix_ignoring_case(std::string_view& text, std::string_view prefix);

// Returns the value of the ETag header for an ObjectReader::format_version_tag().
std::string format_entity_tag(std::string_view version_tag);
// True if `list`, the value of If-Match or If-None-Match, is "*" or contains `entity_tag`.
bool matches_entity_tag(std::string_view list, std::string_view entity_tag, bool allows_weak_tag);
// For a PUT, DELETE or MKCOL (RFC 9110, section 13). A commit cannot test an entity tag, so this
// fails with EINVAL for a tag that could match.
Result<PublishCondition> parse_change_preconditions(const RequestHead& head);
// Checks the headers of a PUT, and returns the size of its body unless that is chunked.
Result<std::optional<uint64_t>> parse_upload_size(const RequestHead& head);

}  // namespace poolfs::http
