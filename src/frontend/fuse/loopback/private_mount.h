#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "common/thread/unshared_files_thread.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {

// Returns the root of a detached copy of the mount at `path`, or -1. Needs CAP_SYS_ADMIN in the
// user namespace of the mount namespace. Sends no request.
int clone_mount(int directory, const char* path);

// A detached copy of the mount, for a daemon that needs one often or cannot make one on demand.
// No unmount and no covering mount affects the copy, and its descriptors do not make `umount` fail.
//
// Unless the daemon is root, a child process makes the copy, in user and mount namespaces of its
// own. The copy keeps the superblock alive, so the daemon ends only after close_after_unmount().
class PrivateMount {
 public:
  // Has no copy unless `is_needed` and the system permits one. `mount` must outlive this object.
  PrivateMount(const KernelMount& mount, bool is_needed);

  // A link in /proc to the root of the copy, or empty. It leads nowhere once the copy is closed.
  const std::string& get_root_link() const { return root_link_; }
  // Closes the copy once the mount has left the daemon's mount table. Only root can make
  // another copy later, so any other daemon also waits until no handle is open.
  void close_after_unmount(const std::function<bool()>& has_open_handle,
                           const std::stop_token& stop_token);

 private:
  const KernelMount& mount_;
  // Its table has no other descriptor than `root_`, so the link never leads to another file.
  std::optional<UnsharedFilesThread> owner_thread_;
  int root_ = -1;
  std::string root_link_;
};

}  // namespace poolfs::fuse
