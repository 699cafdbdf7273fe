// The calls of a Session that go to the gRPC listener of its mount.

#include <cstring>
#include <fstream>

#include "client/session.h"
#include "frontend/grpc/protocol/message.h"

namespace poolfs::fault {
namespace {

std::string_view view_bytes(const Content& content) {
  return rpc::view_as_text(std::as_bytes(std::span(content)));
}

}  // namespace

bool Session::find_grpc_listener() {
  if (grpc_client_) return true;
  std::string http_url;
  std::string url;
  if (http_url_file_.empty() || !(std::ifstream(http_url_file_) >> http_url >> url)) return false;
  // `mount_` is a cache tree directly below the mount point. Only the checker limits a call's time.
  url += '/' + (mount_ / "").parent_path().filename().string();
  auto client = rpc::CacheClient::open(url, {.timeout = std::chrono::hours(1)});
  if (!client) throw std::runtime_error(describe_error(client.error()));
  grpc_client_ = std::move(*client);
  return true;
}

int Session::record_grpc_call(Event& event, const std::function<Result<void>()>& exchange) {
  record_call(event, [&] {
    const Result<void> result = exchange();
    if (result) return 0;
    const Error& error = result.error();
    // Any other status is the gRPC library's, after a failure of the connection.
    if (error.message.find(": poolfs: ") == std::string::npos) return ECONNRESET;
    if (error.code == EPROTO) fmt::print(stderr, "unexpected {}\n", error.message);
    return error.code;
  });
  if (event.result == ECONNRESET) disconnect();
  return event.result;
}

int Session::store_action(uint32_t key, uint32_t size) {
  Event event{.value = next_value_++, .object = key, .kind = EventKind::kPut};
  const Content content = make_content(event.value, size / sizeof(uint64_t));
  describe_content(event, content, size);
  return record_grpc_call(
      event, [&] { return grpc_client_->store_entry(std::to_string(key), view_bytes(content)); });
}

void Session::abandon_blob(uint32_t key, uint32_t size) {
  Event event{.value = next_value_++, .object = key, .kind = EventKind::kAbortedPut};
  record_grpc_call(event, [&] {
    grpc_client_->abandon_upload(view_bytes(make_content(event.value, size / sizeof(uint64_t))));
    return Result<void>();
  });
}

// No client removes a blob, so a lost one shows as a miss that no removal explains.
int Session::fetch_action(uint32_t key) {
  Event event{.object = key, .kind = EventKind::kGet};
  return record_grpc_call(event, [&]() -> Result<void> {
    const std::string blob = TRY(grpc_client_->fetch_entry(std::to_string(key)));
    Content content(blob.size() / sizeof(uint64_t) + 1);
    std::memcpy(content.data(), blob.data(), blob.size());
    describe_content(event, content, blob.size());
    event.value = content[0];
    return {};
  });
}

}  // namespace poolfs::fault
