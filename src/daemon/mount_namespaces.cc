#include "daemon/mount_namespaces.h"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <vector>

#include "common/os/mount_info.h"

namespace poolfs {
namespace {

using Path = std::filesystem::path;

constexpr const char* kOwnNamespacePath = "/proc/self/ns/mnt";
constexpr std::string_view kNamespacePrefix = "mnt:[";

unsigned get_restrictions(std::string_view options) {
  unsigned restrictions = 0;
  while (!options.empty()) {
    const std::string_view option = take_field(options, ',');
    if (option == "ro") restrictions |= MOUNT_ATTR_RDONLY;
    if (option == "noexec") restrictions |= MOUNT_ATTR_NOEXEC;
    if (option == "nosymfollow") restrictions |= MOUNT_ATTR_NOSYMFOLLOW;
  }
  return restrictions;
}

Path unescape_path(std::string_view text) {
  std::string path;
  while (!text.empty()) path += take_escaped_character(text);
  return path;
}

// Ignores errors, since a process may exit at any time.
std::vector<Path> list_children(const Path& directory) {
  std::vector<Path> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    children.push_back(entry->path());
  }
  return children;
}

FileDescriptor open_reference(const Path& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
}

// Returns 0 for a file outside nsfs, without a request to its file system.
uint64_t read_namespace_inode(const FileDescriptor& reference) {
  struct stat own_status {};
  struct statx status {};
  if (stat(kOwnNamespacePath, &own_status) != 0 ||
      statx(reference.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != own_status.st_dev) {
    return 0;
  }
  return status.stx_ino;
}

}  // namespace

Result<long> read_mount_id(const std::filesystem::path& path, int directory) {
  struct statx status {};
  if (statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0)
    return make_system_error(path.native());
  return static_cast<long>(status.stx_mnt_id);
}

bool MountNamespace::uses_mount(long mount_id) const {
  return std::ranges::any_of(tasks, [&](const Path& task) {
    std::vector<Path> links = list_children(task / "fd");
    links.insert(links.begin(), {task / "cwd", task / "root", task / "exe"});
    return std::ranges::any_of(links,
                               [&](const Path& link) { return read_mount_id(link) == mount_id; });
  });
}

Result<void> MountNamespace::run_inside(const std::function<Result<void>()>& function) const {
  const auto enter_and_run = [&]() -> Result<void> {
    if (unshare(CLONE_FS) != 0 || setns(descriptor.get(), CLONE_NEWNS) != 0)
      return make_system_error("cannot enter a mount namespace to check its copy of the mount");
    return function();
  };
  return std::async(std::launch::async, enter_and_run).get();
}

Result<void> MountNamespaces::add_own_namespace() {
  if (TRY(add_namespace(open_reference(kOwnNamespacePath))) != nullptr) return {};
  return make_system_error(kOwnNamespacePath);
}

// The threads come last, since a new sandbox is more likely to have one than a descriptor.
Result<void> MountNamespaces::add_all_namespaces() {
  for (const Path& process : list_children("/proc")) {
    for (const Path& link : list_children(process / "fd")) {
      std::error_code error;
      if (read_symlink(link, error).native().starts_with(kNamespacePrefix))
        TRY(add_namespace(open_reference(link)));
    }
  }
  for (const Path& process : list_children("/proc")) {
    std::set<MountNamespace*> visited{nullptr};
    for (const Path& task : list_children(process / "task")) {
      MountNamespace* mount_namespace = TRY(add_namespace(open_reference(task / "ns/mnt")));
      if (visited.insert(mount_namespace).second) mount_namespace->tasks.insert(task);
    }
  }
  return {};
}

Result<MountNamespace*> MountNamespaces::add_namespace(const FileDescriptor& reference) {
  const uint64_t inode = read_namespace_inode(reference);
  if (inode == 0) return nullptr;
  if (namespaces_.contains(inode)) return &namespaces_[inode];
  FileDescriptor descriptor(
      open(fmt::format("/proc/self/fd/{}", reference.get()).c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error("cannot open a mount namespace");
  if (ioctl(descriptor.get(), NS_GET_NSTYPE) != CLONE_NEWNS) return nullptr;
  MountNamespace& mount_namespace = namespaces_[inode];
  mount_namespace.descriptor = std::move(descriptor);
  // The namespace may have no /proc, or that of another PID namespace.
  const FileDescriptor proc_directory = open_reference("/proc");
  std::vector<FileDescriptor> bound_namespaces;
  TRY(mount_namespace.run_inside([&]() -> Result<void> {
    if (fchdir(proc_directory.get()) != 0) return make_system_error("/proc");
    std::ifstream lines("thread-self/mountinfo");
    if (!lines) return make_system_error(kMountInfoPath);
    for (std::string line; std::getline(lines, line);) {
      const MountInfo mount(line);
      mounts_[mount.id] = {mount.parent_id,
                           mount.peer_group,
                           mount.master_group,
                           unescape_path(mount.escaped_root),
                           unescape_path(mount.escaped_mount_point),
                           &mount_namespace,
                           get_restrictions(mount.options)};
      if (mount.escaped_root.starts_with(kNamespacePrefix))
        bound_namespaces.push_back(open_reference(mounts_[mount.id].mount_point));
    }
    return {};
  }));
  for (const FileDescriptor& bound_namespace : bound_namespaces)
    TRY(add_namespace(bound_namespace));
  return &mount_namespace;
}

}  // namespace poolfs
