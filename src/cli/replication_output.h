// The replication part of `poolfs status` and `poolfs top`.
#pragma once

#include <nlohmann/json.hpp>

#include "tools/replicas/replication_report.h"

namespace poolfs {

nlohmann::ordered_json make_members_json(std::span<const MemberReport> members);
// "durable", "memory", "mixed", or "unknown" if no server has answered.
std::string_view get_storage_kind(std::span<const MemberReport> members);
// For each slow replica, and each member that would not survive a failure.
std::vector<std::string> list_member_warnings(std::span<const MemberReport> members);
// Prints nothing if `members` is empty.
void print_member_table(std::span<const MemberReport> members);

}  // namespace poolfs
