#include "frontend/fuse/loopback/page_invalidator.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "common/os/child_process.h"
#include "frontend/fuse/loopback/timed_task.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/session/connection_control.h"

namespace poolfs::fuse {

PageInvalidator::PageInvalidator(const KernelMount& mount)
    : device_(mount.get_device()),
      device_number_(mount.get_device_number()),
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
  const auto task = [=, device = device_] {
    // This fails only if the kernel has evicted the inode or ended the connection.
    Result<void> result = invalidate_pages(device, node_id, offset, size);
    --*counter;
    return result;
  };
  thread_.start_task(task);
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
