#pragma once

#include "frontend/cache/buffered_upload.h"
#include "frontend/cache/change_table.h"
#include "frontend/http/access_control.h"
#include "frontend/http/methods/request.h"
#include "frontend/http/statistics.h"
#include "http_server/request_handler.h"

namespace poolfs::http {

// What all requests of one listener share.
struct ListenerState {
  Statistics& statistics;
  const AccessControl access_control;
  AccessLog* const access_log;  // Or null.
};

// What the listener has decided from the head of a request.
struct Admission {
  Method method = Method::kOther;
  bool should_miss_on_outage = false;
  bool is_client_admitted = false;  // The request itself may still be invalid.
  std::string token_name{};
};

// One request for an object, from its headers to its response.
class Exchange : public RequestHandler {
 public:
  Exchange(ListenerState& listener, const RequestHead& head, Client& client, Admission admission,
           Result<Request> request);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  // Writes the access log.
  ~Exchange() override;

  bool is_admitted() const override { return admission_.is_client_admitted; }
  bool needs_body() const override { return request_.has_value(); }
  std::span<std::byte> get_body_buffer() override;
  void receive_data(std::span<const std::byte> data) override;
  Response make_response() override;

 private:
  Result<void> check_admission(bool may_wait);
  Result<void> start_upload();
  void record_upload_result(Result<void> result);
  Result<Response> execute_request();

  ListenerState& listener_;
  const RequestHead& head_;
  Client& client_;
  const Admission admission_;
  const Method method_ = admission_.method;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  bool is_action_lookup_ = false;  // True for a GET of an action result of Bazel.
  // Empty before the first check of the client. True if that has found it open, but half-closed.
  std::optional<bool> is_client_half_closed_;
  uint64_t received_size_ = 0;
  unsigned status_ = 499;  // The code that nginx logs for a request without a response.
  Result<Request> request_;
  std::optional<ChangeTable::Entry> change_entry_;
  std::optional<BufferedUpload> upload_;  // Of a PUT that has not failed.
};

}  // namespace poolfs::http
