#include "tools/replicas/activate_level.h"

#include "admin/admin.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs {
namespace {

Result<void> check_server_levels(std::span<const MemberReport> members, uint32_t level) {
  for (size_t index = 0; index < members.size(); ++index) {
    const MemberReport& member = members[index];
    for (const auto& [address, status] : member.replicas) {
      // A member with two current copies no longer needs a further server that its URL names.
      if (status ? status->highest_level >= level : member.get_copy_count() == 2) continue;
      if (!status) {
        return make_error(EBUSY, "the level of server {} is unknown: {}", address,
                          describe_error(status.error()));
      }
      return make_error(EBUSY,
                        "server {} supports only levels up to {}, and not level {}; upgrade it",
                        address, status->highest_level, level);
    }
    if (member.get_copy_count() == 1) {
      return make_error(EBUSY, "member {} has only one copy; start its other server first", index);
    }
  }
  return {};
}

// Only a URL reaches the server of a file, and shows its level.
Result<FileDescriptor> exclude_servers(const Pool& pool) {
  const auto* mapped_pool = dynamic_cast<const MappedPool*>(&pool);
  if (mapped_pool == nullptr) return FileDescriptor();
  Result<FileDescriptor> lock = mapped_pool->acquire_server_lock();
  if (lock || lock.error().code != EBUSY) return lock;
  return make_error(
      EBUSY,
      "{}: a memory server holds this file, and its level is unknown; give the pool's tcp:// URL",
      pool.get_location());
}

}  // namespace

Result<void> check_arbiter_levels(std::span<const MemberReport> members) {
  for (const MemberReport& member : members) {
    for (const auto& [address, status] : member.replicas) {
      if (!status || status->arbiter_level >= get_highest_level()) continue;
      return make_error(EBUSY,
                        "an arbiter of server {} does not answer, or does not support level {}; "
                        "start or upgrade it",
                        address, get_highest_level());
    }
  }
  return {};
}

Result<uint32_t> activate_highest_level(const std::shared_ptr<Pool>& pool,
                                        std::span<const MemberReport> members) {
  const uint32_t previous_level = TRY(read_active_level(pool));
  const uint32_t level = get_highest_level();
  if (previous_level == level) return previous_level;
  TRY(check_server_levels(members, level));
  TRY(check_arbiter_levels(members));
  const FileDescriptor server_lock = TRY(exclude_servers(*pool));
  TRY(activate_level(pool, level));
  return previous_level;
}

}  // namespace poolfs
