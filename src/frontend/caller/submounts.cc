#include "frontend/caller/submounts.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <set>

#include "common/os/mount_info.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/syscall_inspection.h"
#include "frontend/caller/thread_status.h"

namespace poolfs {
namespace {

// The result ends with one slash.
std::string decode_directory_path(std::string_view escaped_path) {
  const std::string path = unescape_path(escaped_path);
  return path.ends_with('/') ? path : path + '/';
}

// The root directory of a process, if that is on the file system.
struct ProcessRoot {
  long mount_id = 0;
  uint64_t node_id = 0;
};

void append_submounts(std::string_view table, dev_t device_number,
                      const std::optional<ProcessRoot>& root, std::vector<Submount>& submounts) {
  std::map<long, MountInfo> mounts;
  while (!table.empty()) {
    const MountInfo mount(take_field(table, '\n'));
    mounts.emplace(mount.id, mount);
  }
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    // The table omits a mount whose root is outside the root of the process.
    if (parent == mounts.end() && root && root->mount_id == mount.parent_id)
      submounts.push_back({root->node_id, decode_directory_path(mount.escaped_mount_point)});
    if (parent == mounts.end() || parent->first == id || parent->second.device != device_number)
      continue;
    const std::string prefix = decode_directory_path(parent->second.escaped_mount_point);
    const std::string path = decode_directory_path(mount.escaped_mount_point);
    if (path.size() > prefix.size() && path.starts_with(prefix)) {
      submounts.push_back(
          {0, decode_directory_path(parent->second.escaped_root) + path.substr(prefix.size())});
    }
  }
}

std::vector<Submount> read_submounts(dev_t device_number, ReadNodeId read_node_id) {
  std::vector<Submount> submounts;
  // A table depends on the root directory, whose mount also identifies the namespace.
  std::set<std::pair<uint64_t, uint64_t>> root_ids;
  const auto add_process = [&](uint32_t process_id) {
    const std::string link = fmt::format("/proc/{}/root", process_id);
    struct statx status {};
    if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0 ||
        root_ids.contains({status.stx_mnt_id, status.stx_ino})) {
      return;
    }
    const std::string table = read_mount_table(process_id);
    if (!table.empty()) root_ids.emplace(status.stx_mnt_id, status.stx_ino);
    std::optional<ProcessRoot> root;
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_number) {
      if (const auto node_id = read_node_id(link))
        root = ProcessRoot{static_cast<long>(status.stx_mnt_id), *node_id};
    }
    append_submounts(table, device_number, root, submounts);
  };
  add_process(getpid());
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    if (const long process_id = parse_integer(entry->path().filename().native()); process_id > 0)
      add_process(static_cast<uint32_t>(process_id));
  }
  return submounts;
}

}  // namespace

std::vector<Submount> list_submounts(dev_t device_number, ReadNodeId read_node_id) {
  return run_inspection(kInspectionTimeout,
                        [=] { return read_submounts(device_number, read_node_id); })
      .value_or(std::vector<Submount>());
}

}  // namespace poolfs
