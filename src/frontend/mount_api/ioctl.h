// Control requests on a directory descriptor. Other file systems answer ENOTTY.
//
// The kernel checks no mount flag for an ioctl. So a request that changes the pool carries a random
// *write token*, which the caller has registered for that directory with fsetxattr(2): a read-only
// mount refuses that call. The request itself stays an ioctl, because fsetxattr(2) holds the
// directory's lock and would block every lookup in it.
//
// Landlock restricts neither call. So a request that removes files, or lets hosts evict them, fails
// with EKEYREJECTED until the caller has also tried unlink(2) and rmdir(2) of the token's
// RemovalName, in that directory or above it.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <string_view>

#include "common/result.h"
#include "poolfs/types.h"

namespace poolfs::fuse {

// Each request uses the fields that it needs.
struct ControlArguments {
  uint64_t write_token = 0;
  UnlinkCondition condition{};
  std::array<char, kMaxNameLength + 1> name{};  // NUL-terminated.
};

struct BudgetArguments {
  ControlArguments control{};
  uint64_t max_size = 0;
  uint64_t is_independent = 0;
};

struct UnlinkEntryArguments {
  ControlArguments control{};
  EntryScope scope{};
  uint64_t ignores_use = 0;
};

// Fields of Attributes, and the pool time after they were loaded.
struct EntryState {
  InodeNumber inode{};
  Timestamp access_time = 0;
  Timestamp modify_time = 0;
  Timestamp change_time = 0;
  Timestamp last_use_time = 0;
  Timestamp pool_time = 0;
  uint32_t block_count = 0;
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint16_t cache_tree = 0;
  bool is_independent = false;
  bool is_published = false;  // Its `publish_directory` is the directory of the request.
  uint32_t gid = 0;
  Origin origin{};
};
// Padding would show the daemon's memory to the caller.
static_assert(std::has_unique_object_representations_v<EntryState> &&
              std::has_unique_object_representations_v<DirectoryPosition>);

union EntryStateArguments {
  ControlArguments request{};
  EntryState reply;
};

union InodeVersionArguments {
  InodeQuery query{};
  InodeVersionPage reply;
};
static_assert(std::has_unique_object_representations_v<InodeVersionPage> &&
              sizeof(InodeVersionArguments) <= _IOC_SIZEMASK);

// What a daemon tells the one that replaces it, which may be of a later version.
struct DaemonInfo {
  int32_t pid = 0;
  int32_t successor_pid = 0;  // Both are of the answering daemon's PID namespace.
  uint32_t listener_count = 0;
  std::array<int32_t, 13> listeners{};  // Its descriptors of listening TCP sockets.
  uint64_t pool_id = 0;
};

union CreatorNameArguments {
  uint32_t id = 0;                            // Of a host or of a token.
  std::array<char, kMaxNameLength + 1> name;  // The reply, NUL-terminated.
};

// The kernel leaves the permission checks of the `system.` namespace to the file system.
inline constexpr const char* kWriteTokenAttribute = "system.poolfs.write_token";

// Numbers 1, 2, 4 to 6 and 41 had other arguments, and are not reused.
inline constexpr unsigned kIoctlType = 0xB9;
inline constexpr unsigned kSpaceUsageIoctl = _IOR(kIoctlType, 3, SpaceUsage);
inline constexpr unsigned kEntryStateIoctl = _IOWR(kIoctlType, 16, EntryStateArguments);
inline constexpr unsigned kHostNameIoctl = _IOWR(kIoctlType, 40, CreatorNameArguments);
inline constexpr unsigned kTokenNameIoctl = _IOWR(kIoctlType, 39, CreatorNameArguments);
inline constexpr unsigned kDirectoryPositionIoctl = _IOR(kIoctlType, 42, DirectoryPosition);
inline constexpr unsigned kInodeVersionsIoctl = _IOWR(kIoctlType, 44, InodeVersionArguments);
inline constexpr unsigned kFixedPartitionIoctl = _IOR(kIoctlType, 48, uint64_t);
// Only for root. Fails with EALREADY while the process of an earlier call exists.
inline constexpr unsigned kClaimMountIoctl = _IOR(kIoctlType, 64, DaemonInfo);
// These fail with ENOKEY unless their write token is registered.
inline constexpr unsigned kPinIoctl = _IOW(kIoctlType, 7, ControlArguments);
inline constexpr unsigned kConditionalUnlinkIoctl = _IOW(kIoctlType, 8, ControlArguments);
inline constexpr unsigned kUnlinkEntryIoctl = _IOW(kIoctlType, 43, UnlinkEntryArguments);
inline constexpr unsigned kReclaimIoctl = _IOW(kIoctlType, 9, ControlArguments);
inline constexpr unsigned kReclaimOrphansIoctl = _IOW(kIoctlType, 10, ControlArguments);
inline constexpr unsigned kCreateCacheTreeIoctl = _IOW(kIoctlType, 11, ControlArguments);
inline constexpr unsigned kCreateIndependentCacheTreeIoctl = _IOW(kIoctlType, 17, ControlArguments);
inline constexpr unsigned kCreateBudgetTreeIoctl = _IOW(kIoctlType, 24, BudgetArguments);
inline constexpr unsigned kUnpinIoctl = _IOW(kIoctlType, 12, ControlArguments);

// FileSystem::get_space_usage() for the pool that holds `directory_fd`.
Result<SpaceUsage> get_space_usage(int directory_fd);
// FileSystem::get_attributes() for `name`, which may be ".". It ignores anything mounted there.
Result<EntryState> get_entry_state(int directory_fd, std::string_view name);
Result<DirectoryPosition> get_directory_position(int directory_fd);
// MountSupport::needs_fixed_partition().
Result<bool> needs_fixed_partition(int directory_fd);
Result<InodeVersionPage> list_inode_versions(int directory_fd, const InodeQuery& query);
// FileSystem::find_host_name().
Result<std::string> find_host_name(int directory_fd, uint32_t host_id);
// Any user may ask for the name of an Origin's token. The result is "" if the pool does not know
// it.
Result<std::string> find_token_name(int directory_fd, uint32_t token_id);

// Sends requests that change the pool. Each fails with EROFS on a read-only mount.
class DirectoryControl {
 public:
  explicit DirectoryControl(int directory_fd);
  // Shares the removal rights of `ancestor`, whose descriptor must stay open.
  DirectoryControl(int directory_fd, const DirectoryControl& ancestor)
      : directory_fd_(directory_fd),
        root_fd_(ancestor.root_fd_),
        write_token_(ancestor.write_token_) {}

