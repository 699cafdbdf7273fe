#include "direct/sandbox_check.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "common/mount_info.h"
#include "fuse/transport/thread_status.h"

namespace poolfs::direct {
namespace {

std::string read_thread_file(uint32_t thread_id, const char* name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
}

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
  return fuse::has_no_new_privileges(thread_id) ||
         read_thread_file(thread_id, "uid_map") != read_thread_file(getpid(), "uid_map") ||
         !shows_whole_file_system(read_thread_file(thread_id, "mountinfo"), device);
}

}  // namespace poolfs::direct
