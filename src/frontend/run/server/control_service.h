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
  std::optional<InodeNumber> find_reopened_inode(const Requester& requester, InodeNumber directory,
                                                 std::string_view name) override;
  std::optional<File> take_reopened_file(const Requester& requester, InodeNumber inode) override;
  bool has_pending_reopens() const override { return has_pending_reopens_; }
  std::optional<std::string> answer_ioctl(uint32_t command) override;

  CallCounts get_call_counts() { return server_.get_call_counts(); }

 private:
  // Between the LOOKUP of a reopen name and the OPEN of its file.
  struct PendingReopen {
    Requester requester;
    InodeNumber directory{};
    InodeNumber inode{};
    std::weak_ptr<SessionFile> file;
  };

  // Returns null unless the session has the identity of `requester`.
  std::shared_ptr<Endpoint> find_endpoint(const Requester& requester, uint64_t session_id);
  Result<void> begin_reopen(const Requester& requester, InodeNumber directory, Endpoint& endpoint,
                            uint64_t secret);
  std::optional<PendingReopen> find_pending_reopen(const Requester& requester);

  const MountProperties mount_;
  Server server_;
  std::atomic<bool> has_pending_reopens_ = false;
  std::mutex mutex_;
  std::map<uint64_t, PendingReopen> pending_reopens_;  // By session ID.
};

}  // namespace poolfs::run