  // FileSystem::pin_directory(). Only for root and the daemon's user.
  Result<void> pin_directory();
  // FileSystem::unpin_directory() for the child `name`, or "." for the pool's root. Fails with
  // ETXTBSY while a program uses one of the directories.
  Result<void> unpin_directory(std::string_view name);
  // Fails with EBUSY if that would expose the files of a mount below the directory to removal.
  Result<void> create_cache_tree(const CacheTreeOptions& options);
  // FileSystem::unlink() with a condition.
  Result<void> unlink_if_unchanged(std::string_view name, const UnlinkCondition& condition);
  Result<void> unlink_cache_entry(std::string_view name, const UnlinkCondition& condition,
                                  const EntryScope& scope, bool ignores_use);
  // FileSystem::reclaim_space() on the host that serves the directory. Needs permission to create
  // files in it, with which a user can cause the same work anyway.
  Result<void> reclaim_space(ReclaimScope scope = ReclaimScope::kEverything);

 private:
  Result<void> send_request(unsigned request, ControlArguments arguments) {
    return send_request(request, &arguments, arguments.write_token);
  }
  // `token_field` is within `*arguments`.
  Result<void> send_request(unsigned request, void* arguments, uint64_t& token_field);

  int directory_fd_;
  int root_fd_;
  uint64_t write_token_;
  bool is_registered_ = false;
};

inline Result<void> unlink_if_unchanged(int directory_fd, std::string_view name,
                                        const UnlinkCondition& condition) {
  return DirectoryControl(directory_fd).unlink_if_unchanged(name, condition);
}

inline Result<void> reclaim_space(int directory_fd,
                                  ReclaimScope scope = ReclaimScope::kEverything) {
  return DirectoryControl(directory_fd).reclaim_space(scope);
}

}  // namespace poolfs::fuse
