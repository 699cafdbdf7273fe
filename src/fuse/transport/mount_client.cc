#include "fuse/transport/mount_client.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <charconv>

namespace poolfs::fuse {
namespace {

constexpr std::chrono::seconds kTimeout{2};
// Longer than any name in a pool, so that it hides none.
const std::string kNodeNamePrefix(NAME_MAX, '.');

// Sends no GETATTR, and so shows what the kernel caches.
Result<struct statx> get_cached_status(int directory, const std::string& name) {
  struct statx status {};
  if (statx(directory, name.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, 0,
            &status) != 0) {
    return make_error(errno);
  }
  return status;
}

}  // namespace

MountClient::MountClient(const KernelMount& mount)
    : state_(std::make_shared<State>(State{mount.get_mount_point(), mount.get_device_number()})) {}

Result<FileDescriptor> MountClient::State::open_path(const DirectoryPath& path) const {
  FileDescriptor directory;
  const auto enter_directory = [&](const std::string& name) -> Result<void> {
    const int child = openat(directory.get(), name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW);
    if (child < 0) return make_error(errno);
    directory.reset(child);
    const struct statx status = TRY(get_cached_status(child, ""));
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) return {};
    return make_error(EXDEV, "{} no longer leads to this mount", name);
  };
  TRY(enter_directory(mount_point));
  for (const std::string& name : path) TRY(enter_directory(name));
  return directory;
}

Result<void> MountClient::run_task(const std::stop_token& stop_token,
                                   std::function<Result<void>(State&)> task) {
  return thread_.run_task([state = state_, task = std::move(task)] { return task(*state); },
                          stop_token, kTimeout);
}

Result<uint64_t> MountClient::refresh_size(uint64_t node_id, const std::stop_token& stop_token) {
  const auto size = std::make_shared<uint64_t>();
  TRY(run_task(stop_token, [node_id, size](State& state) -> Result<void> {
    const FileDescriptor root = TRY(state.open_path({}));
    *size = TRY(get_cached_status(root.get(), kNodeNamePrefix + std::to_string(node_id))).stx_size;
    return {};
  }));
  return *size;
}

uint64_t MountClient::parse_node_name(std::string_view name) {
  uint64_t node_id = 0;
  if (name.starts_with(kNodeNamePrefix)) {
    std::from_chars(name.begin() + kNodeNamePrefix.size(), name.end(), node_id);
  }
  return node_id;
}

Result<void> MountClient::resolve_path(const DirectoryPath& path,
                                       const std::stop_token& stop_token) {
  return run_task(stop_token, [path](State& state) {
    return state.open_path(path).map([](const FileDescriptor&) {});
  });
}

Result<void> MountClient::open_directory(uint64_t key, const DirectoryPath& path,
                                         const std::stop_token& stop_token) {
  return run_task(stop_token, [key, path](State& state) -> Result<void> {
    if (state.directories.contains(key)) return {};
    const int directory = openat(TRY(state.open_path(path)).get(), ".", O_RDONLY);
    if (directory < 0) return make_error(errno);
    state.directories[key] = directory;
    return {};
  });
}

Result<void> MountClient::lock_directory(uint64_t key, int operation,
                                         const std::stop_token& stop_token) {
  return run_task(stop_token, [key, operation](State& state) -> Result<void> {
    const auto directory = state.directories.find(key);
    if (directory == state.directories.end()) return make_error(EBADF);
    if (flock(directory->second, operation | LOCK_NB) != 0) return make_error(errno);
    return {};
  });
}

Result<void> MountClient::close_directory(uint64_t key, const std::stop_token& stop_token) {
  return run_task(stop_token, [key](State& state) -> Result<void> {
    if (const auto directory = state.directories.extract(key)) close(directory.mapped());
    return {};
  });
}

}  // namespace poolfs::fuse
