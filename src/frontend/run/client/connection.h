#pragma once

#include "frontend/run/client/control_name.h"
#include "frontend/run/client/shared_memory.h"

namespace poolfs::run {

// False if the kernel would fail a store to `buffer` with EFAULT.
bool is_buffer_writable(std::span<std::byte> buffer);

// The process's end of a session. Results are as for Client.
class DaemonConnection {
 public:
  int connect(int root_fd, int min_fd);
  bool request_grant(int root_fd) const;
  void disconnect();

  int get_descriptor() const { return socket_; }
  uint64_t get_session_id() const { return token_.session_id; }
  // Null unless connected.
  Slot* get_slot() const { return slot_; }

  int64_t run_call(RpcCall& call);

 private:
  bool open_socket(int root_fd, int min_fd);
  // These return false if the daemon is gone.
  bool wake_daemon();
  bool wait_until_idle();

  int socket_ = -1;
  Token token_;
  Slot* slot_ = nullptr;
  bool is_daemon_gone_ = false;
  Spinner spinner_;
};

}  // namespace poolfs::run
