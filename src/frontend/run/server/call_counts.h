#pragma once

#include <atomic>

#include "common/result.h"
#include "frontend/mount_api/ioctl.h"
#include "frontend/run/client/protocol.h"
#include "metrics/mount_monitor.h"

namespace poolfs::run {

enum class CallRoute : uint8_t {
  kChannel,   // The daemon has served the call.
  kFallback,  // The daemon has left it to the mount.
};
inline constexpr size_t kCallRouteCount = 2;

// The calls of all sessions since the daemon started.
struct CallCounts {
  uint64_t& get_count(CallRoute route, Operation operation) {
    return counts[static_cast<size_t>(route)][static_cast<size_t>(operation)];
  }
  std::vector<MetricSample> make_samples() const;

  std::array<std::array<uint64_t, kOperationCount>, kCallRouteCount> counts{};
  uint64_t session_count = 0;  // The current value.
};

// Adds the counts to the metrics of `monitor`, which may outlive this object.
class CountExport {
 public:
  CountExport(MountMonitor& monitor, std::function<CallCounts()> get_counts);
  ~CountExport();

 private:
  struct Source {
    std::mutex mutex;
    std::function<CallCounts()> get_counts;
  };

  const std::shared_ptr<Source> source_ = std::make_shared<Source>();
};

inline constexpr unsigned kCallCountsIoctl = _IOR(fuse::kIoctlType, 32, CallCounts);

// For the mount that holds `directory_fd`, which must not have O_PATH.
Result<CallCounts> get_call_counts(int directory_fd);

}  // namespace poolfs::run
