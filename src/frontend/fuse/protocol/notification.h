// Messages that the daemon sends to the kernel unasked. `device` is the /dev/fuse descriptor.
#pragma once

#include <cstdint>
#include <span>

#include "common/result.h"

namespace poolfs::fuse {

inline constexpr uint32_t kFirstPruneMinorVersion = 45;

// Has the kernel drop the unused directory entries of `node_ids`, and so send their FORGETs.
// Fails with EINVAL before Linux 6.18.
Result<void> prune_nodes(int device, std::span<const uint64_t> node_ids);

// Has the kernel write back and drop the node's pages in a range, and waits for that.
// Only PageInvalidator may call this.
Result<void> invalidate_pages(int device, uint64_t node_id, uint64_t offset, uint64_t size);
// Has the kernel drop a directory entry with the unused ones below it, and detach the mounts there.
// It waits for the parent's lock, so only PageInvalidator may call this.
Result<void> invalidate_entry(int device, uint64_t parent_id, const std::string& name);
// Raises the size that the kernel caches to `size`, and changes no page. After that it waits for
// the lock of the last page, so only PageInvalidator may call this.
Result<void> extend_file(int device, uint64_t node_id, uint64_t size);
// Makes the kernel ignore the node's attributes in the replies that it is waiting for.
Result<void> invalidate_attributes(int device, uint64_t node_id);

// Has the kernel queue a NOTIFY_REPLY request without data, on the calling thread's CPU.
// `node_id` is a regular file, and `unique` an even number that no other request has.
Result<void> request_empty_reply(int device, uint64_t node_id, uint64_t unique);

}  // namespace poolfs::fuse
