#include "frontend/http/closed_client.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <chrono>
#include <cstddef>
#include <utility>

#include "common/net/local_peer.h"

namespace poolfs::http {
namespace {

// Later requests for the same path wait for the probe. A timeout gives status 503.
constexpr std::chrono::seconds kProbeTimeout{5};

// EINVAL gives status 400, so a killed client does not count as an error of the server.
tl::unexpected<Error> make_closed_client_error() {
  return make_error(EINVAL, "the client has closed the connection");
}

// A socket that is closed with unread data sends a reset, so a zero window shows an open client.
bool has_zero_window(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         size > offsetof(tcp_info, tcpi_snd_wnd) && info.tcpi_snd_wnd == 0;
}

// A half-closed socket acknowledges data, and a closed one answers with a reset.
Result<void> probe_remote_client(Stream& stream) {
  const int socket = stream.get_socket();
  constexpr std::string_view kProbe = "HTTP/1.1 100 Continue\r\n\r\n";
  std::string_view unsent = kProbe;
  bool has_started = false;  // TLS may have buffered the probe although it reports nothing as sent.
  const auto is_probe_partial = [&] { return has_started && !unsent.empty(); };
  auto deadline = std::chrono::steady_clock::now() + kProbeTimeout;
  int previous_size = 0;
  bool is_expired = false;
  while (!is_expired) {
    const bool is_late = std::chrono::steady_clock::now() > deadline;
    int unacknowledged_size = 0;
    pollfd reset{.fd = socket, .events = 0, .revents = 0};
    if (ioctl(socket, SIOCOUTQ, &unacknowledged_size) != 0 || poll(&reset, 1, 1) > 0) break;
    if (unsent.empty() && unacknowledged_size == 0) return {};
    if (!is_probe_partial() && has_zero_window(socket)) return {};
    // A client that pipelines may still be receiving an earlier response.
    bool has_progress = unacknowledged_size < std::exchange(previous_size, unacknowledged_size);
    // An empty send queue has room for the whole probe.
    if (unacknowledged_size == 0) {
      has_started = true;
      const Result<size_t> size = stream.send_bytes(unsent);
      if (!size) break;
      unsent.remove_prefix(*size);
      has_progress |= *size > 0;
    }
    if (has_progress) deadline = std::chrono::steady_clock::now() + kProbeTimeout;
    is_expired = is_late && !has_progress;
  }
  // No response may follow a part of the probe.
  if (is_probe_partial()) shutdown(socket, SHUT_RDWR);
  if (!is_expired) return make_closed_client_error();
  return make_error(EAGAIN, "the client has acknowledged nothing for {} s; repeat the request",
                    kProbeTimeout.count());
}

}  // namespace

Result<void> check_client_is_open(Stream& stream, bool is_http_1_0) {
  const int socket = stream.get_socket();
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
  if (!is_http_1_0) return probe_remote_client(stream);
  if ((event.revents & POLLRDHUP) == 0) return {};
  return make_error(EINVAL, "a change from a half-closed remote connection needs HTTP/1.1");
}

}  // namespace poolfs::http
