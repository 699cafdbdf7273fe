#pragma once

#include <sched.h>

#include <map>

#include "server/event_loop.h"

namespace poolfs {

// An event loop on each CPU to which the thread of a loopback client is bound. That thread sleeps
// during its request, so serving it there saves waking another CPU in each direction. See
// journal/transport-speed.md. Thread-safe.
class LocalLoops {
 public:
  explicit LocalLoops(ServerContext& context);

  // Starts the loop at its first use. Returns null if the server may not use `cpu`, or cannot start
  // a thread.
  EventLoop* find_loop(uint64_t cpu);

 private:
  ServerContext& context_;
  cpu_set_t allowed_cpus_{};
  std::mutex mutex_;
  std::map<uint64_t, std::unique_ptr<EventLoop>> loops_;
};

}  // namespace poolfs
