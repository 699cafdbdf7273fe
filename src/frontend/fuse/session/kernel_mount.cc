#include "frontend/fuse/session/kernel_mount.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstring>
#include <fstream>
#include <vector>

#include "common/os/child_process.h"
#include "common/os/descriptor_message.h"
#include "common/os/mount_info.h"
#include "common/text.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/protocol/protocol.h"

namespace poolfs::fuse {
namespace {

constexpr const char* kFileSystemType = "fuse.poolfs";

// A request gets ECONNABORTED or ECANCELED while the kernel is still tearing the connection down.
bool is_daemon_gone(const std::filesystem::path& mount_point) {
  struct statfs status {};
  return statfs(mount_point.c_str(), &status) != 0 &&
         (errno == ENOTCONN || errno == ECONNABORTED || errno == ECANCELED);
}

Result<void> run_fusermount(const std::vector<std::string>& command, int socket = -1) {
  ProcessResult result = TRY(run_process(command, std::chrono::minutes(1), socket));
  if (result.exit_status == 0) return {};
  result.standard_error.erase(result.standard_error.find_last_not_of('\n') + 1);
  return make_error(EPERM, "{}", result.standard_error);
}

Result<FileDescriptor> receive_descriptor(int socket) {
  char byte = 0;
  FileDescriptor device(DescriptorMessage::receive(socket, byte, MSG_DONTWAIT));
  if (device.is_valid()) return device;
  return make_error(EIO, "fusermount3 did not return a descriptor for /dev/fuse");
}

std::string format_access_options(const KernelMountOptions& options) {
  return fmt::format("{}{}", options.should_allow_other ? ",allow_other" : "",
                     options.has_kernel_permissions() ? ",default_permissions" : "");
}

Result<FileDescriptor> mount_with_fusermount(const std::filesystem::path& mount_point,
                                             const KernelMountOptions& options) {
  std::string option_list = "nodev,nosuid,subtype=poolfs,fsname=";
  for (const char character : options.source) {
    if (character == ',' || character == '\\') option_list += '\\';
    option_list += character;
  }
  if (options.is_read_only) option_list += ",ro";
  if (options.is_no_execute) option_list += ",noexec";
  if (options.is_no_symlink_follow) option_list += ",nosymfollow";
  option_list += format_access_options(options);

  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0) {
    return make_system_error("socketpair");
  }
  const FileDescriptor receiver(sockets[0]);
  const FileDescriptor sender(sockets[1]);
  TRY(run_fusermount({"env", fmt::format("_FUSE_COMMFD={}", ChildProcess::kSharedDescriptor),
                      "fusermount3", "-o", option_list, "--", mount_point},
                     sender.get()));
  return receive_descriptor(receiver.get());
}

Result<FileDescriptor> open_device() {
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device.is_valid()) return make_system_error("cannot open /dev/fuse");
  return device;
}

std::string format_kernel_options(const FileDescriptor& device, const KernelMountOptions& options) {
  return fmt::format("fd={},rootmode={:o},user_id={},group_id={}{}", device.get(), S_IFDIR,
                     getuid(), getgid(), format_access_options(options));
}

