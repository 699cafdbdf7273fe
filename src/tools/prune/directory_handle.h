// The requests of `prune` and `origin`, through a mount or through the library.
#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "frontend/mount_api/ioctl.h"

namespace poolfs {
class FileSystem;
}

namespace poolfs::prune {

// An open directory. Its const methods are thread-safe. One without a comment is the function of
// that name in frontend/mount_api/ioctl.h.
class DirectoryHandle {
 public:
  using EntryVisitor = std::function<void(const DirectoryEntry&)>;

  DirectoryHandle() = default;
  DirectoryHandle(const DirectoryHandle&) = delete;
  DirectoryHandle& operator=(const DirectoryHandle&) = delete;
  virtual ~DirectoryHandle() = default;

  // `flags` is O_RDONLY, or O_PATH for a handle that only opens others. Fails with ENOENT if the
  // directory is gone, or if `path` has a symbolic link or a mount point.
  virtual Result<std::unique_ptr<DirectoryHandle>> open_directory(const std::string& path,
                                                                  int flags) const = 0;
  // Omits "." and "..". DirectoryEntry::inode may be 0. Call it once for each handle.
  virtual Result<void> read_entries(const EntryVisitor& visit_entry) = 0;
  virtual Result<uint64_t> load_serial_number() const = 0;
  // Returns their paths relative to this directory.
  virtual Result<std::set<std::string>> find_mount_points() const = 0;

  virtual Result<fuse::EntryState> get_entry_state(std::string_view name) const = 0;
  virtual Result<DirectoryPosition> get_directory_position() const = 0;
  virtual Result<InodeVersionPage> list_inode_versions(const InodeQuery& query) const = 0;
  virtual Result<SpaceUsage> get_space_usage() const = 0;
  virtual Result<std::string> find_host_name(uint32_t host_id) const = 0;
  virtual Result<std::string> find_token_name(uint32_t token_id) const = 0;
  virtual Result<void> reclaim_space(ReclaimScope scope) const = 0;
  virtual Result<void> unlink_cache_entry(std::string_view name, const UnlinkCondition& condition,
                                          const EntryScope& scope, bool ignores_use) = 0;
};

// `flags` is 0 or O_NOFOLLOW. Fails with ENOTTY unless `path` is on a poolfs mount.
Result<std::unique_ptr<DirectoryHandle>> open_mount_directory(const std::filesystem::path& path,
                                                              int flags = 0);
// `path` starts at the root of the pool, and has no symbolic link. The handles act as the
// superuser. After a stop request, each of their calls fails with EINTR.
Result<std::unique_ptr<DirectoryHandle>> open_pool_directory(FileSystem& file_system,
                                                             const std::filesystem::path& path,
                                                             std::stop_token stop_token = {});

// Returns ENOENT for each `code` which means that a name is gone, such as the ESTALE after a
// removal by another host.
inline tl::unexpected<Error> make_lookup_error(int code) {
  const bool is_gone = code == ESTALE || code == ENOTDIR || code == ELOOP || code == EXDEV;
  return make_error(is_gone ? ENOENT : code);
}

}  // namespace poolfs::prune
