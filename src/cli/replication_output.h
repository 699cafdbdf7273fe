// The replication part of `poolfs status`.
#pragma once

#include <nlohmann/json.hpp>

#include "tools/replicas/replication_report.h"

namespace poolfs {

nlohmann::ordered_json make_members_json(std::span<const MemberReport> members);
// Prints nothing if `members` is empty.
void print_member_table(std::span<const MemberReport> members);

}  // namespace poolfs
