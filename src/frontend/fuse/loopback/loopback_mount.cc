#include "frontend/fuse/loopback/loopback_mount.h"

#include <sys/sysmacros.h>

#include <charconv>

#include "common/os/child_process.h"
#include "frontend/fuse/loopback/private_mount.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {
namespace {

// Never destroyed, since detached threads read it until the process has exited.
const std::string& kNodeNamePrefix = *new std::string(NAME_MAX, '.');

}  // namespace

std::string make_node_name(uint64_t node_id) { return kNodeNamePrefix + std::to_string(node_id); }

std::string make_node_path(uint64_t node_id) {
  return make_node_name(kNodeDirectoryId) + "/" + make_node_name(node_id);
}

uint64_t parse_node_name(std::string_view name) {
  uint64_t node_id = 0;
  if (name.starts_with(kNodeNamePrefix)) {
    std::from_chars(name.begin() + kNodeNamePrefix.size(), name.end(), node_id);
  }
  return node_id;
}

Result<struct statx> get_cached_status(int directory, const std::string& name) {
  struct statx status {};
  if (statx(directory, name.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, 0,
            &status) != 0) {
    return make_error(errno);
  }
  return status;
}

Result<FuseFileHandle> read_file_handle(int directory, const char* path) {
  FuseFileHandle handle;
  int mount_id = 0;
  if (name_to_handle_at(directory, path, reinterpret_cast<file_handle*>(&handle), &mount_id,
                        AT_EMPTY_PATH | AT_SYMLINK_FOLLOW) != 0) {
    return make_error(errno);
  }
  return handle;
}

Result<FileDescriptor> LoopbackMount::open_child(int directory, const std::string& name,
                                                 int flags) const {
  FileDescriptor child(openat(directory, name.c_str(), O_PATH | O_DIRECTORY | flags));
  // EINTR is the reply for the old name of a directory with a mount below it.
  if (!child.is_valid()) return make_error(errno == EINTR ? ENOENT : errno);
  const struct statx status = TRY(get_cached_status(child.get()));
  if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) return child;
  return make_error(EXDEV, "{} no longer leads to this mount", name);
}

Result<FileDescriptor> LoopbackMount::open_descendant(FileDescriptor directory,
                                                      std::span<const std::string> path) const {
  for (const std::string& name : path) directory = TRY(open_child(directory.get(), name));
  return directory;
}

// The mount itself comes first, since a private mount does not follow `mount -o remount,rw`.
Result<FileDescriptor> LoopbackMount::open_root() const {
  Result<FileDescriptor> root =
      find_mount_point(mount_point, device_number).and_then([this](const auto& path) {
        return open_child(AT_FDCWD, path);
      });
  if (root) return root;
  if (auto private_root = open_child(AT_FDCWD, private_root_link, 0)) return private_root;
  if (geteuid() != 0) return root;
  // Bind mounts can outlast the mount point, as those of a replaced daemon do.
  const ProcessHandle process = TRY(ProcessHandle::open(getpid()));
  return open_private_mount(TRY(process.copy_descriptor(device)).get());
}

Result<FileDescriptor> LoopbackMount::open_path(const DirectoryPath& path) const {
  return open_descendant(TRY(open_root()), path);
}

Result<FileDescriptor> LoopbackMount::open_private_root() const {
  if (auto private_root = open_child(AT_FDCWD, private_root_link, 0)) return private_root;
  FileDescriptor root(clone_mount(TRY(open_root()).get(), ""));
  if (!root.is_valid()) return make_error(errno);
  return root;
}

Result<FileDescriptor> LoopbackMount::open_lasting_root() const {
  Result<FileDescriptor> root = open_private_root();
  return root ? std::move(root) : open_root();
}

}  // namespace poolfs::fuse
