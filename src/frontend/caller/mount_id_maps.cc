#include "frontend/caller/mount_id_maps.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <array>

#include "common/os/file_descriptor.h"
#include "common/text.h"

namespace poolfs {
namespace {

constexpr size_t kMaxCachedTableCount = 1024;

// The interfaces of Linux 6.15, which Debian 12's headers lack.
constexpr int kStatmountCall = 457;
constexpr int kListmountCall = 458;
constexpr uint64_t kRootMountId = UINT64_MAX;  // LSMT_ROOT
constexpr uint64_t kBasicFields = 0x3;         // STATMOUNT_SB_BASIC and STATMOUNT_MNT_BASIC
constexpr uint64_t kSupportedMaskField = 0x1000;
constexpr uint64_t kIdMapFields = 0x6000;
constexpr int kPidfdThreadFlag = O_EXCL;

// struct pidfd_info
struct ThreadInfo {
  std::array<uint32_t, 13> unused_fields;
  uint32_t file_system_uid;
  uint32_t file_system_gid;
  uint32_t exit_code;
};
static_assert(sizeof(ThreadInfo) == 64);

constexpr unsigned kGetThreadInfoIoctl = _IOWR(0xFF, 11, ThreadInfo);
constexpr unsigned kOpenMountNamespaceIoctl = _IO(0xFF, 3);
constexpr unsigned kGetMountNamespaceIdIoctl = _IOR(0xB7, 5, uint64_t);

// struct mnt_id_req
struct MountQuery {
  uint64_t size = sizeof(MountQuery);
  uint64_t mount_id = 0;
  uint64_t parameter = 0;
  uint64_t namespace_id = 0;  // 0 is the caller's.
};

// struct statmount, with room for two maps of the kernel's 340 ranges.
struct MountStatus {
  struct StringList {
    uint32_t count;
    uint32_t offset;
  };

