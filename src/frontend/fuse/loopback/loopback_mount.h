// The ways from a thread of the daemon into its own mount. All of these can send requests, so they
// run on an UnsharedFilesThread unless their comment says otherwise.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"
#include "frontend/mount_api/node_id.h"

namespace poolfs::fuse {

// The names from the root of the mount to a directory.
using DirectoryPath = std::vector<std::string>;

// The hidden directory in which the daemon looks up nodes. No program can hold its lock, which a
// rename in the root directory does while it waits for such a lookup.
inline constexpr uint64_t kNodeDirectoryId = kAliasBit;

// A node's own name, which is longer than any name in a pool. These three send no request.
std::string make_node_name(uint64_t node_id);
// Leads from the root through the hidden directory.
std::string make_node_path(uint64_t node_id);
// Returns the node that `name` stands for, or 0.
uint64_t parse_node_name(std::string_view name);

// Sends no GETATTR, and so shows what the kernel caches.
Result<struct statx> get_cached_status(int directory, const std::string& name = "");
// Follows a link in /proc without a request.
Result<FuseFileHandle> read_file_handle(int directory, const char* path = "");

// Every descriptor that it returns has O_PATH.
struct LoopbackMount {
  // Fails with EXDEV if `name` leads to another file system.
  Result<FileDescriptor> open_child(int directory, const std::string& name,
                                    int flags = O_NOFOLLOW) const;
  Result<FileDescriptor> open_descendant(FileDescriptor directory,
                                         std::span<const std::string> path) const;
  // For a short call. Fails if no path leads to the mount, and the daemon has no private mount.
  Result<FileDescriptor> open_root() const;
  Result<FileDescriptor> open_path(const DirectoryPath& path) const;
  // Returns the root of a detached copy of the mount. A descriptor in it does not make `umount`
  // fail, but delays the daemon's end.
  Result<FileDescriptor> open_private_root() const;
  // For a descriptor that outlasts its call. Prefers the private root.
  Result<FileDescriptor> open_lasting_root() const;

  std::filesystem::path mount_point;
  dev_t device_number = 0;
  int device = -1;                // In the descriptor table of the main thread.
  std::string private_root_link;  // That of the PrivateMount, or empty.
};

}  // namespace poolfs::fuse
