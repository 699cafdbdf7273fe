#include "frontend/fuse/protocol/notification.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include "frontend/fuse/protocol/protocol.h"

namespace poolfs::fuse {
namespace {

template <typename Arguments>
Result<void> send_notification(int device, int code, Arguments arguments,
                               std::span<const std::byte> payload = {}) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(fuse_out_header) + sizeof(arguments) + payload.size()),
      .error = code,
      .unique = 0};
  const std::array<iovec, 3> parts{{{&header, sizeof(header)},
                                    {&arguments, sizeof(arguments)},
                                    {const_cast<std::byte*>(payload.data()), payload.size()}}};
  if (writev(device, parts.data(), parts.size()) < 0) return make_error(errno);
  return {};
}

}  // namespace

Result<void> prune_nodes(int device, std::span<const uint64_t> node_ids) {
  return send_notification(device, kNotifyPrune,
                           PruneNotification{.count = static_cast<uint32_t>(node_ids.size())},
                           std::as_bytes(node_ids));
}

Result<void> invalidate_pages(int device, uint64_t node_id, uint64_t offset, uint64_t size) {
  const fuse_notify_inval_inode_out arguments{node_id, static_cast<int64_t>(offset),
                                              static_cast<int64_t>(size)};
  return send_notification(device, FUSE_NOTIFY_INVAL_INODE, arguments);
}

Result<void> invalidate_entry(int device, uint64_t parent_id, const std::string& name) {
  fuse_notify_inval_entry_out arguments{};
  arguments.parent = parent_id;
  arguments.namelen = name.size();
  return send_notification(device, FUSE_NOTIFY_INVAL_ENTRY, arguments,
                           std::as_bytes(std::span(name.c_str(), name.size() + 1)));
}

Result<void> invalidate_attributes(int device, uint64_t node_id) {
  return send_notification(device, FUSE_NOTIFY_INVAL_INODE,
                           fuse_notify_inval_inode_out{.ino = node_id, .off = -1, .len = 0});
}

// The kernel sets the size before it copies the byte. That is unreadable, so no page changes.
Result<void> extend_file(int device, uint64_t node_id, uint64_t size) {
  static const void* const kUnreadablePage =
      mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (kUnreadablePage == MAP_FAILED) return make_error(ENOMEM);
  const fuse_notify_store_out arguments{node_id, size - 1, 1, 0};
  const Result<void> result = send_notification(
      device, FUSE_NOTIFY_STORE, arguments, {static_cast<const std::byte*>(kUnreadablePage), 1});
  return !result && result.error().code == EFAULT ? Result<void>() : result;
}

Result<void> request_empty_reply(int device, uint64_t node_id, uint64_t unique) {
  fuse_notify_retrieve_out arguments{};
  arguments.notify_unique = unique;
  arguments.nodeid = node_id;
  return send_notification(device, FUSE_NOTIFY_RETRIEVE, arguments);
}

}  // namespace poolfs::fuse
