#include "frontend/fuse/loopback/directory_opener.h"

#include <set>

#include "frontend/caller/thread_directories.h"

namespace poolfs::fuse {
namespace {

using State = NodeThread::State;

// Without the permission, the kernel refuses the call before it finds that /proc has no handles.
bool can_open_file_handles() {
  static const bool kCanOpen = [] {
    const FileDescriptor directory(open("/proc", O_RDONLY | O_CLOEXEC));
    FuseFileHandle handle;
    return open_by_handle_at(directory.get(), reinterpret_cast<file_handle*>(&handle), O_PATH) <
               0 &&
           errno == ESTALE;
  }();
  return kCanOpen;
}

// If `start` is not `node_id`, this needs can_open_file_handles().
Result<FileDescriptor> open_node(int start, uint64_t node_id) {
  FileDescriptor directory(openat(start, ".", O_RDONLY));
  if (!directory.is_valid()) return make_error(errno);
  FuseFileHandle handle = TRY(read_file_handle(directory.get()));
  if (handle.get_node_id() == node_id) return directory;
  handle.node_id_high = static_cast<uint32_t>(node_id >> 32);
  handle.node_id_low = static_cast<uint32_t>(node_id);
  FileDescriptor node(
      open_by_handle_at(directory.get(), reinterpret_cast<file_handle*>(&handle), O_RDONLY));
  if (!node.is_valid()) return make_error(errno);
  return node;
}

Result<FileDescriptor> open_target(const LoopbackMount& mount, const FileDescriptor& start,
                                   std::span<const std::string> path,
                                   const DirectoryOpener::Target& target) {
  const auto open_path = [&]() -> Result<FileDescriptor> {
    const FileDescriptor directory =
        TRY(mount.open_descendant(FileDescriptor(dup(start.get())), path));
    if (TRY(get_cached_status(directory.get())).stx_ino != target.serial_number)
      return make_error(ESTALE);
    return open_node(directory.get(), target.node_id);
  };
  if (!can_open_file_handles()) return open_path();
  // An open by handle expires the directory's entry (fuse_get_dentry). The kernel must keep that of
  // a pinned directory, through which programs reach sealed files in an outage.
  if (target.is_pinned) {
    if (Result<FileDescriptor> directory = open_path()) return directory;
  }
  return open_node(start.get(), target.node_id);
}

// Tries each end of `path`, from the directory of each link and from its ancestors.
std::optional<FileDescriptor> search_directories(const LoopbackMount& mount,
                                                 const std::vector<std::string>& links,
                                                 std::span<const std::string> path,
                                                 const DirectoryOpener::Target& target) {
  std::set<std::pair<uint64_t, uint64_t>> visited_ids;
  for (const std::string& link : links) {
    for (auto start = mount.open_child(AT_FDCWD, link, 0); start;
         start = mount.open_child(start->get(), "..")) {
      for (size_t name_count = 0; name_count <= path.size(); ++name_count) {
        auto directory = open_target(mount, *start, path.last(name_count), target);
        if (directory) return std::move(*directory);
      }
      // This follows the attempts, since two nodes of a directory have the same st_ino.
      const auto status = get_cached_status(start->get());
      if (!status || !visited_ids.emplace(status->stx_mnt_id, status->stx_ino).second) break;
    }
  }
  return std::nullopt;
}

}  // namespace

bool DirectoryOpener::can_open_any_node() { return geteuid() == 0 && can_open_file_handles(); }

Result<FileDescriptor> DirectoryOpener::open_directory(const Target& target,
                                                       const DirectoryPath& path,
                                                       DeadlockTimer& timer) {
  NodeThreadLease thread(*TRY(threads_.acquire_thread(timer)));
  const auto open_from_root = [=](State& state) -> Result<void> {
    const FileDescriptor root = TRY(state.mount.open_lasting_root());
    state.file = TRY(open_target(state.mount, root, path, target)).release();
    return {};
  };
  Result<void> result = thread.run_task(open_from_root, timer);
  if (result) return thread.take_file();
  const Error& error = result.error();
  if (error.is_outage || error.code == ETIMEDOUT || error.code == EINTR)
    return tl::make_unexpected(error);
  const auto directories = TRY(ThreadDirectories::open(target.opener_thread_id, device_number_));
  const auto open_from_links = [=, links = directories.get_links()](State& state) -> Result<void> {
    std::optional<FileDescriptor> directory = search_directories(state.mount, links, path, target);
    if (!directory) return tl::make_unexpected(error);
    state.file = directory->release();
    return {};
  };
  TRY(thread.run_task(open_from_links, timer));
  return thread.take_file();
}

Result<FileDescriptor> DirectoryOpener::open_removed_directory(uint64_t node_id,
                                                               const DirectoryPath& parent_path,
                                                               DeadlockTimer& timer) {
  NodeThreadLease thread(*TRY(threads_.acquire_thread(timer)));
  const auto open_by_node_name = [=](State& state) -> Result<void> {
    const LoopbackMount& mount = state.mount;
    const FileDescriptor parent =
        TRY(mount.open_descendant(TRY(mount.open_lasting_root()), parent_path));
    const std::string name = make_node_name(node_id);
    const Result<FileDescriptor> directory = mount.open_child(parent.get(), name);
    std::ignore = get_cached_status(parent.get(), name);
    if (!directory) return tl::make_unexpected(directory.error());
    state.file = TRY(open_node(directory->get(), node_id)).release();
    return {};
  };
  TRY(thread.run_task(open_by_node_name, timer));
  return thread.take_file();
}

}  // namespace poolfs::fuse
