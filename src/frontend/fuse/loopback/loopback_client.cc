#include "frontend/fuse/loopback/loopback_client.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <set>
#include <thread>

#include "common/os/child_process.h"
#include "frontend/caller/borrowed_descriptors.h"
#include "frontend/caller/thread_directories.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/loopback/timed_task.h"

namespace poolfs::fuse {
namespace {

// A page fault waits for this, and the holder of the root directory's lock may wait for its page.
constexpr std::chrono::milliseconds kNodeNameTimeout{100};
// Before Linux 6.16, a page can be dropped during its WRITE, and its READ then waits for that.
constexpr std::chrono::milliseconds kPageReferenceTimeout{100};
// The kernel shortens a longer call (VM_READAHEAD_PAGES).
constexpr uint64_t kMaxReadaheadSize = 128 << 10;
// Longer than any name in a pool, so that it hides none. Never destroyed, since detached threads
// read it until the process has exited.
const std::string& kNodeNamePrefix = *new std::string(NAME_MAX, '.');

std::string make_node_name(uint64_t node_id) { return kNodeNamePrefix + std::to_string(node_id); }

std::string make_node_path(uint64_t node_id) {
  return make_node_name(LoopbackClient::kNodeDirectoryId) + "/" + make_node_name(node_id);
}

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

Result<void> start_file_write_back(int file) {
  if (sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE) != 0) return make_error(errno);
  return {};
}

Result<FuseFileHandle> read_file_handle(int file, const char* path = "") {
  FuseFileHandle handle;
  int mount_id = 0;
  if (name_to_handle_at(file, path, reinterpret_cast<file_handle*>(&handle), &mount_id,
                        AT_EMPTY_PATH | AT_SYMLINK_FOLLOW) != 0) {
    return make_error(errno);
  }
  return handle;
}

// A directory that the kernel could not move has several nodes, each with its own flock state.
// If `start` is not `node_id`, this needs CAP_DAC_READ_SEARCH.
Result<FileDescriptor> open_directory_node(const FileDescriptor& start, uint64_t node_id) {
  FileDescriptor directory(openat(start.get(), ".", O_RDONLY));
  if (!directory.is_valid()) return make_error(errno);
  FuseFileHandle handle = TRY(read_file_handle(directory.get()));
  auto* header = reinterpret_cast<file_handle*>(&handle);
  if (handle.get_node_id() == node_id) return directory;
  handle.node_id_high = static_cast<uint32_t>(node_id >> 32);
  handle.node_id_low = static_cast<uint32_t>(node_id);
  FileDescriptor node(open_by_handle_at(directory.get(), header, O_RDONLY));
  if (!node.is_valid()) return make_error(errno);
  return node;
}

// Sends no GETATTR, and so shows what the kernel caches.
Result<struct statx> get_cached_status(int directory, const std::string& name) {
  struct statx status {};
  if (statx(directory, name.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, 0,
            &status) != 0) {
    return make_error(errno);
  }
  return status;
}

// Opens a descriptor's link in /proc with O_PATH. Fails unless it leads to that node.
Result<FileDescriptor> open_node_link(const std::string& link, dev_t device_number,
                                      uint64_t node_id) {
  FileDescriptor file(open(link.c_str(), O_PATH));
  if (!file.is_valid()) return make_error(errno);
  const struct statx status = TRY(get_cached_status(file.get(), ""));
  if (makedev(status.stx_dev_major, status.stx_dev_minor) != device_number)
    return make_error(EXDEV);
  if (TRY(read_file_handle(file.get())).get_node_id() != node_id) return make_error(ESTALE);
  return file;
}

Result<void> run_timed_task(UnsharedFilesThread& thread, UnsharedFilesThread::Task task,
                            DeadlockTimer timer) {
  auto result = start_task(thread, std::move(task));
  TRY(wait_for_task(result, timer));
  return result.get();
}

}  // namespace

struct LoopbackClient::NodeThread {
  // The tasks share this, since they can outlive the client.
  struct TaskState {
    const State mount;
    int directory = -1;
    FileDescriptor file{};
    std::atomic<bool> is_busy = true;  // The last task of each use clears it.
  };

  const std::shared_ptr<TaskState> state;
  UnsharedFilesThread thread{"fuse-node", -1};
};

