#include "tools/replicas/exclusion_check.h"

namespace poolfs {

Result<void> check_exclusion(std::span<const MemberReport> members, uint64_t suspect_id) {
  for (size_t index = 0; index < members.size(); ++index) {
    bool has_suspect = false;
    for (const auto& [address, status] : members[index].replicas) {
      if (!status || status->partner_state == PartnerState::kNormal) continue;
      // Through a slow link, the suspect finds all of its partners slow, and its arbiters too.
      if (status->process_id == suspect_id && status->partner_state == PartnerState::kSlow)
        continue;
      if (status->partner_process_id != suspect_id)
        return make_error(EAGAIN, "the partner of {} is slow too", address);
      has_suspect = true;
    }
    if (!has_suspect && !members[index].is_redundant())
      return make_error(EAGAIN, "member {} is not redundant", index);
  }
  return {};
}

}  // namespace poolfs
