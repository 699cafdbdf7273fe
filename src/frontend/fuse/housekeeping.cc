// The mount's periodic work. What waits for the pool or the kernel has a thread of its own.
#include <spdlog/spdlog.h>

#include <future>
#include <unordered_map>
#include <unordered_set>

#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

constexpr std::chrono::milliseconds kTickInterval{250};
// Most files are closed before their first update.
constexpr uint64_t kTicksPerUpdate = 2;

// Runs the periodic updates, one at a time for each file. An update can wait for the page of a READ
// that waits for another host, so that of such a file gets its own thread.
class FileUpdateRunner {
 public:
  void run_update(const FileNode& file, const std::function<void()>& update) {
    if (updates_.contains(&file)) return;
    if (file.waiting_read_count == 0) {
      update();
      return;
    }
    try {
      updates_.emplace(&file, std::async(std::launch::async, update));
    } catch (const std::system_error& error) {
      spdlog::debug("the update of node {} is postponed: {}", file.node_id, error.what());
    }
  }

  void remove_finished_updates() {
    std::erase_if(updates_, [](const auto& entry) {
      return entry.second.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
  }

 private:
  std::unordered_map<const FileNode*, std::future<void>> updates_;
};

using FileSet = std::unordered_set<std::shared_ptr<FileNode>>;

// With many open files, the updates of each partition take at most a tenth of the time.
CachedSize::Clock::duration compute_pause(CachedSize::Clock::duration work_duration) {
  return std::min<CachedSize::Clock::duration>(9 * work_duration, std::chrono::seconds(10));
}

// Periodic work that may wait for a partition. It has its own thread for each run, so that a
// stalled partition delays no other work.
class UpdateTask {
 public:
  bool is_idle() const {
    return !run_.valid() || run_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  // Requires is_idle(). If no thread can start, the caller runs `work`.
  void start_run(const std::function<void()>& work, const std::stop_token& stop_token) {
    try {
      run_ = std::async(std::launch::async, [stop_token, own_work = work]() mutable {
        const auto start_time = CachedSize::Clock::now();
        std::exchange(own_work, {})();
        sleep_unless_stopped(compute_pause(CachedSize::Clock::now() - start_time), stop_token);
      });
    } catch (const std::system_error&) {
      work();
    }
  }

 private:
  std::future<void> run_;
};

struct PartitionUpdates {
  FileSet due_files;
  FileUpdateRunner runner;
  UpdateTask task;  // Uses `runner`.
};

}  // namespace

void PoolHandler::run_housekeeping(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-cleanup");
  size_t busy_node_count = 0;
  while (sleep_unless_stopped(kTickInterval, stop_token)) {
    retry_inode_references_.advance_tick(
        [this](uint32_t thread_id) { return threads_.has_stalled_request(thread_id); });
    threads_.advance_tick();
    mapped_reads_.advance_tick();
    remount_monitor_.apply_mount_mode();
    drop_idle_nodes(busy_node_count);
    for (const auto& handle : handles_.select_handles(
             [](const Handle& handle) { return handle.closing_tick_count > 0; })) {
      const std::scoped_lock lock(handle->closing_mutex);
      if (--handle->closing_tick_count > 0) continue;
      // After another failure, conflicting requests wait for their timeout.
      const Result<void> result =
          MountSupport::set_closing(handle->file, {.stop_token = stop_token}, false);
      if (!result && result.error().is_outage) handle->closing_tick_count = 1;
    }
  }
}

// A kernel that refuses the notification can only drop all unused entries, with the cached content
// of sealed subtrees, so that waits for many idle nodes. `busy_node_count` bounds the idle nodes
// that the kernel has kept despite the previous request.
void PoolHandler::drop_idle_nodes(size_t& busy_node_count) {
  busy_node_count = std::min(busy_node_count, nodes_.count_nodes());
  const std::vector<uint64_t> idle_nodes = nodes_.collect_idle_nodes();
  if (idle_nodes.empty() || prune_nodes(device_, idle_nodes) ||
      idle_nodes.size() <= busy_node_count + max_idle_node_count_) {
    return;
  }
  client_.drop_unused_entries();
  busy_node_count = idle_nodes.size();
}

void PoolHandler::run_unmount_detection(const std::stop_token& stop_token) {
  const auto has_open_handle = [this] {
    return !handles_.select_handles([](const Handle&) { return true; }).empty();
  };
  client_.get_private_mount().close_after_unmount(has_open_handle, stop_token);
}

void PoolHandler::run_mapping_updates(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-mappings");
  const PrepareWait prepare_wait = [&] { return stop_token; };
  while (sleep_unless_stopped(kTickInterval, stop_token)) {
    std::ignore = file_cache_.save_retained_stores(std::nullopt, prepare_wait);
    std::ignore = file_cache_.yield_mapping_locks(prepare_wait);
  }
  // This logs what the unmount loses.
  file_cache_.save_or_discard_retained_stores(prepare_wait);
}

// For the programs that use the kernel's cached state without sending a request.
void PoolHandler::run_kernel_updates(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-update");
  const uint32_t partition_count = MountSupport::get_partition_count(file_system_);
  std::vector<PartitionUpdates> partitions(partition_count);
  UpdateTask repair_task;
  const auto run_work = [&](UpdateTask& task, const std::function<void()>& work) {
    partition_count == 1 ? work() : task.start_run(work, stop_token);
  };
  CachedSize::Clock::time_point pause_end;
  uint64_t incarnation = 0;
  while (sleep_unless_stopped(kTickInterval, stop_token)) {
    if (CachedSize::Clock::now() < pause_end) {
      // A rejoin ends the pause, since only an update restores the marks of programs.
      const auto latest = MountSupport::get_incarnation(file_system_, {.stop_token = stop_token});
      if (!latest || std::exchange(incarnation, *latest) == *latest) continue;
    }
    const auto start_time = CachedSize::Clock::now();
    for (const auto& handle : handles_.select_handles([](Handle& handle) {
           return handle.node && ++handle.age_in_ticks % kTicksPerUpdate == 0;
         })) {
      const uint32_t index = MountSupport::get_home_partition(file_system_, handle->node->inode);
      partitions[index].due_files.insert(handle->node);
    }
    for (PartitionUpdates& updates : partitions) {
      if (!updates.task.is_idle()) continue;
      updates.runner.remove_finished_updates();
      if (updates.due_files.empty()) continue;
      const auto update_files = [this, &updates, &stop_token,
                                 files = std::exchange(updates.due_files, {})] {
        for (const auto& file : files) {
          // A request that depends on the same state reports the error.
          updates.runner.run_update(*file, [this, &stop_token, file] {
            std::ignore = update_open_file(*file, stop_token);
          });
        }
      };
      run_work(updates.task, update_files);
    }
    if (repair_task.is_idle())
      run_work(repair_task, [&] { std::ignore = paths_.repair_some_nodes(stop_token); });
    const auto end_time = CachedSize::Clock::now();
    pause_end = end_time + compute_pause(end_time - start_time);
  }
}

Result<void> PoolHandler::update_open_file(FileNode& file, const std::stop_token& stop_token) {
  if (file.handle_count == 0) return {};
  const PrepareWait prepare_wait = [&] { return stop_token; };
  std::ignore = restore_marks(file_system_, file, {.stop_token = stop_token});
  const uint64_t change_count = file.copy_size().get_change_count();
  const Attributes attributes =
      TRY(file_system_.get_attributes({.stop_token = stop_token}, file.inode));
  const uint64_t version = attributes.content_version;
  if (std::exchange(file.polled_version, version) != version) file.polled_version_count = 0;
  // A cached size that is too large is harmless, whereas one from the middle of another host's
  // rewrite would give a false end of the file.
  constexpr uint64_t kStableVersionCount = 3;
  const bool may_grow_again = ++file.polled_version_count < kStableVersionCount &&
                              attributes.size < file.copy_size().get_latest();
  // This host's own write may be what changed the size.
  if (may_grow_again || file.copy_size().get_change_count() != change_count) {
    return file_cache_.synchronize_pages(file, attributes, prepare_wait);
  }
  return file_cache_.synchronize_file(file, attributes, prepare_wait);
}

}  // namespace poolfs::fuse
