#include "frontend/http/closed_client.h"

#include <linux/sockios.h>
#include <microhttpd.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <chrono>
#include <utility>

#include "common/net/local_peer.h"

namespace poolfs::http {
namespace {

// Later requests for the same path wait for the probe. A timeout only refuses the change.
constexpr std::chrono::seconds kProbeTimeout{5};

// EINVAL gives status 400, so a killed client does not count as an error of the server.
tl::unexpected<Error> make_closed_client_error() {
  return make_error(EINVAL, "the client has closed the connection, or is unreachable");
}

// A half-closed socket acknowledges data, and a closed one answers with a reset.
Result<void> probe_remote_client(int socket) {
  std::string_view unsent = "HTTP/1.1 100 Continue\r\n\r\n";
  auto deadline = std::chrono::steady_clock::now() + kProbeTimeout;
  int previous_size = 0;
  for (bool is_expired = false; !is_expired;) {
    is_expired = std::chrono::steady_clock::now() > deadline;
    const ssize_t size = send(socket, unsent.data(), unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) break;
    unsent.remove_prefix(std::max<ssize_t>(size, 0));
    int unacknowledged_size = 0;
    pollfd reset{.fd = socket, .events = 0, .revents = 0};
    if (ioctl(socket, SIOCOUTQ, &unacknowledged_size) != 0 || poll(&reset, 1, 1) > 0) break;
    if (unsent.empty() && unacknowledged_size == 0) return {};
    // A client that pipelines may still be receiving an earlier response.
    if (unacknowledged_size < std::exchange(previous_size, unacknowledged_size)) {
      deadline = std::chrono::steady_clock::now() + kProbeTimeout;
      is_expired = false;
    }
  }
  // No response may follow a part of the probe.
  if (!unsent.empty()) shutdown(socket, SHUT_RDWR);
  return make_closed_client_error();
}

}  // namespace

Result<void> check_client_is_open(int socket, std::string_view http_version) {
  // The FIN can be queued behind a further request.
  pollfd event{.fd = socket, .events = POLLIN | POLLRDHUP, .revents = 0};
  if (poll(&event, 1, 0) == 0) return {};
  if ((event.revents & POLLHUP) != 0) return make_closed_client_error();
  const ConnectionAddresses addresses = TRY(get_connection_addresses(socket));
  if (addresses.is_peer_local) {
    const Result<uid_t> owner = find_socket_owner(addresses.peer, addresses.local);
    if (!owner && owner.error().code == ECONNRESET) return make_closed_client_error();
    return owner.map([](uid_t) {});
  }
  if (http_version != MHD_HTTP_VERSION_1_0) return probe_remote_client(socket);
  if ((event.revents & POLLRDHUP) == 0) return {};
  return make_error(EINVAL, "a change from a half-closed remote connection needs HTTP/1.1");
}

}  // namespace poolfs::http
