#pragma once

#include <functional>
#include <map>
#include <thread>

#include "frontend/fuse/session/async_probe.h"
#include "frontend/fuse/session/kernel_mount.h"
#include "frontend/fuse/session/transport.h"

namespace poolfs::fuse {

enum class TransportChoice { kAutomatic, kDevice, kUring };

// The values of --fuse-transport.
std::map<std::string, TransportChoice> get_transport_choices();
// The remedy for a kernel that does not offer io_uring. `parameter_path` is the sysfs file of
// fuse.enable_uring.
std::string describe_uring_requirement(const std::filesystem::path& parameter_path);

// Serves one kernel mount. Destruction unmounts it and ends the requests in flight.
class KernelSession {
 public:
  // `mount` and `handler` must outlive the session. `prepare_mount` runs while requests are served,
  // and before the first reply to a STATFS, which programs take for the mount's readiness.
  static Result<std::unique_ptr<KernelSession>> start(
      KernelMount& mount, RequestHandler& handler, TransportChoice choice,
      const std::function<void()>& prepare_mount = [] {});
  KernelSession(const KernelSession&) = delete;
  KernelSession& operator=(const KernelSession&) = delete;
  ~KernelSession() { mount_.unmount(); }

  // Names the transport, and says how to enable a faster one if there is one.
  const std::string& get_transport_description() const { return transport_description_; }
  // Returns when the file system is unmounted or the descriptor `stop_event` is readable.
  // Only while this runs are buffers trimmed.
  void wait_for_end(int stop_event);

 private:
  KernelSession(KernelMount& mount, RequestHandler& handler) : mount_(mount), probe_(handler) {}

  Result<void> negotiate_features(TransportChoice choice);
  Result<void> select_transport(TransportChoice choice, uint64_t kernel_flags);

  KernelMount& mount_;
  AsyncProbe probe_;
  Dispatcher dispatcher_{probe_};
  std::string transport_description_;
  FileDescriptor disconnect_event_;
  std::unique_ptr<Transport> device_transport_;
  std::unique_ptr<Transport> uring_transport_;
  std::jthread signal_thread_;
};

}  // namespace poolfs::fuse
