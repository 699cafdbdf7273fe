#include "frontend/fuse/session/connection_control.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace poolfs::fuse {
namespace {

constexpr uint32_t kSuspensionWaiterCount = kMaxBackgroundRequestCount / 2;

// Root gets a private instance of the control file system, which need not be mounted anywhere.
FileDescriptor open_control_directory() {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (context.is_valid() &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  }
  return FileDescriptor(open("/sys/fs/fuse/connections", O_PATH | O_DIRECTORY | O_CLOEXEC));
}

// The kernel lowers the limit in the reply to FUSE_INIT to this, unless the daemon is root.
uint32_t read_user_background_limit() {
  uint32_t limit = 0;
  std::ifstream("/sys/module/fuse/parameters/max_user_bgreq") >> limit;
  return limit > 0 ? limit : kMaxBackgroundRequestCount;
}

}  // namespace

Result<FileDescriptor> open_control_file(int device, dev_t device_number, std::string_view name) {
  const std::string path = fmt::format("{}/{}", minor(device_number), name);
  FileDescriptor file(openat(open_control_directory().get(), path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error("/sys/fs/fuse/connections/" + path);
  // Once this connection has ended, its device number and so `file` may be another mount's.
  pollfd connection{.fd = device, .events = 0, .revents = 0};
  if (poll(&connection, 1, 0) > 0 && (connection.revents & POLLERR) != 0) {
    return make_error(ENOTCONN);
  }
  return file;
}

uint16_t choose_background_limit(const KernelMount& mount) {
  return open_control_file(mount.get_device(), mount.get_device_number(), "max_background")
             ? kMaxBackgroundRequestCount
             : UINT16_MAX;
}

BackgroundLimit::BackgroundLimit(const KernelMount& mount)
    : device_(mount.get_device()),
      device_number_(mount.get_device_number()),
      is_adjustable_(choose_background_limit(mount) == kMaxBackgroundRequestCount),
      limit_(is_adjustable_ ? kMaxBackgroundRequestCount : read_user_background_limit()) {}

bool BackgroundLimit::is_exhausted() {
  const std::scoped_lock lock(mutex_);
  return waiter_count_ >= limit_ / 2;
}

void BackgroundLimit::add_waiter() {
  const std::scoped_lock lock(mutex_);
  if (++waiter_count_ == kSuspensionWaiterCount) set_limit(UINT16_MAX);
}

void BackgroundLimit::remove_waiter() {
  const std::scoped_lock lock(mutex_);
  if (waiter_count_-- == kSuspensionWaiterCount) set_limit(kMaxBackgroundRequestCount);
}

// The kernel applies the limit to its queue at the next background request, at the latest at the
// RELEASE of a handover that has timed out.
void BackgroundLimit::set_limit(uint16_t request_count) {
  if (!is_adjustable_) return;
  const Result<void> result = [&]() -> Result<void> {
    if (!limit_file_.is_valid()) {
      limit_file_ = TRY(open_control_file(device_, device_number_, "max_background"));
    }
    for (uint32_t limit = request_count; limit >= kMaxBackgroundRequestCount; limit /= 2) {
      const std::string text = std::to_string(limit);
      if (write(limit_file_.get(), text.data(), text.size()) >= 0) {
        limit_ = limit;
        return {};
      }
      // Without CAP_SYS_ADMIN, a value above fuse.max_user_bgreq gives EINVAL.
      if (errno != EINVAL) break;
    }
    return make_system_error("write");
  }();
  if (result || std::exchange(has_logged_failure_, true)) return;
  spdlog::warn(
      "cannot set max_background to {}: {}; readaheads can block a mapping lock's handover",
      request_count, describe_error(result.error()));
}

}  // namespace poolfs::fuse
