// What a process and the daemon of its mount exchange. See journal/direct-channel.md.
//
// The files of this directory are also compiled into the preloaded library. They use no allocation,
// no exception and no symbol of libstdc++, and make system calls only through syscall().
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace poolfs::run {

// In place of a negated errno: the call must be repeated on the mount.
inline constexpr int kFallback = -4096;

inline constexpr size_t kMaxDataSize = size_t{1} << 20;
inline constexpr size_t kMaxPathSize = 4095;

// No operation changes a name or a file. Unlike a FUSE request, a call does not delay the exit of a
// killed process, so a change could take effect after others have seen that exit.
enum class Operation : uint32_t {
  // These take paths.
  kGetStatus,
  kCheckAccess,
  kReadLink,
  kOpen,  // With O_RDONLY.
  // These take a handle.
  kRead,
  kGetFileStatus,
  kClose,
  kPrepareReopen,  // Returns the secret of a control name.
};
inline constexpr size_t kOperationCount = static_cast<size_t>(Operation::kPrepareReopen) + 1;

constexpr bool has_path(Operation operation) { return operation <= Operation::kOpen; }

// Every bit pattern is a valid value of each field.
struct RpcRequest {
  Operation operation{};
  uint32_t size = 0;  // The limit of the data to return.
  uint64_t handle_id = 0;
  uint64_t offset = 0;
  uint64_t directory_id = 0;  // The FUSE node at which the path starts.
  uint16_t path_size = 0;
  uint8_t access_mask = 0;
  uint8_t follows_last_link = 0;
  uint8_t falls_back_at_links = 0;
};

struct Reply {
  uint64_t handle_id = 0;
  uint64_t stat_inode_number = 0;
  timespec birth_time{};  // With a status. 0 if the mount reports none.
};
// Padding would show the daemon's memory to the process.
static_assert(std::has_unique_object_representations_v<Reply>);

// A status is returned in `output`.
struct RpcCall {
  RpcRequest request{};
  std::string_view path{};
  std::span<std::byte> output{};
  Reply reply{};
  bool should_wait = true;  // Otherwise the result is 0.
};

}  // namespace poolfs::run