LoopbackClient::LoopbackClient(const KernelMount& mount, ProbePool probe_pool)
    : probe_pool_(std::move(probe_pool)),
      state_(std::make_shared<State>(
          State{mount.get_mount_point(), mount.get_device_number(), mount.get_device()})) {
  // These stay, for the time when no other thread can be created.
  for (NodeThread* thread : {take_node_thread(), take_node_thread()}) {
    if (thread != nullptr) thread->state->is_busy = false;
  }
}

LoopbackClient::~LoopbackClient() = default;

std::optional<uint64_t> LoopbackClient::read_node_id(const std::string& link) {
  const Result<FuseFileHandle> handle = read_file_handle(AT_FDCWD, link.c_str());
  return handle ? std::optional(handle->get_node_id()) : std::nullopt;
}

bool LoopbackClient::is_own_thread(uint32_t thread_id) const {
  const auto has_id = [=](const auto& entry) { return entry->thread.get_thread_id() == thread_id; };
  return thread_id == thread_.get_thread_id() || thread_id == write_back_thread_.get_thread_id() ||
         thread_id == page_thread_.get_thread_id() ||
         thread_id == eviction_thread_.get_thread_id() ||
         std::ranges::any_of(std::span(node_threads_).first(node_thread_count_), has_id);
}

LoopbackClient::NodeThread* LoopbackClient::take_node_thread() try {
  for (const auto& thread : std::span(node_threads_).first(node_thread_count_)) {
    if (!thread->state->is_busy.exchange(true)) return thread.get();
  }
  const std::scoped_lock lock(node_thread_mutex_);
  if (node_thread_count_ == node_threads_.size()) return nullptr;
  auto& thread = node_threads_[node_thread_count_];
  thread = std::make_unique<NodeThread>(std::make_shared<NodeThread::TaskState>(
      State{state_->mount_point, state_->device_number, state_->device}));
  // It has inherited the affinity of its creator, which may be bound to one CPU.
  if (cpu_set_t cpus; sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) {
    sched_setaffinity(static_cast<pid_t>(thread->thread.get_thread_id()), sizeof(cpus), &cpus);
  }
  ++node_thread_count_;
  return thread.get();
} catch (const std::system_error&) {
  return nullptr;
}

Result<FileDescriptor> LoopbackClient::State::open_child(int directory, const std::string& name,
                                                         int flags) const {
  FileDescriptor child(openat(directory, name.c_str(), O_PATH | O_DIRECTORY | flags));
  // EINTR is the reply for the old name of a directory with a mount below it.
  if (!child.is_valid()) return make_error(errno == EINTR ? ENOENT : errno);
  const struct statx status = TRY(get_cached_status(child.get(), ""));
  if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) return child;
  return make_error(EXDEV, "{} no longer leads to this mount", name);
}

Result<FileDescriptor> LoopbackClient::State::open_root() const {
  if (private_root >= 0) return FileDescriptor(dup(private_root));
  Result<FileDescriptor> root =
      find_mount_point(mount_point, device_number).and_then([this](const auto& path) {
        return open_child(AT_FDCWD, path);
      });
  if (root || geteuid() != 0) return root;
  // Bind mounts can outlast the mount point, as those of a replaced daemon do.
  const ProcessHandle process = TRY(ProcessHandle::open(getpid()));
  return open_private_mount(TRY(process.copy_descriptor(device)).get());
}

Result<FileDescriptor> LoopbackClient::State::open_path(const DirectoryPath& path) const {
  FileDescriptor directory = TRY(open_root());
  for (const std::string& name : path) directory = TRY(open_child(directory.get(), name));
  return directory;
}

std::optional<FileDescriptor> LoopbackClient::State::search_directories(
    const std::vector<std::string>& links, std::span<const std::string> path,
    const std::function<Result<FileDescriptor>(const FileDescriptor&)>& open_target) const {
  std::set<std::pair<uint64_t, uint64_t>> visited_ids;
  for (const std::string& link : links) {
    for (auto start = open_child(AT_FDCWD, link, 0); start;
         start = open_child(start->get(), "..")) {
      for (size_t name_count = 0; name_count <= path.size(); ++name_count) {
        Result<FileDescriptor> directory = FileDescriptor(dup(start->get()));
        for (const std::string& name : path.last(name_count)) {
          if (directory) directory = open_child(directory->get(), name);
        }
        if (auto target = directory.and_then(open_target)) return std::move(*target);
      }
      // This follows the attempts, since two nodes of a directory have the same st_ino.
      const auto status = get_cached_status(start->get(), "");
      if (!status || !visited_ids.emplace(status->stx_mnt_id, status->stx_ino).second) break;
    }
  }
  return std::nullopt;
}

