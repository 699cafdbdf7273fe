#include "tools/replicas/activate_level.h"

#include "admin/admin.h"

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

}  // namespace

Result<uint32_t> activate_highest_level(const std::shared_ptr<Pool>& pool,
                                        std::span<const MemberReport> members) {
  const uint32_t previous_level = TRY(read_active_level(pool));
  const uint32_t level = get_highest_level();
  if (previous_level == level) return previous_level;
  TRY(check_server_levels(members, level));
  TRY(activate_level(pool, level));
  return previous_level;
}

}  // namespace poolfs
