// The kernel's FUSE interface. Debian 12 has the header of version 7.38, so later additions are
// declared here, under names that cannot collide with a newer header.
#pragma once

#include <linux/fuse.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace poolfs::fuse {

inline constexpr uint32_t kProtocolMinorVersion = 42;

// The largest READ or WRITE, and the kernel's default limit for one request.
inline constexpr size_t kMaxPayloadSize = size_t{1} << 20;

inline constexpr uint64_t kInitDirectIoAllowMmap = uint64_t{1} << 36;  // Linux 6.6.
inline constexpr uint64_t kInitAllowIdmap = uint64_t{1} << 40;         // Linux 6.12.
inline constexpr uint64_t kInitOverIoUring = uint64_t{1} << 41;        // Linux 6.14.

// Linux 6.6. Its arguments start like those of GETATTR.
inline constexpr uint32_t kStatxOpcode = 52;
inline constexpr uint32_t kStatxMinorVersion = 39;

// Followed by a `struct statx`.
struct StatxReplyHeader {
  uint64_t timeout_seconds = 0;
  uint32_t timeout_nanoseconds = 0;
  std::array<uint32_t, 5> unused{};
};

inline constexpr int kNotifyPrune = 9;  // Linux 6.18.

// Followed by `count` node IDs.
struct PruneNotification {
  uint32_t count = 0;
  uint32_t padding = 0;
  uint64_t spare = 0;
};

enum class RingOperation : uint32_t { kRegister = 1, kCommitAndFetch = 2 };

// The command area of a 128-byte submission queue entry.
struct RingCommand {
  uint64_t flags = 0;
  uint64_t commit_id = 0;
  uint16_t queue_index = 0;
  std::array<uint8_t, 22> padding{};
};

// The first of the two buffers of a ring entry. The second holds the payload.
struct RingHeaders {
  std::array<std::byte, 128> message_header;  // fuse_in_header, then fuse_out_header.
  std::array<std::byte, 128> arguments;       // The fixed-size arguments of the opcode.
  uint64_t flags;
  uint64_t commit_id;
  uint32_t payload_size;
  uint32_t padding;
  uint64_t reserved;
};
static_assert(sizeof(RingHeaders) == 288);

}  // namespace poolfs::fuse
