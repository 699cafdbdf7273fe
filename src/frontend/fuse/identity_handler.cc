#include "frontend/fuse/identity_handler.h"

namespace poolfs::fuse {
namespace {

bool needs_identity(uint32_t opcode) {
  return opcode != FUSE_GETATTR && opcode != FUSE_READ && opcode != FUSE_FLUSH &&
         opcode != FUSE_RELEASE && opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET;
}

}  // namespace

Reply IdentityHandler::handle_request(Request& request) {
  fuse_in_header& header = request.header;
  if (!needs_identity(header.opcode)) return handler_.handle_request(request);
  PoolIdentity identity = id_maps_.identify_thread(header.pid);
  // The kernel's IDs are exact. If they differ, the request has come through another map.
  if (header.uid != kUnmappedId && (header.uid != identity.uid || header.gid != identity.gid)) {
    identity = {.uid = header.uid, .gid = header.gid};
  }
  header.uid = identity.uid;
  header.gid = identity.gid;
  request.id_map = identity.id_map.get();
  Reply reply = handler_.handle_request(request);
  request.id_map = nullptr;
  return reply;
}

}  // namespace poolfs::fuse
