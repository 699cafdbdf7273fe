#pragma once

#include "frontend/caller/mount_id_maps.h"
#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Once a file system allows id-mapped mounts, the kernel sends a user and a group only with the
// requests that create an inode. This adds them to the others, as IDs of the pool, so that each
// transaction still checks its caller's permissions.
class IdentityHandler final : public RequestHandler {
 public:
  IdentityHandler(RequestHandler& handler, dev_t device_number)
      : handler_(handler), id_maps_(device_number) {}

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override { return handler_.can_block(opcode); }

 private:
  RequestHandler& handler_;
  MountIdMaps id_maps_;
};

}  // namespace poolfs::fuse
