#include "frontend/caller/submounts.h"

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
  std::string path;
  while (!escaped_path.empty()) path += take_escaped_character(escaped_path);
  return path.ends_with('/') ? path : path + '/';
}

void append_submount_paths(std::string_view table, dev_t device_number,
                           std::vector<std::string>& paths) {
  std::map<long, MountInfo> mounts;
  while (!table.empty()) {
    const MountInfo mount(take_field(table, '\n'));
    mounts.emplace(mount.id, mount);
  }
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->first == id || parent->second.device != device_number)
      continue;
    const std::string prefix = decode_directory_path(parent->second.escaped_mount_point);
    const std::string path = decode_directory_path(mount.escaped_mount_point);
    if (path.size() > prefix.size() && path.starts_with(prefix)) {
      paths.push_back(decode_directory_path(parent->second.escaped_root) +
                      path.substr(prefix.size()));
    }
  }
}

std::vector<std::string> read_submount_paths(dev_t device_number) {
  std::vector<std::string> paths;
  std::set<ino_t> namespace_ids;
  const auto add_process = [&](uint32_t process_id) {
    struct stat status {};
    if (stat(fmt::format("/proc/{}/ns/mnt", process_id).c_str(), &status) != 0 ||
        namespace_ids.contains(status.st_ino)) {
      return;
    }
    const std::string table = read_mount_table(process_id);
    if (!table.empty()) namespace_ids.insert(status.st_ino);
    append_submount_paths(table, device_number, paths);
  };
  // This comes first, since the table of a process in a chroot is incomplete.
  add_process(getpid());
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    if (const long process_id = parse_integer(entry->path().filename().native()); process_id > 0)
      add_process(static_cast<uint32_t>(process_id));
  }
  return paths;
}

}  // namespace

std::vector<std::string> list_submount_paths(dev_t device_number) {
  return run_inspection(kInspectionTimeout, [=] { return read_submount_paths(device_number); })
      .value_or(std::vector<std::string>());
}

}  // namespace poolfs
