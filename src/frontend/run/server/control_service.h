#pragma once

#include "frontend/bypass_service.h"
#include "frontend/run/server/server.h"

namespace poolfs::run {

struct MountProperties {
  dev_t device = 0;
  bool should_allow_other = false;
  bool has_kernel_permissions = false;
};

// Implements the names of client/control_name.h for the sessions of one mount.
class ControlService final : public BypassService {
 public:
  ControlService(FileSystem& file_system, KernelFiles& kernel, const MountProperties& mount)
      : mount_(mount), server_(file_system, kernel, mount.should_allow_other) {}

  Result<ControlNode> look_up_control_name(const Requester& requester, InodeNumber directory,
                                           std::string_view name) override;
  int open_control_node(const Requester& requester, uint64_t index, uint32_t flags) override;
  std::optional<std::string> answer_ioctl(uint32_t command) override;

  CallCounts get_call_counts() { return server_.get_call_counts(); }

 private:
  // Returns null unless the session has the identity of `requester`.
  std::shared_ptr<Endpoint> find_endpoint(const Requester& requester, uint64_t session_id);

  const MountProperties mount_;
  Server server_;
};

}  // namespace poolfs::run
