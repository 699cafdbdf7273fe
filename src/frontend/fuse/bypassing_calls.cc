// What the calls that bypass the kernel need from the mount.
#include <fcntl.h>

#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/requests/reply_encoding.h"

namespace poolfs::fuse {

bool PoolHandler::has_mapping(InodeNumber inode) {
  const auto file = has_mappings() ? nodes_.find_file(static_cast<uint64_t>(inode)) : nullptr;
  return (file && file->has_mapping) || file_cache_.has_failed_stores(inode);
}

// An alias is reachable only by the name of this LOOKUP. It keeps a mode that passes the kernel's
// check from other users.
Result<fuse_entry_out> PoolHandler::add_node_for_handle(const Request& request, InodeNumber inode) {
  const Caller caller = make_caller(request);
  const auto start_time = CachedSize::Clock::now();
  const Attributes attributes = TRY(file_system_.get_attributes(caller, inode));
  const bool lacks_permission =
      has_kernel_permissions_ && !file_system_.check_access(caller, inode, R_OK);
  const uint64_t node_id =
      lacks_permission ? nodes_.generate_alias_id() : nodes_.choose_file_id(attributes);
  if (const auto file = nodes_.add_lookup(node_id, attributes)) {
    file_cache_.report_attributes(*file, attributes, 0, start_time);
  }
  fuse_entry_out entry = encode_entry(node_id, attributes);
  if (lacks_permission) {
    entry.attr.mode |= S_IRUSR | S_IRGRP | S_IROTH;
    entry.attr_valid = kUnlimitedTimeout;
  }
  return entry;
}

Result<fuse_open_out> PoolHandler::adopt_file(const Request& request, File file, uint32_t flags) {
  const uint64_t node_id = request.header.nodeid;
  if ((node_id & kAliasBit) != 0) TRY(invalidate_attributes(device_, node_id));
  const auto node = nodes_.find_file(node_id);
  if (!node) return add_file_handle(std::move(file), nullptr, flags);
  const Attributes attributes =
      TRY(file_system_.get_attributes({.stop_token = request.stop_token}, node->inode));
  TRY(file_cache_.synchronize_pages(*node, attributes, request.prepare_wait));
  fuse_open_out reply = TRY(add_file_handle(std::move(file), node, flags));
  if (file_cache_.prepare_pages_for_open(HandleTable::get_handle(reply.fh), request.prepare_wait)) {
    reply.open_flags |= FOPEN_KEEP_CACHE;
  }
  return reply;
}

}  // namespace poolfs::fuse
