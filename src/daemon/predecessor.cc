#include "daemon/predecessor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

#include <fstream>

#include "common/net/socket_address.h"
#include "common/os/mount_info.h"
#include "daemon/daemon_process.h"
#include "frontend/mount_api/ioctl.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};
// A running daemon must get the time to answer also with `--replace-timeout 0s`.
constexpr std::chrono::milliseconds kMinAnswerTimeout{10'000};

// Returns the ID that mountinfo has for the mount of `path`, without a request to any daemon.
Result<long> read_mount_id(const std::filesystem::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0)
    return make_system_error(path.native());
  return static_cast<long>(status.stx_mnt_id);
}

// A child sends the request, since not even SIGKILL ends one that a paused daemon has received.
Result<void> wait_for_answer(const std::filesystem::path& mount_point,
                             std::chrono::milliseconds timeout,
                             const FileDescriptor& termination_event) {
  const auto probe = TRY(ChildProcess::spawn({"stat", "--cached=never", "--", mount_point / "."}));
  const auto deadline = std::chrono::steady_clock::now() + std::max(timeout, kMinAnswerTimeout);
  while (!probe->wait_for_exit(kPollInterval)) {
    if (std::chrono::steady_clock::now() >= deadline || wait_for_event(termination_event, {})) {
      return make_error(
          ETIMEDOUT, "the daemon of {} does not answer; resume it, or kill it and omit --replace",
          mount_point.native());
    }
  }
  return {};
}

Result<fuse::DaemonInfo> send_claim(const std::filesystem::path& mount_point) {
  const FileDescriptor root(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  fuse::DaemonInfo info;
  if (!root.is_valid() || ioctl(root.get(), fuse::kClaimMountIoctl, &info) != 0) {
    if (errno != EALREADY) return make_system_error("cannot replace " + mount_point.native());
    return make_error(EALREADY, "another daemon is waiting to replace {}", mount_point.native());
  }
  if (info.successor_pid == getpid()) return info;
  return make_error(ESRCH, "the daemon of {} is in another PID namespace", mount_point.native());
}

// systemd would otherwise stop the unit when the predecessor exits.
void become_main_process() {
  if (getenv("NOTIFY_SOCKET") == nullptr) return;
  const Result<ProcessResult> result =
      run_process({"systemd-notify", fmt::format("--pid={}", getpid())}, std::chrono::minutes(1));
  if (result && result->exit_status == 0) return;
  spdlog::error("systemd-notify failed: {}",
                result ? result->standard_error : describe_error(result.error()));
}

}  // namespace

Result<Predecessor> Predecessor::claim_mount(const std::filesystem::path& mount_point,
                                             std::chrono::milliseconds timeout) {
  if (!fuse::KernelMount::can_attach_beneath()) {
    return make_error(EOPNOTSUPP, "--replace needs root and Linux 6.5");
  }
  Predecessor predecessor;
  predecessor.termination_event_ = TRY(open_termination_event());
  TRY(wait_for_answer(mount_point, timeout, predecessor.termination_event_));
  std::error_code error;
  predecessor.mount_point_ = canonical(mount_point, error);
  if (error) return make_error(error.value(), "{}: {}", mount_point.native(), error.message());
  if (!fuse::list_poolfs_mounts().contains(predecessor.mount_point_)) {
    return make_error(EINVAL, "{} is not a poolfs mount; omit --replace", mount_point.native());
  }
  predecessor.device_number_ = fuse::read_device_number(predecessor.mount_point_);
  if (predecessor.device_number_ == 0) {
    return make_error(EINVAL, "{} is not the root of its pool", mount_point.native());
  }
  predecessor.mount_id_ = TRY(read_mount_id(predecessor.mount_point_));
  // Before the claim, at which the old daemon applies a remount for the last time.
  predecessor.restrictions_ = TRY(predecessor.read_restrictions());
  const fuse::DaemonInfo info = TRY(send_claim(predecessor.mount_point_));
  predecessor.pool_id_ = info.pool_id;
  predecessor.pid_ = info.pid;
  predecessor.process_ = TRY(ProcessHandle::open(info.pid));
  for (const int listener : std::span(info.listeners).first(info.listener_count)) {
    add_inherited_listener(TRY(predecessor.process_.copy_descriptor(listener)));
  }
  return predecessor;
}

