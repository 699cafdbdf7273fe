#include "frontend/http/methods/exchange.h"

#include <sys/stat.h>

#include "common/net/local_peer.h"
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
      status::kMultiStatus,
      fmt::format(R"(<?xml version="1.0" encoding="utf-8"?>
<D:multistatus xmlns:D="DAV:"><D:response><D:href>{}{}</D:href><D:propstat><D:prop>
<D:getcontentlength>{}</D:getcontentlength>
<D:getlastmodified>{}</D:getlastmodified>
<D:resourcetype>{}</D:resourcetype>
</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response></D:multistatus>
)",
                  encode_url_path(request.path), is_directory ? "/" : "", attributes.size,
                  format_http_date(attributes.modify_time / kNanosecondsPerSecond),
                  is_directory ? "<D:collection/>" : ""),
      "application/xml");
}

}  // namespace

Exchange::Exchange(ListenerState& listener, const RequestHead& head, Client& client,
                   Admission admission, Result<Request> request)
    : listener_(listener),
      head_(head),
      client_(client),
      admission_(std::move(admission)),
      request_(std::move(request)) {
  if (listener.access_log != nullptr && client.address.empty()) {
    SocketAddress peer;
    if (getpeername(client.stream.get_socket(), peer.get_pointer(), &peer.size) == 0)
      client.address = peer.format_text();
  }
  if (!request_) return;
  is_action_lookup_ = method_ == Method::kGet && find_bazel_cache(request_->path, kActionDirectory);
  std::function<bool()> is_abandoned;
  if (is_change(method_)) {
    is_abandoned = std::bind_front(has_peer_shut_down, client.stream.get_socket());
    request_->caller.check_admission = std::bind_front(&Exchange::check_admission, this);
  }
  change_entry_.emplace(request_->path.format_text(), std::move(is_abandoned));
  if (method_ == Method::kPut) record_upload_result(start_upload());
}

Exchange::~Exchange() {
  if (listener_.access_log == nullptr) return;
  listener_.access_log->add_record({.protocol = "http",
                                    .client_address = client_.address,
                                    .token_name = admission_.token_name,
                                    .method = head_.method,
                                    .path = get_target_path(head_.target),
                                    .status = static_cast<int>(status_),
                                    .received_bytes = received_size_,
                                    .sent_bytes = client_.sent_body_size,
                                    .duration = std::chrono::steady_clock::now() - start_time_});
}

// A request that follows the client's close may have overtaken this one. If the client closes after
// this check, such a request waits for `change_entry_`, or makes the attempt conflict.
Result<void> Exchange::check_admission(bool may_wait) {
  const bool has_shut_down = has_peer_shut_down(client_.stream.get_socket());
  if (is_client_half_closed_ != has_shut_down) {
    if (!may_wait) return make_error(EWOULDBLOCK);
    TRY(check_client_is_open(client_.stream, head_.is_http_1_0));
    is_client_half_closed_ = has_shut_down;
  }
  return listener_.access_control
      .authorize_request(head_, method_, &request_->path, request_->caller.stop_token, may_wait)
      .result;
}

Result<void> Exchange::start_upload() {
  const std::optional<uint64_t> size = TRY(parse_upload_size(head_));
  const std::string_view tag = head_.find_header(kArtifactTagHeader).value_or("");
  if (tag.size() > kMaxSignatureSize)
    return make_error(EINVAL, "{} has more than {} bytes", kArtifactTagHeader, kMaxSignatureSize);
  upload_.emplace(*request_, size, std::string(tag));
  // A client that waits for permission to send its body can save the transfer.
  if (head_.find_header("Expect")) {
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

std::span<std::byte> Exchange::get_body_buffer() {
  return upload_ ? upload_->get_append_buffer() : std::span<std::byte>();
}

void Exchange::receive_data(std::span<const std::byte> data) {
  listener_.statistics.received_bytes += data.size();
  received_size_ += data.size();
  if (upload_) record_upload_result(upload_->append_data(data));
}

Response Exchange::make_response() {
  if (request_) change_entry_->wait_for_abandoned_changes();
  Result<Response> result = execute_request();
  change_entry_.reset();
  Response response = result ? std::move(*result) : make_error_response(method_, result.error());
  listener_.statistics.record_response(method_, response, received_size_,
                                       std::chrono::steady_clock::now() - start_time_);
  if (is_action_lookup_) listener_.statistics.record_action_lookup(response);
  if (admission_.should_miss_on_outage && response.status == status::kServiceUnavailable &&
      (method_ == Method::kGet || method_ == Method::kHead)) {
    response.status = status::kNotFound;
  }
  // A proxy must not guess a lifetime for a hit or a miss, since any request can replace the
  // object.
  if (!is_change(method_)) response.add_header("Cache-Control", "no-cache");
  status_ = response.status;
  return response;
}

Result<Response> Exchange::execute_request() {
  if (!request_) return tl::make_unexpected(request_.error());
  const Request& request = *request_;
  if (is_change(method_)) TRY(check_admission(/*may_wait=*/true));
  if (is_turborepo_status(request.path)) {
    if (is_change(method_)) return make_error(EINVAL, "v8/artifacts/status names no object");
    return make_text_response(status::kOk, R"({"status":"enabled"})", "application/json");
  }
  if (upload_) {
    TRY(upload_->commit_object());
    return make_text_response(is_nx_entry(request.path) ? status::kOk : status::kCreated);
  }
  const AdmissionQueue::Slot slot = request.queue.acquire_slot();
  switch (method_) {
    case Method::kGet:
    case Method::kHead:
      return download_object(head_, request, method_);
    case Method::kPropfind:
      if (head_.find_header("Depth") == "0") return find_properties(request);
      return make_error(ENOSYS, "PROPFIND needs Depth: 0");
    case Method::kDelete:
      TRY(request.store.remove_object(request.caller, request.path, request.condition));
      return make_text_response(status::kNoContent);
    case Method::kMkcol:
      if (!request.condition.allows_existing || !request.condition.allows_missing) {
        return make_error(EINVAL, "a MKCOL with a precondition is not supported");
      }
      TRY(request.store.make_directories(request.caller, request.path));
      return make_text_response(status::kCreated);
    default:
      return make_error(ENOSYS, "the methods are GET, HEAD, PUT, DELETE, PROPFIND and MKCOL");
  }
}

}  // namespace poolfs::http
