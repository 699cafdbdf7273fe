#pragma once

#include <map>

#include "frontend/run/server/endpoint.h"

namespace poolfs::run {

// Accepts the sessions of a mount, and gives threads to their slots. It has no socket and no thread
// before the first process asks for its address. Thread-safe.
class Server {
 public:
  Server(FileSystem& file_system, KernelFiles& kernel, bool should_allow_other);
  ~Server();

  // Starts listening, unless it does already. Returns the argument of make_socket_address().
  Result<uint64_t> start_listening();
  std::shared_ptr<Endpoint> find_endpoint(uint64_t session_id);
  CallCounts get_call_counts();

 private:
  void accept_sessions();
  Result<void> add_session(FileDescriptor socket);
  void watch_sockets();
  // Has the next event of the socket reported once. `operation` is for epoll_ctl().
  Result<void> arm_socket(const Endpoint& endpoint, int operation);
  void resume_session(Endpoint& endpoint);
  void remove_session(Endpoint& endpoint);

  FileSystem& file_system_;
  KernelFiles& kernel_;
  const bool should_allow_other_;
  cpu_set_t cpus_{};  // Of the daemon. The caller of start_listening() may be bound to one.

  std::mutex mutex_;  // Guards the members below.
  std::optional<Result<uint64_t>> socket_id_;
  FileDescriptor listener_;
  FileDescriptor epoll_;
  std::map<uint32_t, UserResources> users_;
  std::unordered_map<uint64_t, std::shared_ptr<Endpoint>> endpoints_;
  uint64_t last_session_id_ = 0;
  CallCounts removed_counts_;
  ThreadGroup threads_;
};

}  // namespace poolfs::run
