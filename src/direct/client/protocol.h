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

namespace poolfs::direct {

// In place of a negated errno: the call has changed nothing, and must be repeated on the mount.
inline constexpr int kDeclined = -4096;

inline constexpr size_t kMaxDataSize = size_t{1} << 20;
// Copying more than this twice costs more than a round trip.
inline constexpr size_t kSmallFileSize = size_t{32} << 10;
inline constexpr size_t kMaxPathSize = 4095;

enum class Operation : uint32_t {
  // These take paths.
  kGetStatus,
  kCheckAccess,
  kReadLink,
  kSetTimes,
  kMakeDirectory,
  kUnlink,
  kRename,
  kOpen,
  // These take a handle.
  kRead,
  kWrite,
  kGetFileStatus,
  kSetFileTimes,
  kSetFileMode,
  kClose,
  kPrepareReopen,  // Returns the secret of a control name.
};
inline constexpr size_t kOperationCount = static_cast<size_t>(Operation::kPrepareReopen) + 1;

constexpr bool has_path(Operation operation) { return operation <= Operation::kOpen; }

// Every bit pattern is a valid value of each field.
struct Request {
  Operation operation{};
  uint32_t flags = 0;  // Of open() or renameat2(), or the mask of access().
  uint32_t mode = 0;
  uint32_t size = 0;  // Of the data to write, or the limit of the data to return.
  uint64_t handle_id = 0;
  uint64_t offset = 0;
  std::array<uint64_t, 2> directory_ids{};  // The FUSE node at which each path starts.
  std::array<uint16_t, 2> path_sizes{};
  uint8_t follows_last_link = 0;
  uint8_t declines_links = 0;
  std::array<timespec, 2> times{};  // As for utimensat().
};

struct Reply {
  uint64_t handle_id = 0;
  uint64_t node_id = 0;
  uint64_t file_size = 0;
  uint32_t is_immutable = 0;
  uint32_t has_content = 0;  // The slot holds the whole file, until its next call.
};
// Padding would show the daemon's memory to the process.
static_assert(std::has_unique_object_representations_v<Reply>);

// The data of a request is its paths, or else `input`. A status is returned in `output`.
struct Call {
  Request request{};
  std::array<std::string_view, 2> paths{};
  std::span<const std::byte> input{};
  std::span<std::byte> output{};
  Reply reply{};
  bool should_wait = true;  // Otherwise the result is 0.
};

}  // namespace poolfs::direct
