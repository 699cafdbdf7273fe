#pragma once

#include <chrono>
#include <map>
#include <mutex>

#include "common/os/file_descriptor.h"
#include "common/result.h"
#include "poolfs/types.h"

namespace poolfs::rpc {

// The user of each connection. The gRPC library owns the sockets, and reports neither their end nor
// more than the peer's address of a call. Thread-safe.
//
// Invariant: an entry stays while its socket is open, and so while it has calls. So a call never
// gets the user of a later connection from the same address.
class PeerTable {
 public:
  explicit PeerTable(size_t max_count) : max_count_(max_count) {}

  // Returns false if the table is full, or if an open socket has that `name`.
  bool add_peer(const std::string& name, int socket, Result<Caller> caller);
  Result<Caller> find_caller(const std::string& name);
  // Returns the time since the connection has last sent or received data, or the maximum if it has
  // ended.
  std::chrono::milliseconds get_idle_duration(const std::string& name);
  // True if the peer has closed the connection, even if the library has not noticed that yet.
  bool has_ended(const std::string& name);
  void shut_down_socket(const std::string& name);
  // Ends every connection. The library would first wait for its client to read what is pending.
  void shut_down_sockets();

 private:
  struct Peer {
    bool is_open() const;
    // The result is invalid once the library has closed the socket.
    FileDescriptor duplicate_socket() const;

    int socket;
    uint64_t cookie;  // SO_COOKIE, which is never reused.
    Result<Caller> caller;
  };

  const size_t max_count_;
  std::mutex mutex_;
  std::map<std::string, Peer> peers_;
};

}  // namespace poolfs::rpc
