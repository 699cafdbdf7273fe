#include "frontend/run/client/client.h"

namespace poolfs::run {

int64_t Client::run_call(RpcCall& call, Path path, bool follows_link) {
  if (path.text.size() > kMaxPathSize) return kFallback;
  call.path = path.text;
  call.request.directory_id = path.node_id;
  call.request.follows_last_link = follows_link;
  return connection_.run_call(call);
}

int Client::get_status(Path path, bool follows_link, struct stat& status) {
  RpcCall call{.request = {Operation::kGetStatus},
               .output = std::as_writable_bytes(std::span(&status, 1))};
  return std::min<int64_t>(run_call(call, path, follows_link), 0);
}

int Client::check_access(Path path, int mask) {
  RpcCall call{{.operation = Operation::kCheckAccess, .access_mask = static_cast<uint8_t>(mask)}};
  return run_call(call, path, true);
}

int Client::check_link_free_path(Path path) {
  RpcCall call{{.operation = Operation::kCheckAccess, .falls_back_at_links = 1}};
  return run_call(call, path, true);
}

long Client::read_link(Path path, std::span<char> target) {
  target = target.first(std::min(target.size(), kMaxPathSize));
  RpcCall call{.request = {Operation::kReadLink}, .output = std::as_writable_bytes(target)};
  return run_call(call, path, false);
}

int Client::check_absence(Path path, bool follows_link) {
  RpcCall call{{Operation::kCheckAbsence}};
  return run_call(call, path, follows_link);
}

}  // namespace poolfs::run
