// The calls of the LoopbackClient on the cached pages of regular files.
#include <sys/syscall.h>

#include <boost/container/flat_map.hpp>
#include <fstream>

#include "frontend/fuse/loopback/loopback_client.h"

namespace poolfs::fuse {
namespace {

// A page fault waits for this, and the holder of the root directory's lock may wait for its page.
constexpr std::chrono::milliseconds kNodeNameTimeout{100};
// Before Linux 6.16, a page can be dropped during its WRITE, and its READ then waits for that.
constexpr std::chrono::milliseconds kPageReferenceTimeout{100};

// Before Linux 6.16, a write-back ends once the page has been copied, before its WRITE does.
bool may_copy_written_pages() {
  std::string statistics;
  std::getline(std::ifstream("/proc/vmstat"), statistics, '\0');
  return statistics.empty() || statistics.find("nr_writeback_temp") != std::string::npos;
}

Result<std::array<FileDescriptor, 2>> create_page_pipe() {
  std::array<int, 2> ends{};
  // ThreadSanitizer assumes one descriptor table. Its pipe2() would attach an object to the number
  // of another table's descriptor, and close() would free it while other threads use that.
  if (syscall(SYS_pipe2, ends.data(), O_NONBLOCK) != 0) return make_error(errno);
  return std::array{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

Result<void> run_timed_task(UnsharedFilesThread& thread, UnsharedFilesThread::Task task,
                            DeadlockTimer timer) {
  auto result = start_task(thread, std::move(task));
  TRY(wait_for_task(result, timer));
  return result.get();
}

}  // namespace

// Only the tasks of one thread use it. The descriptors are in that thread's table, and end with it.
struct LoopbackClient::FileState {
  // Runs `action` with a descriptor of a regular file, which stays open if its mount is private.
  Result<void> use_file(uint64_t node_id, const std::function<Result<void>(int)>& action);
  Result<void> open_file(uint64_t node_id);
  void close_descriptor(uint64_t node_id);

  const LoopbackMount mount;
  boost::container::flat_map<uint64_t, int> descriptors{};
  boost::container::flat_map<uint64_t, int> page_pipes{};  // The read ends.
  int private_root = -1;  // It delays the daemon's end, so it ends with the last of `descriptors`.
};

std::shared_ptr<LoopbackClient::FileState> LoopbackClient::create_file_state() const {
  return std::make_shared<FileState>(FileState{mount_});
}

Result<void> LoopbackClient::FileState::open_file(uint64_t node_id) {
  if (descriptors.contains(node_id)) return {};
  if (private_root < 0) {
    if (Result<FileDescriptor> root = mount.open_private_root()) private_root = root->release();
  }
  const FileDescriptor root =
      private_root >= 0 ? FileDescriptor(dup(private_root)) : TRY(mount.open_root());
  const int file = openat(root.get(), make_node_path(node_id).c_str(), O_RDONLY | O_NONBLOCK);
  if (file < 0) return make_error(errno);
  descriptors[node_id] = file;
  return {};
}

void LoopbackClient::FileState::close_descriptor(uint64_t node_id) {
  if (descriptors.contains(node_id)) close(descriptors[node_id]);
  descriptors.erase(node_id);
  if (descriptors.empty() && private_root >= 0) close(std::exchange(private_root, -1));
}

Result<void> LoopbackClient::FileState::use_file(uint64_t node_id,
                                                 const std::function<Result<void>(int)>& action) {
  Result<void> result = open_file(node_id).and_then([&] { return action(descriptors[node_id]); });
  if (!result || private_root < 0) close_descriptor(node_id);
  return result;
}

bool LoopbackClient::keeps_pages_during_write() {
  static const bool kKeepsPages = !may_copy_written_pages();
  return kKeepsPages;
}

Result<uint64_t> LoopbackClient::cache_node_name(uint64_t node_id,
                                                 const std::stop_token& stop_token) {
  const auto size = std::make_shared<uint64_t>();
  const auto task = [state = page_state_, node_id, size]() -> Result<void> {
    const FileDescriptor root = TRY(state->mount.open_root());
    *size = TRY(get_cached_status(root.get(), make_node_path(node_id))).stx_size;
    return {};
  };
  TRY(page_thread_.run_task(task, stop_token, kNodeNameTimeout));
  return *size;
}

// fdatasync() would send a request for each clean file too.
Result<void> LoopbackClient::write_back_files(std::vector<uint64_t> node_ids,
                                              const std::stop_token& stop_token,
                                              std::optional<std::chrono::milliseconds> timeout) {
  static const bool kNeedsDirectRead = may_copy_written_pages();
  const auto write_back_file = [](int file) -> Result<void> {
    // fuse_direct_io() waits for the WRITEs of its range, and takes this one for the whole file.
    char byte = 0;
    if (sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0 ||
        (kNeedsDirectRead && pread(file, &byte, 0, 0) != 0)) {
      return make_error(errno);
    }
    return {};
  };
  const auto task = [=, node_ids = std::move(node_ids), state = write_back_state_] {
    for (const uint64_t node_id : node_ids) {
      Result<void> result = state->use_file(node_id, write_back_file);
      // A file that has been freed needs no write-back.
      if (!result && result.error().code != ESTALE) return result;
    }
    return Result<void>();
  };
  return write_back_thread_.run_task(task, stop_token, timeout);
}

Result<void> LoopbackClient::start_write_back(uint64_t node_id, const std::stop_token& stop_token) {
  return run_timed_task(
      page_thread_,
      [=, state = page_state_] { return state->use_file(node_id, start_file_write_back); },
      start_timer(stop_token));
}

Result<std::vector<std::byte>> LoopbackClient::read_cached_pages(
    uint64_t node_id, uint64_t offset, size_t size, const std::stop_token& stop_token) {
  const auto content = std::make_shared<std::vector<std::byte>>(size);
  const auto read_file = [=](int file) -> Result<void> {
    const ssize_t count = pread(file, content->data(), content->size(), static_cast<off_t>(offset));
    // Depending on its version, the kernel reports a failed READ with its errno or with EIO.
    if (count < 0 && errno != ENODATA && errno != EIO) return make_error(errno);
    content->resize(std::max<ssize_t>(count, 0));
    return {};
  };
  TRY(run_timed_task(
      page_thread_, [=, state = page_state_] { return state->use_file(node_id, read_file); },
      start_timer(stop_token)));
  return std::move(*content);
}

Result<void> LoopbackClient::evict_pages(uint64_t node_id, uint64_t offset, size_t size,
                                         const std::stop_token& stop_token) {
  if (*overdue_eviction_count_ > 0) return make_error(EBUSY);
  const auto evict_range = [=](int file) {
    posix_fadvise(file, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
    return Result<void>();
  };
  Result<void> result = run_timed_task(
      eviction_thread_,
      [=, state = eviction_state_] { return state->use_file(node_id, evict_range); },
      start_timer(stop_token));
  if (!result && result.error().code == ETIMEDOUT) {
    ++*overdue_eviction_count_;
    eviction_thread_.start_task([count = overdue_eviction_count_] {
      --*count;
      return Result<void>();
    });
  }
  return result;
}

void LoopbackClient::close_file(uint64_t node_id) {
  const auto close_descriptor = [node_id](const std::shared_ptr<FileState>& state) -> Result<void> {
    state->close_descriptor(node_id);
    return {};
  };
  write_back_thread_.start_task(std::bind_front(close_descriptor, write_back_state_));
  page_thread_.start_task(std::bind_front(close_descriptor, page_state_));
  eviction_thread_.start_task(std::bind_front(close_descriptor, eviction_state_));
}

Result<void> LoopbackClient::reference_page(uint64_t key, uint64_t node_id, uint64_t offset,
                                            size_t size, const std::stop_token& stop_token) {
  const auto task = [=, state = page_state_] {
    return state->use_file(node_id, [&](int file) -> Result<void> {
      auto pipe_ends = TRY(create_page_pipe());
      auto position = static_cast<off64_t>(offset);
      if (splice(file, &position, pipe_ends[1].get(), nullptr, size, 0) < 0)
        return make_error(errno);
      state->page_pipes[key] = pipe_ends[0].release();
      return {};
    });
  };
  return page_thread_.run_task(task, stop_token, kPageReferenceTimeout);
}

Result<std::vector<std::byte>> LoopbackClient::read_referenced_page(
    uint64_t key, const std::stop_token& stop_token) {
  const auto content = std::make_shared<std::vector<std::byte>>(kBlockSize);
  const auto task = [=, state = page_state_]() -> Result<void> {
    const auto source = state->page_pipes.find(key);
    if (source == state->page_pipes.end()) return make_error(EBADF);
    const auto pipe_ends = TRY(create_page_pipe());
    if (tee(source->second, pipe_ends[1].get(), kBlockSize, 0) < 0) return make_error(errno);
    content->resize(std::max<ssize_t>(read(pipe_ends[0].get(), content->data(), kBlockSize), 0));
    return {};
  };
  TRY(page_thread_.run_task(task, stop_token, kTimeout));
  return std::move(*content);
}

void LoopbackClient::release_page(uint64_t key) {
  page_thread_.start_task([key, state = page_state_]() -> Result<void> {
    if (state->page_pipes.contains(key)) close(state->page_pipes[key]);
    state->page_pipes.erase(key);
    return {};
  });
}

}  // namespace poolfs::fuse
