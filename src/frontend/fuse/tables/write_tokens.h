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

  // The node `node_id` stands for a RemovalName::kParent in `directory`.
  void add_parent(uint64_t node_id, InodeNumber directory) {
    const std::scoped_lock lock(mutex_);
    parents_[node_id % parents_.size()] = {node_id, directory};
  }

  // Returns no inode for a displaced node.
  InodeNumber find_parent(uint64_t node_id) {
    const std::scoped_lock lock(mutex_);
    const auto& [known_id, directory] = parents_[node_id % parents_.size()];
    return known_id == node_id ? directory : InodeNumber{};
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
  std::array<std::pair<uint64_t, InodeNumber>, 251> parents_{};
};

}  // namespace poolfs::fuse
