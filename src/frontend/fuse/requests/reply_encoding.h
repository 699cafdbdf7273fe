// Encodes library results for the kernel, and decides what the kernel may cache (R12).
#pragma once

#include "frontend/fuse/protocol/request.h"
#include "poolfs/types.h"

namespace poolfs::fuse {

// In seconds. The kernel clamps it to the longest timeout that it can represent.
inline constexpr uint64_t kUnlimitedTimeout = uint64_t{1} << 40;
inline constexpr auto kUnlimitedNameTimeout = std::chrono::nanoseconds::max();

fuse_attr_out encode_attributes(const Attributes& attributes);
// Answers a GETATTR or a STATX.
size_t write_attributes(Request& request, const Attributes& attributes);
// A `node_id` of 0 makes a negative entry.
fuse_entry_out encode_entry(uint64_t node_id, const Attributes& attributes,
                            std::chrono::nanoseconds name_timeout = {});
// The alias of a FIFO or socket would be another pipe or address, and its use sends no request.
bool supports_alias(const Attributes& attributes);
fuse_statfs_out encode_space_usage(const SpaceUsage& usage);
AttributeUpdate decode_attribute_update(const fuse_setattr_in& arguments);

// The FOPEN_ flags for a regular file. A mutable file gets a FLUSH for each close(), which releases
// fcntl locks. No access mode can omit it, since a lock may be set later
// (journal/mount/fuse-interface.md).
uint32_t choose_open_flags(bool is_sealed);

}  // namespace poolfs::fuse
