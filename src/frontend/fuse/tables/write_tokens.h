#pragma once

#include <array>
#include <mutex>

#include "poolfs/types.h"

namespace poolfs::fuse {

// The write tokens that programs have registered; see ioctl.h. A new one may displace any other.
// Thread-safe.
class WriteTokens {
 public:
  // The call that the kernel has permitted in a directory.
  enum Right : uint8_t { kSetAttribute, kRemoveFile, kRemoveDirectory };

  struct Grant {
    uint64_t token = 0;
    InodeNumber directory{};
    uint32_t uid = 0;
    Right right = kSetAttribute;

    bool operator==(const Grant&) const = default;
  };

  void add_grant(const Grant& grant) {
    const std::scoped_lock lock(mutex_);
    get_slot(grant) = grant;
  }

  bool has_grant(const Grant& grant) {
    const std::scoped_lock lock(mutex_);
    return get_slot(grant) == grant;
  }

 private:
  // The rights of one token and directory never displace each other.
  Grant& get_slot(const Grant& grant) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const uint64_t hash =
        (grant.token ^ static_cast<uint64_t>(grant.directory)) * kMultiplier >> 32;
    return grants_[(hash + grant.right) % grants_.size()];
  }

  std::mutex mutex_;
  std::array<Grant, 1024> grants_{};
};

}  // namespace poolfs::fuse
