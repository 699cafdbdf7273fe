// The headers that decide which bytes a request stores, and whether it stores them.
#pragma once

#include <microhttpd.h>

#include "common/result.h"
#include "poolfs/file_system.h"

namespace poolfs::http {

// The end of the request is unknown, so the connection must close.
inline constexpr int kAmbiguousFraming = EBADMSG;

// The strings that libmicrohttpd passes to the handler of a request.
struct RequestLine {
  const char* method;
  const char* target;
  const char* version;
};

// The value has no surrounding whitespace.
std::optional<std::string_view> find_header(MHD_Connection* connection, const char* name);

// Removes `prefix` from `text`, and returns false if `text` does not start with it.
bool consume_prefix_ignoring_case(std::string_view& text, std::string_view prefix);

// Fails with kAmbiguousFraming if the client, a proxy and libmicrohttpd could read the headers
// differently (RFC 9112, sections 5 and 6.3).
Result<void> check_framing(MHD_Connection* connection, const RequestLine& line);
// Returns the value of the ETag header for an ObjectReader::format_version_tag().
std::string format_entity_tag(std::string_view version_tag);
// True if `list`, the value of If-Match or If-None-Match, is "*" or contains `entity_tag`.
bool matches_entity_tag(std::string_view list, std::string_view entity_tag, bool allows_weak_tag);
// For a PUT, DELETE or MKCOL (RFC 9110, section 13). A commit cannot test an entity tag, so this
// fails with EINVAL for a tag that could match.
Result<PublishCondition> parse_change_preconditions(MHD_Connection* connection);
// Checks the headers of a PUT, and returns the size of its body unless that is chunked.
Result<std::optional<uint64_t>> parse_upload_size(MHD_Connection* connection);

}  // namespace poolfs::http
