// Access control for a server without a token, which listens only on loopback.
#pragma once

#include "common/net/socket_address.h"
#include "common/os/file_descriptor.h"

namespace poolfs {

// True if the kernel routes packets for `address` to this network namespace.
Result<bool> is_local_address(const SocketAddress& address);

struct ConnectionAddresses {
  SocketAddress peer;
  SocketAddress local;
  bool is_peer_local = false;  // The peer's socket is in this network namespace.
};
Result<ConnectionAddresses> get_connection_addresses(int socket);

// True if the peer has closed or reset the connection, or has shut down its sending side.
bool has_peer_shut_down(int socket);

// Both return the user who created the socket that is connected from `peer` to `local`. They accept
// only a connected socket that a process has open: the kernel reports root for a closed one.
Result<uid_t> query_socket_owner(const SocketAddress& peer, const SocketAddress& local);
// Slower, but needs no tcp_diag module.
Result<uid_t> search_socket_owner(const SocketAddress& peer, const SocketAddress& local);
// Tries both. Fails with EACCES if the user namespace of this process does not map the user.
Result<uid_t> find_socket_owner(const SocketAddress& peer, const SocketAddress& local);
// Returns the number by which /proc/PID/fd names that socket.
Result<uint64_t> search_socket_inode(const SocketAddress& peer, const SocketAddress& local);

// Fails with EACCES unless the peer of `socket` is root, the owner of `pool_file`, or the user of
// this process. Each of them can open the pool anyway. The group and other bits of the mode prove
// nothing, since an ACL or a parent directory can deny what they grant.
Result<void> check_local_peer(const FileDescriptor& socket, const SocketAddress& peer,
                              const FileDescriptor& pool_file);

}  // namespace poolfs
