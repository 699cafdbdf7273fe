#include "frontend/fuse/loopback/private_mount.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>

#include "common/os/mount_info.h"
#include "common/thread/interruptible_sleep.h"

namespace poolfs::fuse {
namespace {

constexpr std::chrono::milliseconds kHandlePollInterval{20};

// The child shares the descriptor table, and replaces `root` with the copy. It makes only system
// calls, since other threads may hold locks at the time of the clone().
Result<FileDescriptor> clone_mount_in_child(const KernelMount& mount) {
  const char* path = mount.get_mount_point().c_str();
  FileDescriptor root(open("/", O_PATH | O_CLOEXEC));
  const long child_pid = syscall(SYS_clone, CLONE_FILES | CLONE_NEWUSER | CLONE_NEWNS, 0, 0, 0, 0);
  if (child_pid < 0) return make_system_error("cannot create a user namespace");
  if (child_pid == 0) {
    const int copy = clone_mount(AT_FDCWD, path);
    const int status = copy >= 0 && syscall(SYS_dup3, copy, root.get(), O_CLOEXEC) >= 0 ? 0 : errno;
    syscall(SYS_close, copy);
    syscall(SYS_exit, status);
  }
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(static_cast<pid_t>(child_pid), &status, __WALL));
  if (read_device_number(fmt::format("/proc/self/fd/{}", root.get())) == mount.get_device_number())
    return root;
  return make_error(WEXITSTATUS(status) != 0 ? WEXITSTATUS(status) : EXDEV,
                    "cannot copy the mount in a user namespace");
}

// Also true if the table cannot be read.
bool is_in_mount_table(dev_t device_number) {
  std::ifstream table(kMountInfoPath);
  for (std::string line; std::getline(table, line);) {
    if (MountInfo(line).device == device_number) return true;
  }
  return !table.eof();
}

}  // namespace

int clone_mount(int directory, const char* path) {
  const int tree = open_tree(directory, path, AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (tree < 0) return -1;
  // Unlike a lookup of ".", this sends no request.
  const int root = open_tree(tree, "", AT_EMPTY_PATH | OPEN_TREE_CLOEXEC);
  // This detaches the copy, so that no mount propagates into it.
  syscall(SYS_close, tree);
  return root;
}

PrivateMount::PrivateMount(const KernelMount& mount, bool is_needed) : mount_(mount) {
  if (!is_needed) return;
  const Result<FileDescriptor> root =
      geteuid() == 0 ? open_private_mount(mount.get_device()) : clone_mount_in_child(mount);
  if (!root) {
    spdlog::info("the daemon has no private mount, so an unmount can briefly give EBUSY: {}",
                 describe_error(root.error()));
    return;
  }
  root_ = root->get();
  owner_thread_.emplace("fuse-mount", root_);
  root_link_ = fmt::format("/proc/self/task/{}/fd/{}", owner_thread_->get_thread_id(), root_);
}

void PrivateMount::close_after_unmount(const std::function<bool()>& has_open_handle,
                                       const std::stop_token& stop_token) {
  if (!owner_thread_) return;
  pthread_setname_np(pthread_self(), "fuse-unmount");
  const FileDescriptor table(open(kMountInfoPath, O_RDONLY | O_CLOEXEC));
  const FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  const std::stop_callback on_stop(stop_token, [&] { eventfd_write(stop_event.get(), 1); });
  std::array<pollfd, 2> events{{{table.get(), POLLPRI, 0}, {stop_event.get(), POLLIN, 0}}};
  // The timeout covers a descriptor that could not be opened, and a late was_attached().
  constexpr int kTimeoutMilliseconds = 1000;
  while (!stop_token.stop_requested() &&
         (!mount_.was_attached() || is_in_mount_table(mount_.get_device_number()))) {
    poll(events.data(), events.size(), kTimeoutMilliseconds);
  }
  while (geteuid() != 0 && has_open_handle() &&
         sleep_unless_stopped(kHandlePollInterval, stop_token)) {
  }
  // The last close waits for the kernel's notifications, so it must not run on a joined thread.
  owner_thread_->start_task([root = root_] {
    close(root);
    return Result<void>();
  });
}

}  // namespace poolfs::fuse
