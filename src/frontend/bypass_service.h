#pragma once

#include "poolfs/file_system.h"

namespace poolfs {

// A front end whose calls bypass the kernel, as the mount of the same daemon sees it. It uses the
// mount to have the kernel check a process, and to give the kernel a file that it has opened.
// Thread-safe.
class BypassService {
 public:
  // The thread for which the kernel has sent a request.
  struct Requester {
    uint32_t uid = 0;
    uint32_t gid = 0;
    uint32_t thread_id = 0;

    bool operator==(const Requester&) const = default;
  };

  // A file that exists only in the kernel.
  struct ControlNode {
    uint64_t index = 0;  // Below 2^62.
    Attributes attributes;
    bool is_name_cacheable = false;
  };

  virtual ~BypassService() = default;

  // Gets each lookup of a name that is longer than kMaxNameLength. Fails with ENAMETOOLONG
  // unless the name belongs to this service.
  virtual Result<ControlNode> look_up_control_name(const Requester& requester,
                                                   InodeNumber directory,
                                                   std::string_view name) = 0;
  // The kernel has allowed the open. Returns the errno with which it fails.
  virtual int open_control_node(const Requester& requester, uint64_t index, uint32_t flags) = 0;

  // Returns the inode of the open file that `requester` expects under a name that does not exist.
  virtual std::optional<InodeNumber> find_reopened_inode(const Requester& requester,
                                                         InodeNumber directory,
                                                         std::string_view name) = 0;
  // Returns that file, which is open for reading, to the first open of `inode` by `requester`.
  virtual std::optional<File> take_reopened_file(const Requester& requester, InodeNumber inode) = 0;
  // False if the two functions above would return nothing.
  virtual bool has_pending_reopens() const = 0;

  // Returns nothing unless `command` belongs to this service.
  virtual std::optional<std::string> answer_ioctl(uint32_t command) = 0;
};

}  // namespace poolfs