// Each of `parameters` is NAME or NAME=VALUE. Returns the root.
Result<FileDescriptor> create_detached_mount(const std::vector<std::string>& parameters,
                                             unsigned attributes) {
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  if (!context.is_valid()) return make_system_error("fsopen");
  for (std::string_view value : parameters) {
    const std::string name(take_field(value, '='));
    if (fsconfig(context.get(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING,
                 name.c_str(), value.empty() ? nullptr : value.data(), 0) != 0) {
      return make_system_error("cannot set the mount option " + name);
    }
  }
  if (fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return make_system_error("cannot create a superblock");
  FileDescriptor root(
      fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NODEV | MOUNT_ATTR_NOSUID | attributes));
  if (!root.is_valid()) return make_system_error("fsmount");
  return root;
}

Result<FileDescriptor> mount_directly(const std::filesystem::path& mount_point,
                                      const KernelMountOptions& options) {
  FileDescriptor device = TRY(open_device());
  const std::string option_list = format_kernel_options(device, options);
  const unsigned flags = MS_NODEV | MS_NOSUID | (options.is_read_only ? MS_RDONLY : 0) |
                         (options.is_no_execute ? MS_NOEXEC : 0) |
                         (options.is_no_symlink_follow ? MS_NOSYMFOLLOW : 0);
  if (mount(options.source.c_str(), mount_point.c_str(), kFileSystemType, flags,
            option_list.c_str()) != 0) {
    return make_system_error(fmt::format("cannot mount on {}", mount_point.native()));
  }
  return device;
}

// Unlike realpath(), this needs no attributes, which a stale mount cannot supply.
Result<std::filesystem::path> resolve_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_system_error(fmt::format("mount point {}", path.native()));
  std::error_code error;
  auto resolved =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()), error);
  if (error) return make_error(error.value(), "cannot read /proc/self/fd: {}", error.message());
  return resolved;
}

}  // namespace

dev_t read_device_number(const std::filesystem::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return 0;
  return status.stx_ino == FUSE_ROOT_ID ? makedev(status.stx_dev_major, status.stx_dev_minor) : 0;
}

std::set<std::filesystem::path> list_poolfs_mounts() {
  std::string table;
  std::getline(std::ifstream(kMountInfoPath), table, '\0');
  std::vector<MountInfo> mounts;
  // A mount is the parent of the one on top of it, which can be older and precede it in the table.
  std::set<std::pair<long, std::string_view>> covered_mounts;
  for (std::string_view lines = table; !lines.empty();) {
    const MountInfo& mount = mounts.emplace_back(take_field(lines, '\n'));
    covered_mounts.emplace(mount.parent_id, mount.escaped_mount_point);
  }
  std::set<std::filesystem::path> mount_points;
  for (const MountInfo& mount : mounts) {
    if (covered_mounts.contains({mount.id, mount.escaped_mount_point})) continue;
    // An earlier mount with the same path is below a covered ancestor.
    const std::filesystem::path path = unescape_path(mount.escaped_mount_point);
    mount_points.erase(path);
    if (mount.is_poolfs) mount_points.insert(path);
  }
  return mount_points;
}

Result<FileDescriptor> open_private_mount(int device) {
  return create_detached_mount({fmt::format("fd={}", device)}, 0);
}

Result<void> detach_mount(const std::filesystem::path& mount_point,
                          const KernelMountOptions& options) {
  if (options.should_use_fusermount) {
    return run_fusermount({"fusermount3", "-u", "-z", "--", mount_point});
  }
  if (umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  return make_system_error(fmt::format("cannot unmount {}", mount_point.native()));
}

Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& mount_point,
                                                  const KernelMountOptions& options) {
  std::filesystem::path path = TRY(resolve_directory(mount_point));
  while (list_poolfs_mounts().contains(path)) {
    if (!is_daemon_gone(path)) {
      return make_error(EBUSY, "{} is already a poolfs mount; unmount it first", path.native());
    }
    TRY(detach_mount(path, options));
    spdlog::info("removed the stale mount on {:?}", path.native());
  }
  return path;
}

Result<std::filesystem::path> find_mount_point(const std::filesystem::path& original_path,
                                               dev_t device_number) {
  if (read_device_number(original_path) == device_number) return original_path;
  // A statx() of another mount would make a concurrent umount() of it fail.
  std::ifstream table(kMountInfoPath);
  for (std::string line; std::getline(table, line);) {
    const MountInfo mount(line);
    if (mount.device != device_number) continue;
    const std::filesystem::path path = unescape_path(mount.escaped_mount_point);
    if (read_device_number(path) == device_number) return path;
  }
  return make_error(EXDEV, "no path leads to the mount that was on {}", original_path.native());
}

