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

// Fails with kAmbiguousFraming if the client, a proxy and libmicrohttpd could read the headers
// differently (RFC 9112, sections 5 and 6.3).
Result<void> check_framing(MHD_Connection* connection, const RequestLine& line);
// RFC 9110, section 13. No object has an entity tag, so only "*" can match.
Result<PublishCondition> parse_preconditions(MHD_Connection* connection, bool is_change);
// Checks the headers of a PUT, and returns the size of its body unless that is chunked.
Result<std::optional<uint64_t>> parse_upload_size(MHD_Connection* connection);

}  // namespace poolfs::http
