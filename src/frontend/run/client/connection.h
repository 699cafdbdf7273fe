#pragma once

#include <climits>

#include "frontend/run/client/control_name.h"
#include "frontend/run/client/shared_memory.h"

namespace poolfs::run {

// The process's end of a session. Results are as for Client.
class DaemonConnection {
 public:
  // A call falls back after `timeout_ms`, and so do all others until the daemon has ended it. In an
  // outage, the kernel still answers for the sealed files that it has cached.
  int connect(int root_fd, int min_fd, long timeout_ms = LONG_MAX);
  bool request_grant(int root_fd) const;
  void disconnect();

  int get_descriptor() const { return socket_; }
  // Null unless connected.
  Slot* get_slot() const { return slot_; }

  int64_t run_call(RpcCall& call);

 private:
  bool open_socket(int root_fd, int min_fd);
  // Returns false if the daemon is gone.
  bool wake_daemon();
  // Also returns false after the timeout.
  bool wait_until_idle();

  int socket_ = -1;
  long timeout_ms_ = 0;
  Token token_;
  Slot* slot_ = nullptr;
  bool is_daemon_gone_ = false;
  Spinner spinner_;
};

}  // namespace poolfs::run
