#include "direct/sandbox_check.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>

#include "fuse/transport/thread_status.h"

namespace poolfs::direct {
namespace {

constexpr const char* kOwnMountTablePath = "/proc/self/mountinfo";

std::string read_uid_map(const std::string& process_directory) {
  std::string text;
  std::getline(std::ifstream(process_directory + "/uid_map"), text, '\0');
  return text;
}

}  // namespace

Result<void> SandboxCheck::check_grant(uint32_t thread_id, InodeNumber directory,
                                       const std::stop_token& stop_token) {
  if (fuse::has_no_new_privileges(thread_id)) return make_error(EACCES);
  for (const std::string& path : TRY(find_covered_paths(thread_id))) {
    const ResolvedPaths resolved =
        TRY(file_system_.resolve_paths({.stop_token = stop_token}, {kRootInode, {&path, 1}}));
    for (const PathStep& step : resolved.steps) {
      if (step.parent == directory || !step.attributes) return make_error(EACCES);
    }
  }
  return {};
}

SandboxCheck::CoveredPaths SandboxCheck::find_covered_paths(uint32_t thread_id) {
  const std::string directory = fmt::format("/proc/{}", thread_id);
  std::error_code error;
  if (!std::filesystem::equivalent(directory + "/ns/mnt", "/proc/self/ns/mnt", error)) {
    // In a user namespace of its own, a process can use chroot() to shorten its mount table.
    if (read_uid_map(directory) != read_uid_map("/proc/self")) return make_error(EACCES);
    return read_covered_paths(directory + "/mountinfo");
  }
  const std::scoped_lock lock(mutex_);
  // poll() reports each change of the table once.
  pollfd event{own_mount_table_.get(), POLLPRI, 0};
  if (!own_mount_table_.is_valid()) {
    own_mount_table_.reset(open(kOwnMountTablePath, O_RDONLY | O_CLOEXEC));
  } else if (poll(&event, 1, 0) == 0 && own_covered_paths_) {
    return own_covered_paths_;
  }
  own_covered_paths_ = read_covered_paths(kOwnMountTablePath);
  return own_covered_paths_;
}

SandboxCheck::CoveredPaths SandboxCheck::read_covered_paths(
    const std::string& mount_table_path) const {
  struct Mount {
    uint64_t parent_id = 0;
    std::string device;
    std::string root;
    std::string mount_point;
  };
  std::map<uint64_t, Mount> mounts;
  const std::string own_device = fmt::format("{}:{}", major(device_), minor(device_));
  bool has_own_mount = false;
  std::ifstream table(mount_table_path);
  for (uint64_t id = 0; table >> id;
       table.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    Mount& mount = mounts[id];
    table >> mount.parent_id >> mount.device >> mount.root >> mount.mount_point;
    has_own_mount |= mount.device == own_device;
  }
  if (!has_own_mount) return make_error(EACCES);
  std::vector<std::string> paths;
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->second.device != own_device) continue;
    paths.push_back(
        parent->second.root /
        std::filesystem::path(mount.mount_point).lexically_relative(parent->second.mount_point));
  }
  return paths;
}

}  // namespace poolfs::direct
