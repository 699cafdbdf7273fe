// The identity of a requesting thread on an id-mapped mount (journal/mount/id-mapped-mounts.md).
#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "common/result.h"

namespace poolfs {

// No user or group has this ID. An IdMap returns it for an ID that it does not map.
inline constexpr uint32_t kUnmappedId = UINT32_MAX;

// Translates between the IDs of the daemon's user namespace and those that the pool stores.
struct IdMap {
  struct Range {
    uint32_t first_pool_id = 0;
    uint32_t first_host_id = 0;
    uint32_t id_count = 0;

    bool operator==(const Range&) const = default;
  };

  uint32_t get_pool_id(uint32_t host_id) const;
  uint32_t get_host_id(uint32_t pool_id) const;
  bool operator==(const IdMap&) const = default;

  std::vector<Range> ranges{};
};

struct MountIdMap {
  IdMap users{};
  IdMap groups{};

  bool operator==(const MountIdMap&) const = default;
};

// The default is a thread that could not be identified: it has no user, group or capability.
struct PoolIdentity {
  uint32_t uid = kUnmappedId;
  uint32_t gid = kUnmappedId;
  // Null on a mount that is not id-mapped.
  std::shared_ptr<const MountIdMap> id_map = std::make_shared<MountIdMap>();
};

// Fails unless the kernel shows the ID maps of all mount namespaces to this process.
Result<void> check_mount_id_map_support();

// The ID maps of the mounts of one file system, by mount namespace. Thread-safe.
class MountIdMaps {
 public:
  explicit MountIdMaps(dev_t device_number) : device_number_(device_number) {}

  // A request does not name its mount. So this identifies a thread only if the mounts of its
  // namespace that map its user all have the same map. It never waits for the thread's process.
  PoolIdentity identify_thread(uint32_t thread_id);

 private:
  // The kernel reuses no mount ID, and the map of an attached mount never changes.
  struct MountTable {
    std::vector<uint64_t> mount_ids;
    bool has_unmapped_mount = false;
    std::vector<MountIdMap> id_maps{};  // Without duplicates.
  };

  Result<std::shared_ptr<const MountTable>> load_mount_table(uint64_t namespace_id);

  const dev_t device_number_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::shared_ptr<const MountTable>> tables_;
  std::once_flag ambiguity_warning_;
};

}  // namespace poolfs
