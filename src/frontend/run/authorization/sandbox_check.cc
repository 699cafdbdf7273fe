#include "frontend/run/authorization/sandbox_check.h"

#include <set>

#include "common/os/mount_info.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/thread_status.h"

namespace poolfs::run {
namespace {

constexpr std::chrono::seconds kMountTableTimeout{1};

bool shows_whole_file_system(std::string_view mount_table, dev_t device) {
  std::set<long> mount_ids;
  std::set<long> parent_ids;
  bool has_root_mount = false;
  while (!mount_table.empty()) {
    const MountInfo mount(take_field(mount_table, '\n'));
    parent_ids.insert(mount.parent_id);
    if (mount.device != device) continue;
    mount_ids.insert(mount.id);
    has_root_mount |= mount.escaped_root == "/";
  }
  return has_root_mount &&
         std::ranges::none_of(mount_ids, [&](long id) { return parent_ids.contains(id); });
}

}  // namespace

// In a user namespace of its own, a process can use chroot() to shorten its mount table.
bool is_thread_sandboxed(uint32_t thread_id, dev_t device) {
  if (has_no_new_privileges(thread_id) || !has_daemon_uid_map(thread_id)) return true;
  const Result<std::string> mount_table =
      run_inspection(kMountTableTimeout, [thread_id] { return read_mount_table(thread_id); });
  return !mount_table || !shows_whole_file_system(*mount_table, device);
}

}  // namespace poolfs::run
