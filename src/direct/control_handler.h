#pragma once

#include "direct/sandbox_check.h"
#include "direct/server.h"
#include "fuse/pool_handler.h"

namespace poolfs::direct {

// Answers the FUSE requests for the names of client/control_name.h, and passes all others on.
class ControlHandler final : public fuse::RequestHandler {
 public:
  ControlHandler(FileSystem& file_system, fuse::PoolHandler& handler,
                 const fuse::KernelMount& mount)
      : handler_(handler),
        has_kernel_permissions_(mount.get_options().has_kernel_permissions()),
        sandbox_check_(file_system, mount.get_device_number()),
        server_(file_system, handler, mount.get_options().should_allow_other) {}

  fuse::Reply handle_request(fuse::Request& request) override;
  bool can_block(uint32_t opcode) const override { return handler_.can_block(opcode); }

  CallCounts get_call_counts() { return server_.get_call_counts(); }

 private:
  // Between the LOOKUP of a reopen name and its OPEN.
  struct PendingReopen {
    uint32_t thread_id = 0;
    uint32_t uid = 0;
    uint64_t node_id = 0;
    std::weak_ptr<SessionFile> file;
  };

  // Returns null unless the session has the identity of `request`.
  std::shared_ptr<Endpoint> find_endpoint(const fuse::Request& request, uint64_t session_id);
  fuse::Reply look_up_control_name(fuse::Request& request, std::string_view name);
  fuse::Reply handle_control_node(fuse::Request& request);
  Result<fuse_entry_out> describe_control_node(const fuse::Request& request, uint64_t node_id);
  Result<fuse_entry_out> begin_reopen(const fuse::Request& request, Session& session,
                                      uint64_t secret);
  std::shared_ptr<SessionFile> take_pending_reopen(const fuse_in_header& header);
  fuse::Reply finish_reopen(fuse::Request& request, SessionFile& file);

  fuse::PoolHandler& handler_;
  const bool has_kernel_permissions_;
  SandboxCheck sandbox_check_;
  Server server_;
  std::atomic<bool> has_pending_reopens_ = false;
  std::mutex mutex_;
  std::vector<PendingReopen> pending_reopens_;
};

}  // namespace poolfs::direct