  uint64_t size;
  uint64_t field_mask;
  uint32_t device_major;
  uint32_t device_minor;
  std::array<uint64_t, 5> unused_ids;
  uint64_t attributes;
  std::array<uint64_t, 10> unused_fields;
  StringList user_ranges;
  StringList group_ranges;
  std::array<uint64_t, 43> reserved;
  std::array<char, 24576> strings;
};
static_assert(offsetof(MountStatus, user_ranges) == 152 && offsetof(MountStatus, strings) == 512);

struct ThreadContext {
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t namespace_id = 0;
};

Result<ThreadContext> read_thread_context(uint32_t thread_id) {
  const FileDescriptor thread(
      static_cast<int>(syscall(SYS_pidfd_open, thread_id, kPidfdThreadFlag)));
  ThreadInfo info{};
  if (!thread.is_valid() || ioctl(thread.get(), kGetThreadInfoIoctl, &info) != 0) {
    return make_error(errno);
  }
  ThreadContext context{info.file_system_uid, info.file_system_gid};
  const FileDescriptor mount_namespace(ioctl(thread.get(), kOpenMountNamespaceIoctl, 0));
  if (!mount_namespace.is_valid() ||
      ioctl(mount_namespace.get(), kGetMountNamespaceIdIoctl, &context.namespace_id) != 0) {
    return make_error(errno);
  }
  return context;
}

Result<std::vector<uint64_t>> list_mounts(uint64_t namespace_id) {
  const MountQuery query{.mount_id = kRootMountId, .namespace_id = namespace_id};
  for (size_t capacity = 128;; capacity *= 8) {
    std::vector<uint64_t> mount_ids(capacity);
    const ssize_t count = syscall(kListmountCall, &query, mount_ids.data(), capacity, 0);
    if (count < 0) return make_error(errno);
    mount_ids.resize(count);
    if (mount_ids.size() < capacity) return mount_ids;
  }
}

Result<std::unique_ptr<MountStatus>> read_mount_status(uint64_t namespace_id, uint64_t mount_id) {
  const MountQuery query{.mount_id = mount_id,
                         .parameter = kBasicFields | kSupportedMaskField | kIdMapFields,
                         .namespace_id = namespace_id};
  auto status = std::make_unique<MountStatus>();
  if (syscall(kStatmountCall, &query, status.get(), sizeof(MountStatus), 0) != 0) {
    return make_error(errno);
  }
  return status;
}

IdMap parse_id_map(const MountStatus& status, MountStatus::StringList list) {
  std::string_view text(status.strings.begin() + list.offset, status.strings.end());
  IdMap id_map;
  while (id_map.ranges.size() < list.count) {
    std::string_view range = take_field(text, '\0');
    const auto take_number = [&] { return parse_integer<uint32_t>(take_field(range, ' ')); };
    id_map.ranges.push_back({take_number(), take_number(), take_number()});
  }
  return id_map;
}

uint32_t translate_id(const IdMap& id_map, uint32_t id, uint32_t IdMap::Range::*first_source_id,
                      uint32_t IdMap::Range::*first_target_id) {
  for (const IdMap::Range& range : id_map.ranges) {
    const uint32_t offset = id - range.*first_source_id;
    if (offset < range.id_count) return range.*first_target_id + offset;
  }
  return kUnmappedId;
}

}  // namespace

uint32_t IdMap::get_pool_id(uint32_t host_id) const {
  return translate_id(*this, host_id, &Range::first_host_id, &Range::first_pool_id);
}

uint32_t IdMap::get_host_id(uint32_t pool_id) const {
  return translate_id(*this, pool_id, &Range::first_pool_id, &Range::first_host_id);
}

Result<void> check_mount_id_map_support() {
  if (geteuid() != 0) return make_error(EPERM, "--allow-idmap needs a daemon that runs as root");
  // Any listed mount may be unmounted meanwhile.
  for (const uint64_t mount_id : list_mounts(0).value_or(std::vector<uint64_t>())) {
    const auto status = read_mount_status(0, mount_id);
    // The two kinds of field were added together.
    if (status && ((*status)->field_mask & kSupportedMaskField) != 0) return {};
  }
  return make_error(EOPNOTSUPP, "--allow-idmap needs the statmount system call of Linux 6.15");
}

PoolIdentity MountIdMaps::identify_thread(uint32_t thread_id) {
  const Result<ThreadContext> thread = read_thread_context(thread_id);
  if (!thread) return {};
  const auto table = load_mount_table(thread->namespace_id).value_or(nullptr);
  if (!table) return {};
  std::vector<PoolIdentity> identities;
  if (table->has_unmapped_mount) identities.push_back({thread->uid, thread->gid, nullptr});
  for (const MountIdMap& id_map : table->id_maps) {
    const uint32_t uid = id_map.users.get_pool_id(thread->uid);
    if (uid == kUnmappedId) continue;
    identities.push_back({uid, id_map.groups.get_pool_id(thread->gid), {table, &id_map}});
  }
  if (identities.size() > 1) {
    std::call_once(ambiguity_warning_, [&] {
      spdlog::warn(
          "thread {} gets only the permissions that all users have, since its mount namespace has "
          "mounts with different ID maps for user {}; unmount all but one there",
          thread_id, thread->uid);
    });
  }
  return identities.size() == 1 ? std::move(identities.front()) : PoolIdentity{};
}

Result<std::shared_ptr<const MountIdMaps::MountTable>> MountIdMaps::load_mount_table(
    uint64_t namespace_id) {
  MountTable table{TRY(list_mounts(namespace_id))};
  std::unique_lock lock(mutex_);
  const auto cached = tables_.find(namespace_id);
  if (cached != tables_.end() && cached->second->mount_ids == table.mount_ids) {
    return cached->second;
  }
  lock.unlock();
  for (const uint64_t mount_id : table.mount_ids) {
    auto result = read_mount_status(namespace_id, mount_id);
    if (!result && result.error().code == ENOENT) continue;  // Unmounted since the listing.
    const std::unique_ptr<MountStatus> status = TRY(std::move(result));
    if (makedev(status->device_major, status->device_minor) != device_number_) continue;
    MountIdMap id_map{parse_id_map(*status, status->user_ranges),
                      parse_id_map(*status, status->group_ranges)};
    if ((status->attributes & MOUNT_ATTR_IDMAP) == 0) {
      table.has_unmapped_mount = true;
    } else if (std::ranges::count(table.id_maps, id_map) == 0) {
      table.id_maps.push_back(std::move(id_map));
    }
  }
  lock.lock();
  if (tables_.size() >= kMaxCachedTableCount) tables_.clear();
  return tables_[namespace_id] = std::make_shared<MountTable>(std::move(table));
}

}  // namespace poolfs
