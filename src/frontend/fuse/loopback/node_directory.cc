#include "frontend/fuse/loopback/node_directory.h"

namespace poolfs::fuse {
namespace {

using State = NodeThread::State;

// The kernel shortens a longer call (VM_READAHEAD_PAGES).
constexpr uint64_t kMaxReadaheadSize = 128 << 10;

}  // namespace

Result<void> start_file_write_back(int file) {
  if (sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE) != 0) return make_error(errno);
  return {};
}

Result<std::unique_ptr<NodeDirectory>> NodeDirectory::open(NodeThreadPool& threads,
                                                           DeadlockTimer& timer) {
  NodeThread* thread = TRY(threads.acquire_thread(timer));
  std::unique_ptr<NodeDirectory> directory(new NodeDirectory(*thread));
  const auto open_directory = [](State& state) -> Result<void> {
    const FileDescriptor root = TRY(state.mount.open_root());
    state.directory = openat(root.get(), make_node_name(kNodeDirectoryId).c_str(), O_PATH);
    return state.directory >= 0 ? Result<void>() : make_error(errno);
  };
  TRY(directory->thread_.run_task(open_directory, timer));
  return directory;
}

Result<CachedStatus> NodeDirectory::look_up_node(uint64_t node_id, DeadlockTimer& timer,
                                                 const std::shared_ptr<void>& token) {
  const auto get_status = [node_id, token](const State& state) {
    return get_cached_status(state.directory, make_node_name(node_id));
  };
  const struct statx status = TRY(thread_.run_task(get_status, timer));
  return CachedStatus{
      status.stx_size, status.stx_mode, {status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec}};
}

Result<void> NodeDirectory::open_file(uint64_t node_id, DeadlockTimer& timer) {
  const auto open_node = [node_id](State& state) -> Result<void> {
    const FileDescriptor previous_file(state.file);
    state.file = openat(state.directory, make_node_name(node_id).c_str(), O_RDONLY | O_NONBLOCK);
    return state.file >= 0 ? Result<void>() : make_error(errno);
  };
  return thread_.run_task(open_node, timer);
}

Result<void> NodeDirectory::start_write_back(DeadlockTimer& timer) {
  return thread_.run_task([](const State& state) { return start_file_write_back(state.file); },
                          timer);
}

Result<uint64_t> NodeDirectory::start_readahead(
    const std::vector<std::pair<uint64_t, uint64_t>>& ranges, DeadlockTimer& timer) {
  const auto read_ranges = [ranges](const State& state) -> Result<uint64_t> {
    for (auto [offset, end] : ranges) {
      for (; offset < end; offset += kMaxReadaheadSize) {
        readahead(state.file, static_cast<off64_t>(offset),
                  std::min(end - offset, kMaxReadaheadSize));
      }
    }
    return TRY(get_cached_status(state.file)).stx_size;
  };
  return thread_.run_task(read_ranges, timer);
}

Result<void> NodeDirectory::evict_unused_pages(DeadlockTimer& timer) {
  const auto evict_pages = [](const State& state) {
    posix_fadvise(state.file, 0, 0, POSIX_FADV_DONTNEED);
    return Result<void>();
  };
  return thread_.run_task(evict_pages, timer);
}

}  // namespace poolfs::fuse
