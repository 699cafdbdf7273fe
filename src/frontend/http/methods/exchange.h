#pragma once

#include <chrono>

#include "frontend/cache/buffered_upload.h"
#include "frontend/http/change_table.h"
#include "frontend/http/methods/request.h"

namespace poolfs::http {

// One request, from its headers to its response. The body of a failed request is received and
// discarded: closing a socket that has unread input would reset it, and lose the response.
class Exchange {
 public:
  Exchange(MHD_Connection* connection, Method method, Result<Request> request,
           ChangeTable& changes);

  Method get_method() const { return method_; }
  std::chrono::steady_clock::time_point get_start_time() const { return start_time_; }
  // True for a GET of an action result of Bazel.
  bool is_action_lookup() const { return is_action_lookup_; }
  // True if the request has failed, and the client waits for permission to send the body, or the
  // end of the body is unknown.
  bool should_refuse_body() const;
  void receive_data(std::span<const std::byte> data);
  Response make_response(std::string_view http_version);

 private:
  int get_socket() const;
  Result<void> start_upload();
  void record_upload_result(Result<void> result);
  Result<Response> execute_request(std::string_view http_version);

  MHD_Connection* const connection_;
  const Method method_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  bool is_action_lookup_ = false;
  Result<Request> request_;
  std::optional<ChangeTable::Entry> change_entry_;
  std::optional<BufferedUpload> upload_;  // Of a PUT that has not failed.
};

}  // namespace poolfs::http