Result<Predecessor::Restrictions> Predecessor::read_restrictions() const {
  std::ifstream lines(kMountInfoPath);
  for (std::string line; std::getline(lines, line);) {
    if (const MountInfo mount(line); mount.id == mount_id_) {
      // The new mount would have no ID mapping, so every file would seem to change its owner.
      if (mount.options.find("idmapped") != std::string_view::npos) {
        return make_error(EINVAL,
                          "{} is an id-mapped mount; replace the mount that it was made from",
                          mount_point_.native());
      }
      return Restrictions{
          .is_superblock_read_only = mount.is_superblock_read_only,
          .is_read_only = mount.is_read_only,
          .is_no_execute = mount.options.find("noexec") != std::string_view::npos,
          .is_no_symlink_follow = mount.options.find("nosymfollow") != std::string_view::npos};
    }
  }
  return make_error(ENOENT, "{} does not list {}", kMountInfoPath, mount_point_.native());
}

// A copy of the pool has the same ID, but the predecessor is not among its hosts.
Result<void> Predecessor::check_same_pool(const FileSystem& file_system, const PoolStatus& status,
                                          const std::string& pool_location) const {
  const auto is_predecessor = [&](const HostStatus& host) {
    return std::cmp_equal(host.pid, pid_) &&
           (host.state == HostState::kLive || host.state == HostState::kExpired);
  };
  if (file_system.get_pool_id() == pool_id_ && std::ranges::any_of(status.hosts, is_predecessor))
    return {};
  return make_error(EINVAL, "{} is a mount of another pool than {}; unmount it, and omit --replace",
                    mount_point_.native(), pool_location);
}

void Predecessor::add_restrictions(fuse::KernelMountOptions& options) const {
  options.is_read_only |= restrictions_.is_superblock_read_only;
  options.is_mount_point_read_only |= restrictions_.is_read_only;
  options.is_no_execute |= restrictions_.is_no_execute;
  options.is_no_symlink_follow |= restrictions_.is_no_symlink_follow;
}

Result<void> Predecessor::check_restrictions_unchanged() const {
  if (TRY(read_restrictions()) == restrictions_) return {};
  return make_error(
      EAGAIN, "{} keeps its daemon, since it has been remounted meanwhile; repeat the command",
      mount_point_.native());
}

Result<void> Predecessor::wait_until_unused(std::chrono::milliseconds timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (bool is_first_attempt = true; is_mounted();) {
    // This only marks an unused mount, with EAGAIN. is_mounted() clears any earlier mark.
    if (umount2(mount_point_.c_str(), MNT_EXPIRE) == 0 || errno != EBUSY) return {};
    if (std::exchange(is_first_attempt, false)) {
      spdlog::info("waiting until no program uses {:?}", mount_point_.native());
    }
    if (std::chrono::steady_clock::now() >= deadline ||
        wait_for_event(termination_event_, kPollInterval)) {
      return make_error(
          EBUSY,
          "{0} keeps its daemon, since it is in use or has a mount below it; see `fuser -vm {0}`",
          mount_point_.native());
    }
  }
  return make_error(ENOENT, "{} has been unmounted meanwhile", mount_point_.native());
}

Result<void> Predecessor::retire_daemon(std::chrono::milliseconds timeout) const {
  become_main_process();
  process_.send_signal(kRetirementSignal);
  shut_down_inherited_listeners();
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (int flags = 0; is_mounted();) {
    if (umount2(mount_point_.c_str(), flags) == 0) break;
    if (errno != EBUSY) return make_system_error("cannot unmount " + mount_point_.native());
    if (wait_for_event(termination_event_, kPollInterval)) {
      // Consume the signal, which would otherwise end the only mount that remains.
      signalfd_siginfo signal_info{};
      std::ignore = read(termination_event_.get(), &signal_info, sizeof(signal_info));
    } else if (std::chrono::steady_clock::now() < deadline) {
      continue;
    }
    spdlog::warn("detaching the old mount of {:?}, which a program has begun to use",
                 mount_point_.native());
    flags = MNT_DETACH;
  }
  return {};
}

}  // namespace poolfs
