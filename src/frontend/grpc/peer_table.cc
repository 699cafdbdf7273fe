#include "frontend/grpc/peer_table.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "common/net/local_peer.h"

namespace poolfs::rpc {
namespace {

// Returns 0 unless `descriptor` is a socket.
uint64_t get_socket_cookie(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size);
  return cookie;
}

}  // namespace

bool PeerTable::Peer::is_open() const { return get_socket_cookie(socket) == cookie; }

FileDescriptor PeerTable::Peer::duplicate_socket() const {
  if (!is_open()) return {};
  // The library may close its descriptor at any time, and another file may then get the number.
  FileDescriptor duplicate(fcntl(socket, F_DUPFD_CLOEXEC, 0));
  if (get_socket_cookie(duplicate.get()) != cookie) duplicate.reset();
  return duplicate;
}

bool PeerTable::add_peer(const std::string& name, int socket, Result<Caller> caller) {
  const std::lock_guard lock(mutex_);
  if (peers_.size() >= max_count_)
    std::erase_if(peers_, [](const auto& entry) { return !entry.second.is_open(); });
  const auto previous = peers_.find(name);
  if (previous != peers_.end() ? previous->second.is_open() : peers_.size() >= max_count_)
    return false;
  peers_.insert_or_assign(name, Peer{socket, get_socket_cookie(socket), std::move(caller)});
  return true;
}

Result<Caller> PeerTable::find_caller(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(name);
  if (peer == peers_.end()) return make_error(ENOTCONN, "the connection of {} has ended", name);
  return peer->second.caller;
}

std::chrono::milliseconds PeerTable::get_idle_duration(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(name);
  tcp_info info{};
  socklen_t size = sizeof(info);
  // is_open() comes last, to confirm that the descriptor was still this socket.
  if (peer == peers_.end() ||
      getsockopt(peer->second.socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      !peer->second.is_open()) {
    return std::chrono::milliseconds::max();
  }
  return std::chrono::milliseconds(std::min(info.tcpi_last_data_recv, info.tcpi_last_data_sent));
}

bool PeerTable::has_ended(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(name);
  return peer == peers_.end() || has_peer_shut_down(peer->second.socket) || !peer->second.is_open();
}

void PeerTable::shut_down_socket(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto peer = peers_.find(name); peer != peers_.end())
    shutdown(peer->second.duplicate_socket().get(), SHUT_RDWR);
}

void PeerTable::shut_down_sockets() {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, peer] : peers_) shutdown(peer.duplicate_socket().get(), SHUT_RDWR);
}

}  // namespace poolfs::rpc
