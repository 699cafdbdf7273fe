#pragma once

#include <functional>
#include <memory>

#include "frontend/fuse/session/dispatcher.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {

// The threads that a transport keeps for requests that block, in case it cannot create any later.
inline constexpr int kReservedThreadCount = 4;

// Moves requests from the kernel to a Dispatcher, and replies back. While requests block, a
// transport keeps receiving others. Destruction stops its threads, and leaves the connection open.
class Transport {
 public:
  virtual ~Transport() = default;

  // Called once the kernel has the reply to INIT.
  virtual Result<void> start_threads() = 0;
  // Called periodically, for work such as releasing the memory of idle threads that cannot end.
  virtual void advance_tick() {}
};

// FORGET and INTERRUPT always arrive through the device, so it is read beside io_uring too.
enum class DeviceRole { kAllRequests, kBesideUring };

// Reads and writes `device`. `on_disconnect` runs, possibly more than once, when the connection has
// ended.
std::unique_ptr<Transport> create_device_transport(int device, DeviceRole role,
                                                   Dispatcher& dispatcher,
                                                   std::function<void()> on_disconnect);

// Fails if this process may not use io_uring. That must be known before INIT is answered: once the
// kernel expects the queues, it holds back every request until all are registered.
Result<std::unique_ptr<Transport>> create_uring_transport(const KernelMount& mount,
                                                          Dispatcher& dispatcher);

}  // namespace poolfs::fuse
