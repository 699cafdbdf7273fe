// One step of the comparison with tmpfs.
#pragma once

#include <fmt/format.h>

#include <string>

#include "support/asynchronous_io.h"

namespace poolfs::test {

inline constexpr size_t kHostCount = 2;
inline constexpr size_t kHandleCount = 4;

enum class OperationKind {
  kOpen,
  // On a handle.
  kClose,
  kRead,
  kWrite,
  kAppend,
  kTruncateHandle,
  kAllocate,
  kPunchHole,
  // On a handle that is a file descriptor.
  kReadThrough,
  kWriteThrough,
  kAppendAndTell,  // Returns the descriptor's offset after the append.
  kCopyRange,
  kSendFile,
  kLoad,
  kStore,  // Increments each byte, so that every store changes the content.
  kSyncMapping,
  kUnmap,
  kGetHandleAttributes,
  kSetHandleTime,
  kReopen,
  kCloseDuplicate,
  kLock,
  kUnlock,
  // On a path.
  kMakeDirectory,
  kMakeSymlink,
  kLink,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kTruncate,
  kChangeMode,
  kChangeOwner,
  kSetTime,
  kTouch,
  kCheckAccess,
  kGetAttributes,
};

inline bool uses_handle(OperationKind kind) {
  return kind >= OperationKind::kClose && kind <= OperationKind::kUnlock;
}

inline bool needs_descriptor(OperationKind kind) {
  return kind >= OperationKind::kReadThrough && kind <= OperationKind::kUnlock;
}

struct Operation {
  OperationKind kind{};
  size_t host_index = 0;
  uint32_t user = 0;  // Also the group.
  std::string path{};
  std::string target_path{};
  size_t handle_index = 0;
  // Open flags, RWF_* flags, a mapping type, a LockKind, a RenameMode, an access mask or an owner.
  int flags = 0;
  uint32_t mode = 0;
  uint64_t offset = 0;  // Also a size or a modification time.
  uint64_t length = 0;
  size_t source_handle_index = 0;
  uint64_t source_offset = 0;
  IoInterface interface = IoInterface::kSystemCall;
  bool has_append_flag = false;      // kWriteThrough sets O_APPEND during the write.
  bool may_fail_once = false;        // kWriteThrough repeats the write after one EAGAIN.
  bool may_fail_write_back = false;  // kCloseDuplicate follows an fsync() that may give EIO.
  uint64_t seed = 0;  // Of the written content, and of the VisibilityModel's choices.
};

inline std::string describe_bytes(const std::string& content) {
  return fmt::format("{} bytes, hash {:x}", content.size(), std::hash<std::string>()(content));
}

}  // namespace poolfs::test
