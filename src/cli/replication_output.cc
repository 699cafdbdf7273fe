#include "cli/replication_output.h"

#include "cli/report_output.h"
#include "common/units.h"

namespace poolfs {
namespace {

// What the other replica of `member` has found about `replica`.
PartnerState find_reported_state(const MemberReport& member, const ReplicaReport& replica) {
  for (const auto& [address, status] : member.replicas) {
    if (!status || status->partner_state == PartnerState::kNormal) continue;
    // A slow replica may miss the timeout of this report.
    if (replica.status ? replica.status->process_id == status->partner_process_id
                       : replica.status.error().code == ETIMEDOUT) {
      return status->partner_state;
    }
  }
  return PartnerState::kNormal;
}

void add_speed_warning(const MemberReport& member, const ReplicaReport& replica,
                       std::vector<std::string>& warnings) {
  const PartnerState state = find_reported_state(member, replica);
  if (state == PartnerState::kNormal) return;
  const char* detail = "delays the calls that need it";
  if (state == PartnerState::kExcluded) {
    detail = "is excluded until it answers promptly again";
  } else if (replica.status && replica.status->is_overloaded != 0) {
    detail = "is overloaded";
  }
  warnings.push_back(
      fmt::format("server {} is slow, and {}", escape_control_characters(replica.address), detail));
}

nlohmann::ordered_json make_replica_json(const MemberReport& member, const ReplicaReport& replica) {
  if (!replica.status) {
    return {{"address", replica.address},
            {"role", "unreachable"},
            {"error", describe_error(replica.status.error())}};
  }
  const ReplicaStatus& status = *replica.status;
  const PartnerState reported_state = find_reported_state(member, replica);
  return {{"address", replica.address},
          {"role", get_role_name(status.role)},
          {"file_state", get_file_state_name(status.record.state)},
          {"highest_level", status.highest_level},
          {"term", status.record.term},
          {"failover_count", status.failover_count},
          {"file_size", status.get_required_size()},
          {"synchronized_bytes", status.synchronized_bytes},
          {"copied_bytes", status.copied_bytes},
          {"is_durable", status.is_durable != 0},
          {"is_slow", reported_state != PartnerState::kNormal},
          {"is_excluded", reported_state == PartnerState::kExcluded},
          {"is_overloaded", status.is_overloaded != 0}};
}

std::string describe_state(const ReplicaStatus& status) {
  if (status.role == ReplicaRole::kJoining) {
    return fmt::format("{} of {} caught up", format_size(status.synchronized_bytes),
                       format_size(status.get_required_size()));
  }
  if (status.is_claiming != 0) return "waits for the arbiter or its peer";
  if (status.is_serving() || status.role == ReplicaRole::kBackup) {
    if (status.damaged_page_count == 0) return "current";
    return fmt::format("current, with {} damaged pages", status.damaged_page_count);
  }
  return fmt::format(
      "file state: {}{}", get_file_state_name(status.record.state),
      status.checksum_state == ChecksumState::kDamaged ? ", with a wrong checksum" : "");
}

}  // namespace

nlohmann::ordered_json make_members_json(std::span<const MemberReport> members) {
  auto result = nlohmann::ordered_json::array();
  for (const MemberReport& member : members) {
    auto replicas = nlohmann::ordered_json::array();
    for (const ReplicaReport& replica : member.replicas)
      replicas.push_back(make_replica_json(member, replica));
    result.push_back({{"index", result.size()},
                      {"copy_count", member.get_copy_count()},
                      {"is_redundant", member.is_redundant()},
                      {"replicas", replicas}});
  }
  return result;
}

std::string_view get_storage_kind(std::span<const MemberReport> members) {
  bool has_durable_file = false;
  bool has_volatile_file = false;
  for (const MemberReport& member : members) {
    for (const auto& [address, status] : member.replicas) {
      if (status && status->record.state <= FileState::kSole)
        (status->is_durable != 0 ? has_durable_file : has_volatile_file) = true;
    }
  }
  if (has_durable_file) return has_volatile_file ? "mixed" : "durable";
  return has_volatile_file ? "memory" : "unknown";
}

std::vector<std::string> list_member_warnings(std::span<const MemberReport> members) {
  constexpr std::array kWarningsByCopyCount = {
      "has no primary; start its servers, or see `poolfs promote --help`", "has only one copy",
      "has no arbiter, so it cannot fail over"};
  std::vector<std::string> warnings;
  for (size_t index = 0; index < members.size(); ++index) {
    for (const ReplicaReport& replica : members[index].replicas)
      add_speed_warning(members[index], replica, warnings);
    if (members[index].is_redundant()) continue;
    const auto has_answered = [](const ReplicaReport& replica) {
      return replica.status.has_value();
    };
    if (std::ranges::none_of(members[index].replicas, has_answered)) {
      warnings.push_back(fmt::format("no replica of member {} answers", index));
      continue;
    }
    warnings.push_back(fmt::format("member {} {}", index,
                                   kWarningsByCopyCount.at(members[index].get_copy_count())));
    for (const auto& [address, status] : members[index].replicas) {
      if (status) continue;
      warnings.push_back(fmt::format("server {} of member {} does not answer",
                                     escape_control_characters(address), index));
    }
  }
  return warnings;
}

void print_member_table(std::span<const MemberReport> members) {
  if (members.empty()) return;
  constexpr std::string_view kRow = "{:>6}  {:>6}  {:<24}  {:<11}  {:>5}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "MEMBER", "COPIES", "REPLICA", "ROLE", "TERM", "STATE");
  for (size_t index = 0; index < members.size(); ++index) {
    for (const auto& [address, status] : members[index].replicas) {
      fmt::print(kRow, index, members[index].get_copy_count(), escape_control_characters(address),
                 status ? get_role_name(status->role) : "unreachable",
                 status ? std::to_string(status->record.term) : "",
                 status ? describe_state(*status) : describe_error(status.error()));
    }
  }
  for (const std::string& warning : list_member_warnings(members))
    fmt::print("warning: {}\n", warning);
}

}  // namespace poolfs
