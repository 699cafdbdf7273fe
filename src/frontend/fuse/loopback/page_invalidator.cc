#include "frontend/fuse/loopback/page_invalidator.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <condition_variable>
#include <set>

#include "common/os/child_process.h"
#include "frontend/fuse/loopback/timed_task.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/session/connection_control.h"
#include "poolfs/types.h"

namespace poolfs::fuse {
namespace {

// Each extension into a waiting page keeps its thread until that page's READ ends. The limit allows
// one for each size within a page.
constexpr uint32_t kMaxExtensionCount = kBlockSize;
constexpr std::chrono::microseconds kExtensionPollInterval{200};

}  // namespace

// The kernel waits for each locked page of a range, and nothing ends that wait. So a worker sends
// the notification, and is replaced if a READ of its range begins to wait. The tasks share this
// object, since they can outlive the PageInvalidator.
class PageInvalidator::RangeInvalidator : public std::enable_shared_from_this<RangeInvalidator> {
 public:
  explicit RangeInvalidator(int device) : device_(device), worker_(create_worker()) {}

  void add_waiting_page(uint64_t node_id, uint64_t offset) {
    const std::scoped_lock lock(mutex_);
    waiting_pages_.emplace(node_id, offset);
    state_changed_.notify_one();
  }

  void remove_waiting_page(uint64_t node_id, uint64_t offset) {
    const std::scoped_lock lock(mutex_);
    waiting_pages_.erase(waiting_pages_.find({node_id, offset}));
  }

  bool has_waiting_page(uint64_t node_id, uint64_t offset) {
    const std::scoped_lock lock(mutex_);
    return find_waiting_page(node_id, offset) != UINT64_MAX;
  }

  // One thread calls this.
  void invalidate_range(uint64_t node_id, uint64_t offset, uint64_t end) {
    std::unique_lock lock(mutex_);
    while (offset < end) {
      const uint64_t part_end = std::min(end, find_waiting_page(node_id, offset));
      if (part_end <= offset) {
        offset = part_end + kBlockSize;
      } else if (invalidate_part(node_id, offset, part_end, lock)) {
        offset = part_end;
      }
    }
  }

 private:
  // Returns null if no thread can be created.
  std::unique_ptr<UnsharedFilesThread> try_create_worker() const try {
    return create_worker();
  } catch (const std::system_error&) {
    return nullptr;
  }

  std::unique_ptr<UnsharedFilesThread> create_worker() const {
    return std::make_unique<UnsharedFilesThread>("fuse-drop", device_);
  }

  // Returns the offset of the first waiting page that ends after `offset`, or UINT64_MAX.
  uint64_t find_waiting_page(uint64_t node_id, uint64_t offset) const {
    const auto page = waiting_pages_.lower_bound({node_id, offset - offset % kBlockSize});
    return page != waiting_pages_.end() && page->first == node_id ? page->second : UINT64_MAX;
  }

  // Returns false if the worker has been replaced.
  bool invalidate_part(uint64_t node_id, uint64_t offset, uint64_t end,
                       std::unique_lock<std::mutex>& lock) {
    const auto is_finished = std::make_shared<bool>(false);
    worker_->start_task([=, self = shared_from_this()] {
      // This fails only if the kernel has evicted the inode or ended the connection.
      Result<void> result = invalidate_pages(self->device_, node_id, offset, end - offset);
      const std::scoped_lock worker_lock(self->mutex_);
      *is_finished = true;
      self->state_changed_.notify_one();
      return result;
    });
    while (true) {
      state_changed_.wait(lock,
                          [&] { return *is_finished || find_waiting_page(node_id, offset) < end; });
      if (*is_finished) return true;
      if (auto worker = try_create_worker()) {
        worker_ = std::move(worker);
        return false;
      }
      state_changed_.wait_for(lock, DeadlockTimer::kInterval);
    }
  }

