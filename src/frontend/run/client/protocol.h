// What a process and the daemon of its mount exchange. See journal/mount/direct-channel.md.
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

inline constexpr size_t kMaxPathSize = 4095;
inline constexpr size_t kMaxDataSize = kMaxPathSize;

// No operation changes a name or a file. Unlike a FUSE request, a call does not delay the exit of a
// killed process, so a change could take effect after others have seen that exit.
enum class Operation : uint32_t {
  kGetStatus,
  kCheckAccess,
  kReadLink,
  kCheckAbsence,  // Gives ENOENT, or falls back.
};
inline constexpr size_t kOperationCount = static_cast<size_t>(Operation::kCheckAbsence) + 1;

// Every bit pattern is a valid value of each field.
struct RpcRequest {
  Operation operation{};
  uint32_t size = 0;          // The limit of the data to return.
  uint64_t directory_id = 0;  // The FUSE node at which the path starts.
  uint16_t path_size = 0;
  uint8_t access_mask = 0;
  uint8_t follows_last_link = 0;
  uint8_t falls_back_at_links = 0;
};

// A status is returned in `output`.
struct RpcCall {
  RpcRequest request{};
  std::string_view path{};
  std::span<std::byte> output{};
};

}  // namespace poolfs::run
