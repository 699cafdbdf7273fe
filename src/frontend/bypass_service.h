#pragma once

#include "poolfs/file_system.h"

namespace poolfs {

// A front end whose calls bypass the kernel, as the mount of the same daemon sees it. It uses the
// mount to have the kernel check a process. Thread-safe.
class BypassService {
 public:
  // The thread for which the kernel has sent a request.
  struct Requester {
    uint32_t uid = 0;
    uint32_t gid = 0;
    uint32_t thread_id = 0;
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

  // Returns nothing unless `command` belongs to this service.
  virtual std::optional<std::string> answer_ioctl(uint32_t command) = 0;
};

}  // namespace poolfs
