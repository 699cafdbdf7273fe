// The mounts of all mount namespaces that a thread, a descriptor or a bind mount refers to. They
// are found through /proc, and not all at one instant.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

// Returns the ID that mountinfo has for the mount of `path`, without a request to any daemon.
Result<long> read_mount_id(const std::filesystem::path& path, int directory = AT_FDCWD);

struct MountNamespace {
  FileDescriptor descriptor;
  std::set<std::filesystem::path> tasks;  // In /proc: one thread of each process.

  // True if a task has its root, its working directory, its program or a descriptor on the mount.
  bool uses_mount(long mount_id) const;
  // Calls `function` in a thread that has the namespace's root, which no chroot hides.
  Result<void> run_inside(const std::function<Result<void>()>& function) const;
};

struct NamespaceMount {
  long parent_id = 0;
  long peer_group = 0;
  long master_group = 0;
  std::filesystem::path root;
  std::filesystem::path mount_point;
  const MountNamespace* mount_namespace = nullptr;
  unsigned restrictions = 0;  // MOUNT_ATTR_* bits.
};

class MountNamespaces {
 public:
  using MountTable = std::map<long, NamespaceMount>;  // By ID.

  Result<void> add_own_namespace();
  Result<void> add_all_namespaces();
  const MountTable& get_mounts() const { return mounts_; }

 private:
  // Returns null unless `reference`, an O_PATH descriptor, is that of a mount namespace.
  Result<MountNamespace*> add_namespace(const FileDescriptor& reference);

  std::map<uint64_t, MountNamespace> namespaces_;  // By inode number.
  MountTable mounts_;
};

}  // namespace poolfs
