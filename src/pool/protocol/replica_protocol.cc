#include "pool/protocol/replica_protocol.h"

#include <fmt/format.h>

#include <array>
#include <sstream>

namespace poolfs {

// A server reads the text only of a replica's request.
ByteBuffer encode_status_request(const StatusRequest& request, bool is_padded) {
  return make_frame(FrameType::kStatusRequest, request,
                    std::string(is_padded ? kProbeSize : 0, ' '));
}

// decode_status() skips the padding, like the spaces between the addresses.
ByteBuffer encode_status(const ReplicaStatus& status, bool is_padded) {
  std::string text = fmt::format("{}", fmt::join(status.peer_addresses, " "));
  if (is_padded) text.append(kProbeSize, ' ');
  return make_frame<ReplicaStatusFields>(FrameType::kStatus, status, text);
}

Result<ReplicaStatus> decode_status(const Frame& frame) {
  std::string text;
  ReplicaStatus status{TRY(decode_message<ReplicaStatusFields>(
      FrameType::kStatus, frame, text, offsetof(ReplicaStatusFields, poller_count)))};
  if (status.role > ReplicaRole::kUnreplicated || status.record.state > FileState::kDamaged) {
    return make_error(EPROTO, "the status has an unknown role or file state");
  }
  std::istringstream stream(text);
  for (std::string address; stream >> address;) status.peer_addresses.push_back(address);
  return status;
}

const char* get_role_name(ReplicaRole role) {
  constexpr std::array kNames = {"unassigned", "joining",   "backup",      "candidate",
                                 "primary",    "suspended", "unreplicated"};
  return kNames.at(static_cast<size_t>(role));
}

const char* get_file_state_name(FileState state) {
  constexpr std::array kNames = {"unreplicated", "incomplete", "backup", "paired",
                                 "sole",         "absent",     "damaged"};
  return kNames.at(static_cast<size_t>(state));
}

Result<void> check_same_member(const MemberIdentity& expected, const ReplicaStatusFields& status) {
  if (status.role == ReplicaRole::kUnreplicated) {
    return make_error(EINVAL, "is not a replica; start its server with --peer or --machines");
  }
  const MemberIdentity& actual = status.identity;
  if (!expected.is_known() || !actual.is_known() || actual == expected) return {};
  if (actual.pool_id != expected.pool_id) {
    return make_error(EINVAL, "has another pool, with ID {:016x} instead of {:016x}",
                      actual.pool_id, expected.pool_id);
  }
  if (actual.member_index != expected.member_index) {
    return make_error(EINVAL, "has member {} of the pool instead of member {}", actual.member_index,
                      expected.member_index);
  }
  return make_error(EINVAL, "has a file of another size, {} bytes instead of {}", actual.file_size,
                    expected.file_size);
}

}  // namespace poolfs
