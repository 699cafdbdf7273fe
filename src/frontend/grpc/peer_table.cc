#include "frontend/grpc/peer_table.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "common/os/file_descriptor.h"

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

void PeerTable::shut_down_sockets() {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, peer] : peers_) {
    if (!peer.is_open()) continue;
    // The library may close its descriptor at any time, and another file may then get the number.
    const FileDescriptor socket(fcntl(peer.socket, F_DUPFD_CLOEXEC, 0));
    if (get_socket_cookie(socket.get()) == peer.cookie) shutdown(socket.get(), SHUT_RDWR);
  }
}

}  // namespace poolfs::rpc
