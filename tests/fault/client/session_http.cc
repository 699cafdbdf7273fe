// The calls of a Session that go to the HTTP listener of its mount.

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "client/names.h"
#include "client/session.h"

namespace poolfs::fault {
namespace {

// `tree` is a cache tree directly below the mount point.
std::string format_request(std::string_view method, const std::filesystem::path& tree,
                           const Parameters& parameters, uint32_t key) {
  return fmt::format("{} /{}/{}", method, (tree / "").parent_path().filename().string(),
                     get_key_path(parameters, key));
}

std::string_view view_bytes(const Content& content) {
  return {reinterpret_cast<const char*>(content.data()), content.size() * sizeof(uint64_t)};
}

int get_response_errno(const test::HttpResponse& response) {
  if (response.status / 100 == 2) return 0;
  if (response.status == 0) return ECONNRESET;
  if (response.status == 404) return ENOENT;
  if (response.status == 503) return EIO;
  if (response.status == 507) return ENOSPC;
  fmt::print(stderr, "unexpected status {}: {}\n", response.status, response.body);
  return EPROTO;
}

}  // namespace

bool Session::find_http_listener() {
  return http_client_ || (!http_url_file_.empty() && std::ifstream(http_url_file_) >> http_url_);
}

int Session::record_http_call(Event& event, const std::function<int(test::HttpClient&)>& exchange) {
  record_call(event, [&] {
    try {
      if (!http_client_) http_client_.emplace(http_url_);
      return exchange(*http_client_);
    } catch (const std::runtime_error&) {
      return ECONNRESET;
    }
  });
  // The listener may close the connection after an error.
  if (event.result != 0 && event.result != ENOENT) http_client_.reset();
  if (event.result == ECONNRESET) disconnect();
  return event.result;
}

int Session::put_key(uint32_t key, uint32_t size) {
  Event event{.value = next_value_++, .object = key, .kind = EventKind::kPut};
  const Content content = make_content(event.value, size / sizeof(uint64_t));
  describe_content(event, content, size);
  return record_http_call(event, [&](test::HttpClient& client) {
    return get_response_errno(client.execute_request(
        format_request("PUT", mount_, parameters_, key), view_bytes(content)));
  });
}

void Session::abort_put(uint32_t key, uint32_t sent_size) {
  Event event{.value = next_value_++, .object = key, .kind = EventKind::kAbortedPut};
  record_http_call(event, [&](test::HttpClient& client) {
    client.send_headers(format_request("PUT", mount_, parameters_, key),
                        fmt::format("Content-Length: {}\r\n", sent_size + 1));
    client.send_bytes(view_bytes(make_content(event.value, sent_size / sizeof(uint64_t))));
    return 0;
  });
  http_client_.reset();
}

int Session::get_key(uint32_t key) {
  Event event{.object = key, .kind = EventKind::kGet};
  return record_http_call(event, [&](test::HttpClient& client) {
    const test::HttpResponse response =
        client.execute_request(format_request("GET", mount_, parameters_, key));
    if (const int result = get_response_errno(response); result != 0) return result;
    const std::string& body = response.body;
    if (response.headers.find(fmt::format("Content-Length: {}\r\n", body.size())) ==
        std::string::npos) {
      return ECONNRESET;
    }
    Content content(body.size() / sizeof(uint64_t) + 1);
    std::memcpy(content.data(), body.data(), body.size());
    describe_content(event, content, body.size());
    event.value = content[0];
    return 0;
  });
}

int Session::delete_key(uint32_t key) {
  Event event{.object = key, .kind = EventKind::kDelete};
  return record_http_call(event, [&](test::HttpClient& client) {
    return get_response_errno(
        client.execute_request(format_request("DELETE", mount_, parameters_, key)));
  });
}

}  // namespace poolfs::fault
