#include "frontend/http/methods/exchange.h"

#include <fmt/chrono.h>
#include <sys/stat.h>

#include "common/timestamp.h"
#include "frontend/cache/bazel_path.h"
#include "frontend/http/closed_client.h"
#include "frontend/http/methods/download.h"
#include "frontend/http/methods/tool_paths.h"
#include "frontend/http/methods/url_path.h"

namespace poolfs::http {
namespace {

// The properties that a WebDAV client needs to tell a file from a directory.
Result<Response> find_properties(const Request& request) {
  const Attributes attributes = TRY(request.store.get_attributes(request.caller, request.path));
  const bool is_directory = S_ISDIR(attributes.mode);
  return make_text_response(
      MHD_HTTP_MULTI_STATUS,
      fmt::format(R"(<?xml version="1.0" encoding="utf-8"?>
<D:multistatus xmlns:D="DAV:"><D:response><D:href>{}{}</D:href><D:propstat><D:prop>
<D:getcontentlength>{}</D:getcontentlength>
<D:getlastmodified>{:%a, %d %b %Y %H:%M:%S} GMT</D:getlastmodified>
<D:resourcetype>{}</D:resourcetype>
</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response></D:multistatus>
)",
                  encode_url_path(request.path), is_directory ? "/" : "", attributes.size,
                  fmt::gmtime(attributes.modify_time / kNanosecondsPerSecond),
                  is_directory ? "<D:collection/>" : ""),
      "application/xml");
}

}  // namespace

Exchange::Exchange(MHD_Connection* connection, Method method, Result<Request> request,
                   ChangeTable& changes)
    : connection_(connection), method_(method), request_(std::move(request)) {
  if (!request_) return;
  is_action_lookup_ = method == Method::kGet && find_bazel_cache(request_->path, kActionDirectory);
  change_entry_.emplace(changes, request_->path.format_text(), get_socket(), is_change(method));
  if (method_ == Method::kPut) record_upload_result(start_upload());
}

int Exchange::get_socket() const {
  return MHD_get_connection_info(connection_, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

Result<void> Exchange::start_upload() {
  const std::optional<uint64_t> size = TRY(parse_upload_size(connection_));
  const std::string_view tag = find_header(connection_, kArtifactTagHeader).value_or("");
  if (tag.size() > kMaxSignatureSize)
    return make_error(EINVAL, "{} has more than {} bytes", kArtifactTagHeader, kMaxSignatureSize);
  upload_.emplace(*request_, size, std::string(tag));
  // A client that waits for permission to send its body can save the transfer.
  if (find_header(connection_, MHD_HTTP_HEADER_EXPECT)) {
    change_entry_->wait_for_abandoned_changes();
    TRY(upload_->check_condition());
  }
  return upload_->check_space(size.value_or(0));
}

void Exchange::record_upload_result(Result<void> result) {
  if (result) return;
  request_ = tl::make_unexpected(std::move(result.error()));
  upload_.reset();
}

bool Exchange::should_refuse_body() const {
  return !request_ && (request_.error().code == kAmbiguousFraming ||
                       find_header(connection_, MHD_HTTP_HEADER_EXPECT));
}

void Exchange::receive_data(std::span<const std::byte> data) {
  if (upload_) record_upload_result(upload_->append_data(data));
}

Response Exchange::make_response(std::string_view http_version) {
  if (request_ && change_entry_) change_entry_->wait_for_abandoned_changes();
  Result<Response> response = execute_request(http_version);
  change_entry_.reset();
  return response ? std::move(*response) : make_error_response(method_, response.error());
}

Result<Response> Exchange::execute_request(std::string_view http_version) {
  const Request request = TRY(std::move(request_));
  // A request that follows the client's close may have overtaken this one. If the client closes
  // after this check, such a request waits for `change_entry_`.
  if (is_change(method_)) TRY(check_client_is_open(get_socket(), http_version));
  if (is_turborepo_status(request.path)) {
    if (is_change(method_)) return make_error(EINVAL, "v8/artifacts/status names no object");
    return make_text_response(MHD_HTTP_OK, R"({"status":"enabled"})", "application/json");
  }
  if (upload_) {
    TRY(upload_->commit_object());
    return make_text_response(is_nx_entry(request.path) ? MHD_HTTP_OK : MHD_HTTP_CREATED);
  }
  const AdmissionQueue::Slot slot = request.queue.acquire_slot();
  switch (method_) {
    case Method::kGet:
    case Method::kHead:
      return download_object(connection_, request, method_);
    case Method::kPropfind:
      if (find_header(connection_, MHD_HTTP_HEADER_DEPTH) == "0") return find_properties(request);
      return make_error(ENOSYS, "PROPFIND needs Depth: 0");
    case Method::kDelete:
      TRY(request.store.remove_object(request.caller, request.path, request.condition));
      return make_text_response(MHD_HTTP_NO_CONTENT);
    case Method::kMkcol:
      if (!request.condition.allows_existing || !request.condition.allows_missing) {
        return make_error(EINVAL, "a MKCOL with a precondition is not supported");
      }
      TRY(request.store.make_directories(request.caller, request.path));
      return make_text_response(MHD_HTTP_CREATED);
    default:
      return make_error(ENOSYS, "the methods are GET, HEAD, PUT, DELETE, PROPFIND and MKCOL");
  }
}

}  // namespace poolfs::http