  const int device_;
  std::unique_ptr<UnsharedFilesThread> worker_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::multiset<std::pair<uint64_t, uint64_t>> waiting_pages_;  // Node IDs and offsets.
};

PageInvalidator::PageInvalidator(const KernelMount& mount)
    : device_(mount.get_device()),
      device_number_(mount.get_device_number()),
      range_invalidator_(std::make_shared<RangeInvalidator>(device_)),
      thread_("fuse-invalidate", device_),
      handover_thread_("fuse-handover", device_) {}

PageInvalidator::~PageInvalidator() {
  watchdog_input_.reset();
  if (watchdog_pid_ != 0) waitpid(watchdog_pid_, nullptr, 0);
}

void PageInvalidator::ensure_watchdog() {
  std::call_once(watchdog_start_, [this] {
    if (const Result<void> result = start_watchdog(); !result) {
      spdlog::warn("{}; after a kill of the daemon, this mount may need `umount --force`",
                   describe_error(result.error()));
    }
  });
}

Result<void> PageInvalidator::invalidate_name(uint64_t parent_id, const std::string& name,
                                              const std::stop_token& stop_token) {
  ensure_watchdog();
  const auto task = [=, device = device_] { return invalidate_entry(device, parent_id, name); };
  const Result<void> result = thread_.run_task(task, stop_token);
  return !result && result.error().code == ENOENT ? Result<void>() : result;
}

void PageInvalidator::start_invalidation(uint64_t node_id, uint64_t offset, uint64_t size,
                                         const Counter& counter) {
  ensure_watchdog();
  ++*counter;
  thread_.start_task([=, invalidator = range_invalidator_] {
    invalidator->invalidate_range(node_id, offset, offset + size);
    --*counter;
    return Result<void>();
  });
}

void PageInvalidator::add_waiting_page(uint64_t node_id, uint64_t offset) {
  range_invalidator_->add_waiting_page(node_id, offset);
}

void PageInvalidator::remove_waiting_page(uint64_t node_id, uint64_t offset) {
  range_invalidator_->remove_waiting_page(node_id, offset);
}

bool PageInvalidator::has_waiting_page(uint64_t node_id, uint64_t size) const {
  return range_invalidator_->has_waiting_page(node_id, size);
}

void PageInvalidator::extend_cached_size(uint64_t node_id, uint64_t size,
                                         const std::function<Result<FileDescriptor>()>& open_mount,
                                         const std::function<bool()>& is_extended) {
  if (*extension_count_ >= kMaxExtensionCount && has_waiting_page(node_id, size - 1)) return;
  ensure_watchdog();
  std::optional<UnsharedFilesThread> thread;
  try {
    thread.emplace("fuse-extend", device_);
  } catch (const std::system_error&) {
    return;
  }
  ++*extension_count_;
  const auto result = start_task(*thread, [=, device = device_, count = extension_count_] {
    const Result<FileDescriptor> mount = open_mount();
    Result<void> outcome = extend_file(device, node_id, size);
    --*count;
    return outcome;
  });
  while (result.wait_for(kExtensionPollInterval) != std::future_status::ready && !is_extended()) {
  }
}

Result<void> PageInvalidator::wait_for_invalidations(
    const std::stop_token& stop_token, std::optional<std::chrono::milliseconds> timeout) {
  return thread_.run_task([] { return Result<void>(); }, stop_token, timeout);
}

Result<void> PageInvalidator::invalidate_for_handover(uint64_t node_id, uint64_t offset,
                                                      uint64_t size, DeadlockTimer& timer) {
  ensure_watchdog();
  auto result = start_task(handover_thread_, [=, device = device_] {
    return invalidate_pages(device, node_id, offset, size);
  });
  TRY(wait_for_task(result, timer));
  return result.get();
}

Result<void> PageInvalidator::start_watchdog() {
  const Result<FileDescriptor> abort_file = open_control_file(device_, device_number_, "abort");
  if (!abort_file && abort_file.error().code == ENOTCONN) return {};
  if (!abort_file) return tl::make_unexpected(abort_file.error());
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  watchdog_input_.reset(pipe_ends[1]);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, read_end.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, abort_file->get(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO);
  // A signal to the daemon's process group must not end the watchdog.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const std::vector<std::string> command = {"/bin/sh", "-c",
                                            "trap '' HUP INT TERM; read -r line; echo 1"};
  errno = posix_spawn(&watchdog_pid_, command[0].c_str(), &actions, &attributes,
                      make_argument_vector(command).data(), environ);
  Result<void> result = errno == 0 ? Result<void>() : make_system_error(command[0]);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return result;
}

}  // namespace poolfs::fuse
