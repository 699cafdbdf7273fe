#include "common/net/local_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <memory>
#include <optional>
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

// A half-closed socket still receives. A query that matches no connection can return a listener.
bool is_open_connection(unsigned state, uint64_t inode) {
  return inode != 0 &&
         (state == TCP_ESTABLISHED || state == TCP_FIN_WAIT1 || state == TCP_FIN_WAIT2);
}

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

// Returns the start of the kernel's reply, or nothing if that is an error.
template <typename Reply, typename Body>
Result<std::optional<Reply>> query_netlink(int protocol, uint16_t type, const Body& body) {
  const NetlinkMessage<Body> request{{sizeof(request), type, NLM_F_REQUEST, 0, 0}, body};
  NetlinkMessage<Reply> reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, protocol));
  // The kernel has queued its reply when send() returns.
  if (!netlink.is_valid() || send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return make_system_error("cannot identify the peer through netlink");
  }
  if (reply.header.nlmsg_type == NLMSG_ERROR) return std::nullopt;
  return reply.body;
}

template <typename Address>
Result<bool> has_local_route(uint8_t family, const Address& address, uint32_t interface_index) {
  struct {
    rtmsg route{};
    rtattr interface_header{RTA_LENGTH(sizeof(uint32_t)), RTA_OIF};
    uint32_t interface_index;
    rtattr destination_header{RTA_LENGTH(sizeof(Address)), RTA_DST};
    Address destination;
  } request{.interface_index = interface_index, .destination = address};
  request.route.rtm_family = family;
  const auto reply = TRY(query_netlink<rtmsg>(NETLINK_ROUTE, RTM_GETROUTE, request));
  return reply && reply->rtm_type == RTN_LOCAL;
}

// Finds a socket that is bound to no interface, or to the one with `interface_index`.
Result<uid_t> query_interface(const SocketAddress& peer, const SocketAddress& local,
                              unsigned interface_index) {
  const Endpoint source = get_endpoint(peer);
  const Endpoint destination = get_endpoint(local);
  inet_diag_req_v2 request{};
  request.sdiag_family = peer.storage.ss_family;
  request.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.id;
  id.idiag_if = interface_index;
  id.idiag_sport = source.port;
  id.idiag_dport = destination.port;
  std::ranges::copy(source.address_words, id.idiag_src);
  std::ranges::copy(destination.address_words, id.idiag_dst);
  std::ranges::fill(id.idiag_cookie, INET_DIAG_NOCOOKIE);
  const auto reply =
      TRY(query_netlink<inet_diag_msg>(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, request));
  if (!reply) return make_error(ENOENT, "the kernel lacks tcp_diag, or has no such socket");
  if (!is_open_connection(reply->idiag_state, reply->idiag_inode)) return make_unknown_peer_error();
  return reply->idiag_uid;
}

struct SocketEntry {
  uid_t uid;
  uint64_t inode;
};

Result<SocketEntry> search_socket_table(const SocketAddress& peer, const SocketAddress& local) {
  const Endpoint source = get_endpoint(peer);
  const std::string key =
      fmt::format(" {} {} ", format_endpoint(source), format_endpoint(get_endpoint(local)));
  std::ifstream table(source.is_ipv6 ? "/proc/net/tcp6" : "/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    const size_t position = line.find(key);
    if (position == std::string::npos) continue;
    std::istringstream fields(line.substr(position + key.size()));
    std::string ignored;
    unsigned state = 0;
    uid_t uid = 0;
    uint64_t inode = 0;
    fields >> std::hex >> state >> std::dec >> ignored >> ignored >> ignored >> uid >> ignored >>
        inode;
    if (fields && is_open_connection(state, inode)) return SocketEntry{uid, inode};
  }
  return make_unknown_peer_error();
}

}  // namespace

Result<bool> is_local_address(const SocketAddress& address) {
  if (address.is_loopback()) return true;
  const auto [words, port, is_ipv6] = get_endpoint(address);
  if (!is_ipv6) return has_local_route(AF_INET, words.front(), 0);
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
  if (IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) return has_local_route(AF_INET, words.back(), 0);
  return has_local_route(AF_INET6, words, ipv6.sin6_scope_id);
}

Result<ConnectionAddresses> get_connection_addresses(int socket) {
  SocketAddress peer;
  SocketAddress local;
  if (getpeername(socket, peer.get_pointer(), &peer.size) != 0 ||
      getsockname(socket, local.get_pointer(), &local.size) != 0) {
    return make_system_error("cannot identify the peer");
  }
  return ConnectionAddresses{peer, local, local.is_loopback() || TRY(is_local_address(peer))};
}

bool has_peer_shut_down(int socket) {
  pollfd event{.fd = socket, .events = POLLRDHUP, .revents = 0};
  return poll(&event, 1, 0) > 0;
}

Result<uid_t> query_socket_owner(const SocketAddress& peer, const SocketAddress& local) {
  Result<uid_t> owner = query_interface(peer, local, 0);
  if (owner) return owner;
  const std::unique_ptr<struct if_nameindex[], decltype(&if_freenameindex)> interfaces(
      if_nameindex(), if_freenameindex);
  for (size_t index = 0; interfaces && interfaces[index].if_index != 0; ++index) {
    if (auto bound_owner = query_interface(peer, local, interfaces[index].if_index))
      return bound_owner;
  }
  return owner;
}

Result<uid_t> search_socket_owner(const SocketAddress& peer, const SocketAddress& local) {
  return TRY(search_socket_table(peer, local)).uid;
}

Result<uint64_t> search_socket_inode(const SocketAddress& peer, const SocketAddress& local) {
  return TRY(search_socket_table(peer, local)).inode;
}

Result<uid_t> find_socket_owner(const SocketAddress& peer, const SocketAddress& local) {
  Result<uid_t> owner = query_socket_owner(peer, local);
  if (!owner && (owner.error().code == EMFILE || owner.error().code == ENFILE)) return owner;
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
      (pool_file.is_valid() && fstat(pool_file.get(), &status) != 0)) {
    return make_system_error("cannot identify the peer");
  }
  const uid_t uid = TRY(find_socket_owner(peer, local));
  if (uid == 0 || uid == status.st_uid || uid == geteuid()) return {};
  return make_error(EACCES, "user {} does not own the pool, and the server has no --token-file",
                    uid);
}

}  // namespace poolfs
