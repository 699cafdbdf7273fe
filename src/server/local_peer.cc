#include "server/local_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <span>
#include <sstream>

namespace poolfs {
namespace {

// In network byte order. An IPv4 address has one word.
struct Endpoint {
  std::array<uint32_t, 4> address_words{};
  uint16_t port = 0;
  bool is_ipv6 = false;
};

Endpoint get_endpoint(const SocketAddress& address) {
  Endpoint endpoint{.is_ipv6 = address.storage.ss_family == AF_INET6};
  if (endpoint.is_ipv6) {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
    std::memcpy(endpoint.address_words.data(), &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    endpoint.port = ipv6.sin6_port;
  } else {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
    endpoint.address_words[0] = ipv4.sin_addr.s_addr;
    endpoint.port = ipv4.sin_port;
  }
  return endpoint;
}

// The notation of /proc/net/tcp and /proc/net/tcp6.
std::string format_endpoint(const Endpoint& endpoint) {
  std::string text;
  for (const uint32_t word : std::span(endpoint.address_words).first(endpoint.is_ipv6 ? 4 : 1)) {
    text += fmt::format("{:08X}", word);
  }
  return fmt::format("{}:{:04X}", text, ntohs(endpoint.port));
}

tl::unexpected<Error> make_unknown_peer_error() {
  return make_error(ECONNRESET, "no process on this machine has the other end open");
}

// A user namespace shows every user that it does not map as the overflow user.
bool is_ambiguous_user(uid_t uid) {
  // A namespace's map never changes.
  static const bool maps_every_user = [] {
    std::array<uint32_t, 3> first_range{};
    std::ifstream("/proc/self/uid_map") >> first_range[0] >> first_range[1] >> first_range[2];
    return first_range[2] == UINT32_MAX;
  }();
  if (maps_every_user) return false;
  uid_t overflow_uid = 65534;
  std::ifstream("/proc/sys/kernel/overflowuid") >> overflow_uid;
  return uid == overflow_uid;
}

}  // namespace

Result<uid_t> query_socket_owner(const SocketAddress& peer, const SocketAddress& local) {
  const Endpoint source = get_endpoint(peer);
  const Endpoint destination = get_endpoint(local);
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = peer.storage.ss_family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = source.port;
  id.idiag_dport = destination.port;
  std::ranges::copy(source.address_words, id.idiag_src);
  std::ranges::copy(destination.address_words, id.idiag_dst);
  std::ranges::fill(id.idiag_cookie, INET_DIAG_NOCOOKIE);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // The kernel has queued its reply when send() returns.
  if (!netlink.is_valid() || send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return make_system_error("cannot query the owner of a socket");
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return make_error(ENOENT, "the kernel lacks tcp_diag, or has no such socket");
  }
  if (reply.body.idiag_state != TCP_ESTABLISHED || reply.body.idiag_inode == 0) {
    return make_unknown_peer_error();
  }
  return reply.body.idiag_uid;
}

Result<uid_t> search_socket_owner(const SocketAddress& peer, const SocketAddress& local) {
  const Endpoint source = get_endpoint(peer);
  const std::string key = fmt::format(" {} {} {:02X} ", format_endpoint(source),
                                      format_endpoint(get_endpoint(local)), +TCP_ESTABLISHED);
  std::ifstream table(source.is_ipv6 ? "/proc/net/tcp6" : "/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    const size_t position = line.find(key);
    if (position == std::string::npos) continue;
    std::istringstream fields(line.substr(position + key.size()));
    std::string ignored;
    uid_t uid = 0;
    uint64_t inode = 0;
    fields >> ignored >> ignored >> ignored >> uid >> ignored >> inode;
    if (fields && inode != 0) return uid;
  }
  return make_unknown_peer_error();
}

Result<uid_t> find_socket_owner(const SocketAddress& peer, const SocketAddress& local) {
  Result<uid_t> owner = query_socket_owner(peer, local);
  // A client that timed out has reset its socket, which gives the same error as a missing tcp_diag.
  // A search for each such connection can take longer than the interval between them, and then the
  // accept queue never drains. With tcp_diag, the reverse query finds this end or its listener.
  const auto has_failed = [](const Result<uid_t>& result) {
    return !result && result.error().code != ECONNRESET;
  };
  // NOLINTNEXTLINE(readability-suspicious-call-argument)
  if (has_failed(owner) && has_failed(query_socket_owner(local, peer))) {
    owner = search_socket_owner(peer, local);
  } else if (has_failed(owner)) {
    return make_unknown_peer_error();
  }
  if (!owner || !is_ambiguous_user(*owner)) return owner;
  return make_error(EACCES, "user {} stands for every user outside this user namespace", *owner);
}

Result<void> check_local_peer(const FileDescriptor& socket, const SocketAddress& peer,
                              const FileDescriptor& pool_file) {
  SocketAddress local;
  struct stat status {};
  if (getsockname(socket.get(), local.get_pointer(), &local.size) != 0 ||
      fstat(pool_file.get(), &status) != 0) {
    return make_system_error("cannot identify the peer");
  }
  const uid_t uid = TRY(find_socket_owner(peer, local));
  if (uid == 0 || uid == status.st_uid || uid == geteuid()) return {};
  return make_error(EACCES, "user {} does not own the pool, and the server has no --token-file",
                    uid);
}

}  // namespace poolfs
