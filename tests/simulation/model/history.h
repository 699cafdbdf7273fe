// What the clients of a simulation asked, and what they got.
#pragma once

#include <chrono>
#include <deque>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "poolfs/types.h"

namespace poolfs::simulation {

enum class OperationKind : uint8_t {
  kLookup,
  kGetAttributes,
  kList,
  kReadSymlink,
  kGetExtendedAttribute,
  kRead,
  kOpen,
  kOpenAt,
  kClose,
  kWrite,
  kAppend,
  kPunchHole,
  kAllocate,
  kSetAttributes,
  kSetExtendedAttribute,  // Each inode has at most one. An empty payload removes it.
  kMakeDirectory,
  kMakeSymlink,
  kLink,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kSetLock,
  kPin,  // Atomic only if the parent is pinned, so random workloads leave it out.
  kCreateUnnamedFile,
  kPublishHandle,
  kPublishFile,
  kCreateCacheTree,   // Its step for the root.
  kInheritCacheTree,  // Its step for one of Operation::subdirectories.
  kUnpin,             // Atomic only if no child is pinned.
  // These follow Operation::path from Operation::inode.
  kStatPath,
  kOpenPath,
  kReadPath,
  // Not calls of the library: the simulator records when a host's hazard slots and locks stop
  // counting, and when they count again.
  kExpireHost,
  kRenewLease,
};

// The position of an operation in its history. That of an open also identifies the handle.
using OperationId = uint32_t;
inline constexpr OperationId kNoHandle = std::numeric_limits<OperationId>::max();

// Written bytes are a range of one fixed pseudorandom sequence, which has no zero byte.
struct Payload {
  uint32_t source_offset = 0;
  uint32_t length = 0;
};
inline constexpr uint32_t kPayloadSourceSize = 1 << 18;
std::span<const std::byte> get_payload_bytes(Payload payload);

struct Operation {
  OperationKind kind = OperationKind::kLookup;
  InodeNumber inode{};  // The parent of `name`, or else the inode that is operated on.
  std::string name{};
  InodeNumber target_parent{};
  std::string target_name{};
  std::vector<std::string> path{};
  OperationId handle = kNoHandle;
  uint32_t uid = 0;  // Also the caller's group.
  int flags = 0;
  uint32_t mode = 0;
  RenameMode rename_mode = RenameMode::kReplace;
  uint64_t offset = 0;
  Payload payload{};  // A read and a hole use only the length.
  AttributeUpdate update{};
  std::optional<UnlinkCondition> condition{};
  LockType lock_type = LockType::kUnlock;
  // For kCreateCacheTree: each parent and name below `inode` that may refer to a directory.
  std::vector<std::pair<InodeNumber, std::string>> subdirectories{};
  bool is_cache_entry = false;        // kPublishFile calls publish_entry().
  bool has_rename_condition = false;  // It always holds.
  bool is_release_deferred = false;   // For kClose.
  bool is_page_fault = false;         // Makes a kRead use read_mapped_range().
  // After this delay, a stop is requested through the caller's token.
  std::optional<std::chrono::nanoseconds> interrupt_delay{};
};

struct Outcome {
  int error = 0;
  std::string error_message{};
  bool is_outage = false;
  Attributes attributes{};
  bool was_created = false;
  InodeNumber parent{};
  std::vector<DirectoryEntry> entries{};
  std::vector<std::byte> bytes{};
  uint64_t written_size = 0;
};

inline constexpr uint64_t kNoReturn = std::numeric_limits<uint64_t>::max();

struct HistoryEntry {
  OperationId id = 0;
  uint32_t host = 0;  // A restarted host has a new number.
  Operation operation{};
  Outcome outcome{};
  // Positions in the order of all calls and returns. With kNoReturn the host died or was fenced,
  // and the operation takes effect at any time after its call, or never.
  uint64_t call_time = 0;
  uint64_t return_time = kNoReturn;
  // When the caller learned that the outcome is unknown. It guides the checker's search.
  uint64_t abort_time = kNoReturn;
  // An outage has ended the call. It takes effect before any call that its host starts after
  // `abort_time` succeeds, or never.
  bool has_timed_out = false;
  bool is_remote = false;  // Whether the host uses a memory server.
  // Set by the checker for a write: each read of its file returned before it was called. The model
  // then omits its bytes, so that all orders of such writes lead to one state.
  bool has_unread_payload = false;

  bool has_returned() const { return return_time != kNoReturn; }
};

// Ordered by call time.
using History = std::deque<HistoryEntry>;

// True for the kinds that never change the file system.
constexpr bool is_query(OperationKind kind) {
  using enum OperationKind;
  return kind <= kRead || kind == kStatPath || kind == kReadPath;
}

// Explicit times are small. Every time that was read from a clock becomes kTimeNow.
Timestamp normalize_time(Timestamp time);

std::string format_name(std::string_view name);
std::string format_attributes(const Attributes& attributes);
std::string format_call(const HistoryEntry& entry);
std::string format_outcome(const HistoryEntry& entry);

}  // namespace poolfs::simulation
