#include "frontend/fuse/dentry_cache/mount_monitor.h"

#include "frontend/caller/submounts.h"
#include "frontend/fuse/loopback/loopback_client.h"

namespace poolfs::fuse {

Result<void> MountMonitor::check_rename(const BindingKey& source, const BindingKey& target,
                                        RenameMode mode, const PrepareWait& prepare_wait) {
  if (!directories_.has_entry(source) && !directories_.has_entry(target)) return {};
  prepare_wait();
  const std::string source_path = fmt::format("{}/{}/", get_path(source.parent_id), source.name);
  const std::string target_path = fmt::format("{}/{}/", get_path(target.parent_id), target.name);
  for (const Submount& submount : list_submounts(device_number_, LoopbackClient::read_node_id)) {
    const std::string path = get_path(submount.start_node_id) + submount.path;
    // The pool refuses to replace a directory that is not empty, with an error that programs
    // expect.
    const bool is_target_busy =
        mode == RenameMode::kExchange ? path.starts_with(target_path) : path == target_path;
    if (path.starts_with(source_path) || is_target_busy)
      return make_error(EBUSY, "{} is a mount point; unmount it before the rename", path);
  }
  return {};
}

// Returns the kernel's path of a directory from the root, which is empty for the root itself.
std::string MountMonitor::get_path(uint64_t node_id) {
  std::string path;
  for (const DentryMirror::Link& link : directories_.copy_chain(node_id))
    path.insert(0, "/" + link.name);
  return path;
}

}  // namespace poolfs::fuse
