#include "frontend/fuse/requests/successor_claim.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>

#include "common/text.h"

namespace poolfs::fuse {
namespace {

bool has_socket_option(int descriptor, int option, int expected_value) {
  int value = 0;
  socklen_t size = sizeof(value);
  return getsockopt(descriptor, SOL_SOCKET, option, &value, &size) == 0 && value == expected_value;
}

}  // namespace

Result<DaemonInfo> SuccessorClaim::grant_claim(pid_t pid, uint64_t pool_id) {
  const std::scoped_lock lock(mutex_);
  if (successor_ && !successor_->wait_for_exit({})) return make_error(EALREADY);
  successor_ = TRY(ProcessHandle::open(pid));
  DaemonInfo info{.pid = getpid(), .successor_pid = pid, .pool_id = pool_id};
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = parse_integer<int>(entry.path().filename().native());
    if (has_socket_option(descriptor, SO_ACCEPTCONN, 1) &&
        has_socket_option(descriptor, SO_PROTOCOL, IPPROTO_TCP) &&
        info.listener_count < info.listeners.size()) {
      info.listeners[info.listener_count++] = descriptor;
    }
  }
  if (error) return make_error(error.value());
  return info;
}

}  // namespace poolfs::fuse
