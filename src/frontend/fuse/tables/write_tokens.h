#pragma once

#include <array>
#include <mutex>

#include "poolfs/types.h"

namespace poolfs::fuse {

// The write tokens that programs have registered; see ioctl.h. A new one may displace any other.
// Thread-safe.
class WriteTokens {
 public:
  struct Grant {
    uint64_t token = 0;
    InodeNumber directory{};
    uint32_t uid = 0;

    bool operator==(const Grant&) const = default;
  };

  void add_grant(const Grant& grant) {
    const std::scoped_lock lock(mutex_);
    grants_[grant.token % grants_.size()] = grant;
  }

  bool has_grant(const Grant& grant) {
    const std::scoped_lock lock(mutex_);
    return grants_[grant.token % grants_.size()] == grant;
  }

 private:
  std::mutex mutex_;
  std::array<Grant, 1024> grants_{};
};

}  // namespace poolfs::fuse
