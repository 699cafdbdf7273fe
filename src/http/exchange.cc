#include "http/exchange.h"

#include <fmt/chrono.h>
#include <sys/stat.h>

#include "common/timestamp.h"
#include "http/download.h"

namespace poolfs::http {
namespace {

// The properties that a WebDAV client needs to tell a file from a directory.
Result<Response> find_properties(const Request& request) {
  const ObjectPath& path = request.path;
  const auto location = request.find_location(path.get_depth());
  if (!location && location.error().code == EPERM) return make_error(ENOENT);
  const auto [directory, depth, child] = TRY(location);
  const bool is_directory = depth == path.get_depth();
  if (!is_directory && (depth < path.get_parent_depth() || !child || !S_ISREG(child->mode))) {
    return make_error(ENOENT);
  }
  const Attributes& attributes = is_directory ? directory : *child;
  return make_text_response(
      MHD_HTTP_MULTI_STATUS,
      fmt::format(R"(<?xml version="1.0" encoding="utf-8"?>
<D:multistatus xmlns:D="DAV:"><D:response><D:href>{}{}</D:href><D:propstat><D:prop>
<D:getcontentlength>{}</D:getcontentlength>
<D:getlastmodified>{:%a, %d %b %Y %H:%M:%S} GMT</D:getlastmodified>
<D:resourcetype>{}</D:resourcetype>
</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response></D:multistatus>
)",
                  path.encode_text(), is_directory ? "/" : "", attributes.size,
                  fmt::gmtime(attributes.modify_time / kNanosecondsPerSecond),
                  is_directory ? "<D:collection/>" : ""),
      "application/xml");
}

Result<void> check_upload_headers(MHD_Connection* connection) {
  // Ignoring one of these would store other bytes than the client means.
  for (const char* name : {MHD_HTTP_HEADER_CONTENT_RANGE, MHD_HTTP_HEADER_CONTENT_ENCODING}) {
    if (find_header(connection, name).value_or("identity") != "identity") {
      return make_error(EINVAL, "a PUT with {} is not supported", name);
    }
  }
  // libmicrohttpd takes the end of the connection as the end of a body with any other coding.
  const auto coding = find_header(connection, MHD_HTTP_HEADER_TRANSFER_ENCODING);
  if (coding ? strcasecmp(coding->data(), "chunked") == 0
             : find_header(connection, MHD_HTTP_HEADER_CONTENT_LENGTH).has_value()) {
    return {};
  }
  return make_error(EINVAL, "a PUT needs Content-Length, or Transfer-Encoding: chunked");
}

}  // namespace

Exchange::Exchange(MHD_Connection* connection, Method method, Result<Request> request)
    : connection_(connection), method_(method), request_(std::move(request)) {
  if (!request_ || method_ != Method::kPut) return;
  if (auto result = check_upload_headers(connection_)) {
    upload_.emplace(*request_);
  } else {
    request_ = tl::make_unexpected(std::move(result.error()));
  }
}

bool Exchange::should_refuse_body() const {
  return !request_ && find_header(connection_, MHD_HTTP_HEADER_EXPECT);
}

void Exchange::receive_data(std::span<const std::byte> data) {
  if (!upload_) return;
  if (auto result = upload_->append_data(data); !result) {
    request_ = tl::make_unexpected(std::move(result.error()));
    upload_.reset();
  }
}

Response Exchange::make_response() {
  Result<Response> response = execute_request();
  return response ? std::move(*response) : make_error_response(method_, response.error());
}

Result<Response> Exchange::execute_request() {
  const Request request = TRY(std::move(request_));
  const auto& [file_system, caller, path] = request;
  switch (method_) {
    case Method::kGet:
    case Method::kHead:
      return download_object(request, method_);
    case Method::kPropfind:
      if (find_header(connection_, MHD_HTTP_HEADER_DEPTH) == "0") return find_properties(request);
      return make_error(ENOSYS, "PROPFIND needs Depth: 0");
    case Method::kPut:
      TRY(upload_->publish_object());
      return make_text_response(MHD_HTTP_CREATED);
    case Method::kDelete: {
      const Location location = TRY(request.find_location(path.get_parent_depth()));
      if (location.depth < path.get_parent_depth()) return make_error(ENOENT);
      TRY(file_system.unlink(caller, location.directory.inode, path.get_name()));
      return make_text_response(MHD_HTTP_NO_CONTENT);
    }
    case Method::kMkcol:
      TRY(make_directories(request, path.get_depth()));
      return make_text_response(MHD_HTTP_CREATED);
    default:
      return make_error(ENOSYS, "the methods are GET, HEAD, PUT, DELETE, PROPFIND and MKCOL");
  }
}

}  // namespace poolfs::http
