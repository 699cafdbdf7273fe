#include "fuse/transport/mount_client.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <charconv>

namespace poolfs::fuse {
namespace {

constexpr std::chrono::seconds kTimeout{2};
// Longer than any name in a pool, so that it hides none.
const std::string kNodeNamePrefix(NAME_MAX, '.');

std::string make_node_name(uint64_t node_id) { return kNodeNamePrefix + std::to_string(node_id); }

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

Result<FileDescriptor> MountClient::State::open_child(int directory,
                                                      const std::string& name) const {
  FileDescriptor child(openat(directory, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW));
  if (!child.is_valid()) return make_error(errno);
  const struct statx status = TRY(get_cached_status(child.get(), ""));
  if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) return child;
  return make_error(EXDEV, "{} no longer leads to this mount", name);
}

Result<FileDescriptor> MountClient::State::open_path(const DirectoryPath& path) const {
  FileDescriptor directory = private_root >= 0 ? FileDescriptor(dup(private_root))
                                               : TRY(open_child(AT_FDCWD, mount_point));
  for (const std::string& name : path) directory = TRY(open_child(directory.get(), name));
  return directory;
}

void MountClient::State::clone_mount() {
  if (private_root >= 0) return;
  const Result<FileDescriptor> root = open_path({});
  if (!root) return;
  // Closing `tree` detaches the copy, so that no mount propagates into it.
  const FileDescriptor tree(open_tree(root->get(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE));
  if (tree.is_valid()) private_root = openat(tree.get(), ".", O_PATH);
}

void MountClient::State::close_descriptor(uint64_t key) {
  if (const auto descriptor = descriptors.extract(key)) close(descriptor.mapped());
  if (descriptors.empty() && private_root >= 0) close(std::exchange(private_root, -1));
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
    *size = TRY(get_cached_status(root.get(), make_node_name(node_id))).stx_size;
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
    if (state.descriptors.contains(key)) return {};
    state.clone_mount();
    const int directory = openat(TRY(state.open_path(path)).get(), ".", O_RDONLY);
    if (directory < 0) return make_error(errno);
    state.descriptors[key] = directory;
    return {};
  });
}

Result<void> MountClient::lock_directory(uint64_t key, int operation,
                                         const std::stop_token& stop_token) {
  return run_task(stop_token, [key, operation](State& state) -> Result<void> {
    const auto directory = state.descriptors.find(key);
    if (directory == state.descriptors.end()) return make_error(EBADF);
    if (flock(directory->second, operation | LOCK_NB) != 0) return make_error(errno);
    return {};
  });
}

Result<void> MountClient::close_directory(uint64_t key, const std::stop_token& stop_token) {
  return run_task(stop_token, [key](State& state) -> Result<void> {
    state.close_descriptor(key);
    return {};
  });
}

Result<void> MountClient::write_back_file(uint64_t node_id, const std::stop_token& stop_token,
                                          std::optional<std::chrono::milliseconds> timeout) {
  const auto sync_file = [node_id](State& state) -> Result<void> {
    if (!state.descriptors.contains(node_id)) {
      state.clone_mount();
      const FileDescriptor root = TRY(state.open_path({}));
      const int file = openat(root.get(), make_node_name(node_id).c_str(), O_RDONLY | O_NONBLOCK);
      if (file < 0) return make_error(errno);
      state.descriptors[node_id] = file;
    }
    if (fdatasync(state.descriptors[node_id]) != 0) return make_error(errno);
    return {};
  };
  return write_back_thread_.run_task(
      [node_id, sync_file, state = write_back_state_] {
        Result<void> result = sync_file(*state);
        if (!result || state->private_root < 0) state->close_descriptor(node_id);
        return result;
      },
      stop_token, timeout);
}

void MountClient::close_file(uint64_t node_id) {
  const auto task = [node_id, state = write_back_state_]() -> Result<void> {
    state->close_descriptor(node_id);
    return {};
  };
  std::ignore = write_back_thread_.run_task(task, {}, std::chrono::milliseconds(0));
}

}  // namespace poolfs::fuse