void LoopbackClient::State::clone_mount() {
  if (private_root >= 0) return;
  const Result<FileDescriptor> root = open_path({});
  if (!root) return;
  // Closing `tree` detaches the copy, so that no mount propagates into it.
  const FileDescriptor tree(open_tree(root->get(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE));
  // Unlike a lookup of ".", the second call sends no request.
  if (tree.is_valid()) private_root = open_tree(tree.get(), "", AT_EMPTY_PATH);
}

void LoopbackClient::State::close_descriptor(uint64_t key) {
  flock_waiters.erase(key);
  if (descriptors.contains(key)) close(descriptors[key]);
  descriptors.erase(key);
  if (descriptors.empty() && private_root >= 0) close(std::exchange(private_root, -1));
}

Result<void> LoopbackClient::run_outage_task(const std::stop_token& stop_token, StateTask task) {
  return outage_thread_.run_task(
      [state = outage_state_, task = std::move(task)] { return task(*state); }, stop_token);
}

Result<void> LoopbackClient::run_directory_task(const std::stop_token& stop_token, StateTask task) {
  auto result =
      start_task(thread_, [state = state_, count = directory_task_count_, task = std::move(task)] {
        Result<void> outcome = task(*state);
        ++*count;
        return outcome;
      });
  while (true) {
    const uint64_t task_count = *directory_task_count_;
    DeadlockTimer timer = start_timer(stop_token);
    Result<void> wait = wait_for_task(result, timer);
    if (wait) return result.get();
    if (wait.error().code != ETIMEDOUT || *directory_task_count_ == task_count) return wait;
  }
}

Result<std::unique_ptr<LoopbackClient::NodeDirectory>> LoopbackClient::wait_for_node_thread(
    DeadlockTimer& timer) {
  NodeThread* thread = nullptr;
  while ((thread = take_node_thread()) == nullptr) {
    TRY(timer.check_expiry());
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return std::make_unique<NodeDirectory>(*thread);
}

Result<std::unique_ptr<LoopbackClient::NodeDirectory>> LoopbackClient::borrow_descriptor(
    uint64_t node_id, uint32_t serial_number, const std::stop_token& stop_token) {
  const auto open_link = [node_id, device_number = state_->device_number](const std::string& link) {
    return open_node_link(link, device_number, node_id);
  };
  const auto borrowed = TRY(BorrowedDescriptors::search_processes(serial_number, open_link));
  if (borrowed.get_links().empty()) return make_error(ENOENT);
  const std::string link = borrowed.get_links().front();
  DeadlockTimer timer = start_timer(stop_token);
  auto directory = TRY(wait_for_node_thread(timer));
  NodeThread& thread = directory->thread_;
  auto result = start_task(thread.thread, [=, state = thread.state]() -> Result<std::string> {
    state->file = TRY(open_link(link));
    return fmt::format("/proc/self/task/{}/fd/{}", gettid(), state->file.get());
  });
  directory->file_link_ = TRY(directory->wait_for_result(result, timer));
  return directory;
}

Result<std::unique_ptr<LoopbackClient::NodeDirectory>> LoopbackClient::open_node_directory(
    const std::stop_token& stop_token) {
  DeadlockTimer timer = start_timer(stop_token);
  auto directory = TRY(wait_for_node_thread(timer));
  NodeThread& thread = directory->thread_;
  auto result = start_task(thread.thread, [state = thread.state]() -> Result<void> {
    const FileDescriptor root = TRY(state->mount.open_root());
    state->directory = openat(root.get(), make_node_name(kNodeDirectoryId).c_str(), O_PATH);
    return state->directory >= 0 ? Result<void>() : make_error(errno);
  });
  TRY(directory->wait_for_result(result, timer));
  return directory;
}

template <typename T>
T LoopbackClient::NodeDirectory::wait_for_result(std::future<T>& result, DeadlockTimer& timer) {
  is_task_running_ = true;
  TRY(wait_for_task(result, timer));
  is_task_running_ = false;
  return result.get();
}

// The descriptor would make an `umount` fail that follows the reply.
LoopbackClient::NodeDirectory::~NodeDirectory() {
  const auto result = start_task(thread_.thread, [state = thread_.state] {
    state->file.reset();
    if (state->directory >= 0) close(std::exchange(state->directory, -1));
    return state->is_busy.exchange(false);
  });
  if (!is_task_running_) result.wait();
}

uint32_t LoopbackClient::NodeDirectory::get_thread_id() const {
  return thread_.thread.get_thread_id();
}

Result<CachedStatus> LoopbackClient::NodeDirectory::look_up_node(uint64_t node_id,
                                                                 DeadlockTimer& timer) {
  auto result = start_task(
      thread_.thread, [ state = thread_.state, node_id ]() -> Result<struct statx> {
        if (state->directory >= 0)
          return get_cached_status(state->directory, make_node_name(node_id));
        // This returns the attributes of the reply, even if the kernel drops them.
        struct statx reply {};
        if (statx(state->file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &reply) !=
            0)
          return make_error(errno);
        return get_cached_status(state->file.get(), "");
      });
  const struct statx status = TRY(wait_for_result(result, timer));
  return CachedStatus{
      status.stx_size, status.stx_mode, {status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec}};
}

Result<void> LoopbackClient::NodeDirectory::open_file(uint64_t node_id, DeadlockTimer& timer) {
  auto result = start_task(thread_.thread, [state = thread_.state, node_id]() -> Result<void> {
    state->file.reset(
        openat(state->directory, make_node_name(node_id).c_str(), O_RDONLY | O_NONBLOCK));
    return state->file.is_valid() ? Result<void>() : make_error(errno);
  });
  return wait_for_result(result, timer);
}

Result<void> LoopbackClient::NodeDirectory::start_write_back(DeadlockTimer& timer) {
  auto result = start_task(
      thread_.thread, [state = thread_.state] { return start_file_write_back(state->file.get()); });
  return wait_for_result(result, timer);
}

Result<uint64_t> LoopbackClient::NodeDirectory::start_readahead(
    const std::vector<std::pair<uint64_t, uint64_t>>& ranges, DeadlockTimer& timer) {
  auto result = start_task(thread_.thread, [=, state = thread_.state]() -> Result<uint64_t> {
    const FileDescriptor& file = state->file;
    for (auto [offset, end] : ranges) {
      for (; offset < end; offset += kMaxReadaheadSize) {
        readahead(file.get(), static_cast<off64_t>(offset),
                  std::min(end - offset, kMaxReadaheadSize));
      }
    }
    return TRY(get_cached_status(file.get(), "")).stx_size;
  });
  return wait_for_result(result, timer);
}

Result<void> LoopbackClient::NodeDirectory::evict_unused_pages(DeadlockTimer& timer) {
  auto result = start_task(thread_.thread, [state = thread_.state] {
    posix_fadvise(state->file.get(), 0, 0, POSIX_FADV_DONTNEED);
    return Result<void>();
  });
  return wait_for_result(result, timer);
}

// The kernel checks no permission for a name in the system namespace.
std::future<Result<void>> LoopbackClient::start_locking_inode(uint64_t node_id,
                                                              const std::string& file_link) {
  NodeThread* thread = take_node_thread();
  if (thread == nullptr) return {};
  return start_task(thread->thread, [state = thread->state, node_id, file_link] {
    const auto lock_inode = [&](const FileDescriptor& start) {
      auto path = fmt::format("/proc/thread-self/fd/{}", start.get());
      if (file_link.empty()) path += "/" + make_node_path(node_id);
      removexattr(path.c_str(), "system.poolfs.lock");
    };
    Result<void> result =
        file_link.empty()
            ? state->mount.open_root().map(lock_inode)
            : open_node_link(file_link, state->mount.device_number, node_id).map(lock_inode);
    state->is_busy = false;
    return result;
  });
}

std::function<Result<FileDescriptor>()> LoopbackClient::make_mount_opener(
    uint64_t node_id, const std::string& file_link) const {
  return [state = State{state_->mount_point, state_->device_number, state_->device}, node_id,
          file_link]() mutable {
    if (!file_link.empty()) return open_node_link(file_link, state.device_number, node_id);
    state.clone_mount();
    if (state.private_root < 0) return state.open_root();
    return Result<FileDescriptor>(FileDescriptor(std::exchange(state.private_root, -1)));
  };
}

bool LoopbackClient::keeps_pages_during_write() {
  static const bool kKeepsPages = !may_copy_written_pages();
  return kKeepsPages;
}

Result<uint64_t> LoopbackClient::cache_node_name(uint64_t node_id,
                                                 const std::stop_token& stop_token) {
  const auto size = std::make_shared<uint64_t>();
  const auto task = [state = page_state_, node_id, size]() -> Result<void> {
    const FileDescriptor root = TRY(state->open_path({}));
    *size = TRY(get_cached_status(root.get(), make_node_path(node_id))).stx_size;
    return {};
  };
  TRY(page_thread_.run_task(task, stop_token, kNodeNameTimeout));
  return *size;
}

uint64_t LoopbackClient::parse_node_name(std::string_view name) {
  uint64_t node_id = 0;
  if (name.starts_with(kNodeNamePrefix)) {
    std::from_chars(name.begin() + kNodeNamePrefix.size(), name.end(), node_id);
  }
  return node_id;
}

Result<void> LoopbackClient::probe_directory_lock(const DirectoryPath& path, uint64_t node_id,
                                                  const std::stop_token& stop_token) {
  NodeThread* thread = take_node_thread();
  if (thread == nullptr) return make_error(EWOULDBLOCK);
  // The kernel would make a second lookup of one name wait for the first.
  const std::string name =
      fmt::format("{}-{}", make_node_name(node_id), thread->thread.get_thread_id());
  return run_probe(*thread, path, name, stop_token);
}

bool LoopbackClient::probe_name(const DirectoryPath& path, const std::string& name,
                                const std::stop_token& stop_token) {
  NodeThread* thread = take_node_thread();
  if (thread == nullptr) return false;
  const Result<void> result = run_probe(*thread, path, name, stop_token);
  return result || result.error().code == ESTALE;
}

Result<void> LoopbackClient::run_probe(NodeThread& thread, const DirectoryPath& path,
                                       const std::string& name, const std::stop_token& stop_token) {
  constexpr std::chrono::microseconds kPollInterval{500};
  constexpr int kMaxSleepingPollCount = 4;
  const uint32_t thread_id = thread.thread.get_thread_id();
  auto result = start_task(thread.thread, [state = thread.state, path, name] {
    Result<void> outcome =
        state->mount.open_path(path).and_then([&](const FileDescriptor& directory) -> Result<void> {
          const auto status = get_cached_status(directory.get(), name);
          return !status && status.error().code == ENOENT ? Result<void>() : make_error(ESTALE);
        });
    state->is_busy = false;
    return outcome;
  });
  DeadlockTimer timer = start_timer(stop_token);
  for (int poll_count = 0; result.wait_for(kPollInterval) != std::future_status::ready;) {
    poll_count = is_thread_sleeping_uninterruptibly(thread_id) ? poll_count + 1 : 0;
    if (poll_count >= kMaxSleepingPollCount) return make_error(EWOULDBLOCK);
    TRY(timer.check_expiry());
  }
  return result.get();
}

Result<void> LoopbackClient::resolve_path(const DirectoryPath& path,
                                          const std::stop_token& stop_token) {
  return run_directory_task(stop_token, [path](State& state) {
    return state.open_path(path).map([](const FileDescriptor&) {});
  });
}

Result<void> LoopbackClient::open_directory(uint64_t key, const DirectoryPath& path,
                                            uint32_t serial_number, uint64_t node_id,
                                            uint32_t thread_id, const std::stop_token& stop_token) {
  return open_descriptor(std::bind_front(&LoopbackClient::run_directory_task, this, stop_token),
                         key, path, serial_number, node_id, thread_id);
}

Result<void> LoopbackClient::open_descriptor(
    const std::function<Result<void>(StateTask)>& run_state_task, uint64_t key,
    const DirectoryPath& path, uint32_t serial_number, uint64_t node_id, uint32_t thread_id) const {
  const auto open_target = [=](const FileDescriptor& target) -> Result<FileDescriptor> {
    if (TRY(get_cached_status(target.get(), "")).stx_ino != serial_number)
      return make_error(ESTALE);
    return open_directory_node(target, node_id);
  };
  Result<void> result = run_state_task([=](State& state) -> Result<void> {
    if (state.descriptors.contains(key)) return {};
    state.clone_mount();
    state.descriptors[key] = TRY(state.open_path(path).and_then(open_target)).release();
    return {};
  });
  if (result || result.error().is_outage || result.error().code == ETIMEDOUT ||
      result.error().code == EINTR) {
    return result;
  }
  const auto directories = TRY(ThreadDirectories::open(thread_id, state_->device_number));
  return run_state_task([=, links = directories.get_links()](State& state) -> Result<void> {
    std::optional<FileDescriptor> directory = state.search_directories(links, path, open_target);
    if (!directory) return result;
    state.descriptors[key] = directory->release();
    return {};
  });
}

Result<void> LoopbackClient::State::lock_descriptor(uint64_t key, int operation) {
  const auto directory = descriptors.find(key);
  if (directory == descriptors.end()) return make_error(EBADF);
  if (const auto waiter = flock_waiters.find(key);
      operation == LOCK_EX && waiter != flock_waiters.end() && !waiter->second->is_finished()) {
    return make_error(EWOULDBLOCK);
  }
  flock_waiters.erase(key);
  if (flock(directory->second, operation | LOCK_NB) == 0) return {};
  if (errno != EWOULDBLOCK) return make_error(errno);
  try {
    flock_waiters.emplace(key, std::make_shared<FlockWaiter>(directory->second));
  } catch (const std::system_error&) {
    // The next call tries again.
  }
  return make_error(EWOULDBLOCK);
}

Result<void> LoopbackClient::lock_directory(uint64_t key, int operation,
                                            const std::stop_token& stop_token) {
  return run_directory_task(stop_token,
                            [=](State& state) { return state.lock_descriptor(key, operation); });
}

std::future<Result<void>> LoopbackClient::start_locking_directory(uint64_t key) {
  return start_task(thread_,
                    [key, state = state_] { return state->lock_descriptor(key, LOCK_EX); });
}

Result<void> LoopbackClient::lock_directory_in_outage(uint64_t key, const DirectoryPath& path,
                                                      uint32_t serial_number, uint64_t node_id,
                                                      uint32_t thread_id,
                                                      const std::stop_token& stop_token) {
  const auto run_state_task = std::bind_front(&LoopbackClient::run_outage_task, this, stop_token);
  const auto open_by_handle = [=](State& state) -> Result<void> {
    if (state.descriptors.contains(key)) return {};
    state.clone_mount();
    const FileDescriptor root = TRY(state.open_root());
    state.descriptors[key] = TRY(open_directory_node(root, node_id)).release();
    return {};
  };
  if (!run_state_task(open_by_handle))
    TRY(open_descriptor(run_state_task, key, path, serial_number, node_id, thread_id));
  return run_state_task([key](State& state) { return state.lock_descriptor(key, LOCK_EX); });
}

Result<void> LoopbackClient::close_outage_directory(uint64_t key,
                                                    const std::stop_token& stop_token) {
  return run_outage_task(stop_token, [key](State& state) -> Result<void> {
    state.close_descriptor(key);
    return {};
  });
}

Result<void> LoopbackClient::close_directory(uint64_t key, const std::stop_token& stop_token) {
  return run_directory_task(stop_token, [key](State& state) -> Result<void> {
    state.close_descriptor(key);
    return {};
  });
}

Result<void> LoopbackClient::State::use_file(uint64_t node_id,
                                             const std::function<Result<void>(int)>& action) {
  const auto open_and_run = [&]() -> Result<void> {
    if (!descriptors.contains(node_id)) {
      clone_mount();
      const FileDescriptor root = TRY(open_path({}));
      const int file = openat(root.get(), make_node_path(node_id).c_str(), O_RDONLY | O_NONBLOCK);
      if (file < 0) return make_error(errno);
      descriptors[node_id] = file;
    }
    return action(descriptors[node_id]);
  };
  Result<void> result = open_and_run();
  if (!result || private_root < 0) close_descriptor(node_id);
  return result;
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
  const auto close_descriptor = [node_id](const std::shared_ptr<State>& state) -> Result<void> {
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

// Each reconfiguration shrinks the superblock's entry cache. This one changes no option.
void LoopbackClient::drop_unused_entries() {
  if (!shrinking_thread_) shrinking_thread_.emplace("fuse-shrink", -1);
  shrinking_thread_->start_task([state = State{state_->mount_point, state_->device_number,
                                               state_->device}]() -> Result<void> {
    const FileDescriptor context(fspick(TRY(state.open_root()).get(), "", FSPICK_EMPTY_PATH));
    fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0);
    return {};
  });
}

}  // namespace poolfs::fuse