Result<std::unique_ptr<KernelMount>> KernelMount::create(const std::filesystem::path& mount_point,
                                                         const KernelMountOptions& options) {
  TRY(prepare_caller_inspection());
  // The kernel checks the calls of the LoopbackClient against the modes of other users' files.
  if (options.should_allow_other && geteuid() != 0 &&
      !has_effective_capability(gettid(), geteuid(), CAP_DAC_READ_SEARCH)) {
    return make_error(EPERM,
                      "--allow-other needs root or CAP_DAC_READ_SEARCH, since the daemon opens "
                      "other users' files on its own mount; user {} has neither",
                      geteuid());
  }
  FileDescriptor device =
      TRY(options.should_use_fusermount ? mount_with_fusermount(mount_point, options)
                                        : mount_directly(mount_point, options));
  return std::unique_ptr<KernelMount>(new KernelMount(mount_point, options, std::move(device)));
}

Result<std::unique_ptr<KernelMount>> KernelMount::create_detached(
    const std::filesystem::path& mount_point, const KernelMountOptions& options) {
  TRY(prepare_caller_inspection());
  FileDescriptor device = TRY(open_device());
  // Unlike mount(), fsconfig() refuses a longer string. Only the mount table shows the source.
  constexpr size_t kMaxSourceLength = 255;
  const std::string source = options.source.size() <= kMaxSourceLength
                                 ? options.source
                                 : options.source.substr(0, kMaxSourceLength - 3) + "...";
  std::vector<std::string> parameters = {"source=" + source, "subtype=poolfs",
                                         options.is_read_only ? "ro" : "rw"};
  const std::string option_list = format_kernel_options(device, options);
  for (std::string_view rest = option_list; !rest.empty();)
    parameters.emplace_back(take_field(rest, ','));
  FileDescriptor root = TRY(create_detached_mount(
      parameters,
      (options.is_read_only || options.is_mount_point_read_only ? MOUNT_ATTR_RDONLY : 0) |
          (options.is_no_execute ? MOUNT_ATTR_NOEXEC : 0) |
          (options.is_no_symlink_follow ? MOUNT_ATTR_NOSYMFOLLOW : 0)));
  return std::unique_ptr<KernelMount>(
      new KernelMount(mount_point, options, std::move(device), std::move(root)));
}

// The kernel checks the capability and the flags before the descriptors.
bool KernelMount::can_attach_beneath() {
  return move_mount(-1, "", -1, "", kAttachBeneathFlags | MOVE_MOUNT_T_EMPTY_PATH) != 0 &&
         errno == EBADF;
}

Result<void> KernelMount::attach_beneath() {
  const FileDescriptor root = std::move(detached_root_);
  if (move_mount(root.get(), "", AT_FDCWD, mount_point_.c_str(), kAttachBeneathFlags) != 0)
    return make_system_error("cannot mount beneath " + mount_point_.native());
  was_attached_ = true;
  return {};
}

std::filesystem::path KernelMount::get_root_path() const {
  if (!detached_root_.is_valid()) return mount_point_;
  return fmt::format("/proc/self/fd/{}", detached_root_.get());
}

KernelMount::KernelMount(std::filesystem::path mount_point, KernelMountOptions options,
                         FileDescriptor device, FileDescriptor detached_root)
    : mount_point_(std::move(mount_point)),
      options_(std::move(options)),
      device_(std::move(device)),
      detached_root_(std::move(detached_root)),
      device_number_(read_device_number(get_root_path())) {}

void KernelMount::unmount() {
  if (std::exchange(is_unmounted_, true)) return;
  // After an unmount by someone else, a later mount may have been given the same device number.
  pollfd connection{.fd = device_.get(), .events = 0, .revents = 0};
  const bool is_connected = poll(&connection, 1, 0) == 0;
  if (device_number_ == 0 || !is_connected) return;
  const Result<std::filesystem::path> path = find_mount_point(mount_point_, device_number_);
  if (!path) return;
  if (auto detached = detach_mount(*path, options_); !detached) {
    spdlog::error(describe_error(detached.error()));
  }
}

}  // namespace poolfs::fuse
