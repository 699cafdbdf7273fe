#include "tools/replicas/replication_report.h"

#include <future>

#include "pool/remote/replicas/machine_client.h"

namespace poolfs {
namespace {

const ReplicaStatus* find_status(const MemberReport& member, const auto& predicate) {
  for (const ReplicaReport& replica : member.replicas) {
    if (replica.status && predicate(*replica.status)) return &*replica.status;
  }
  return nullptr;
}

// Within a term, the order selects the replica that would proceed without an operator. An accepted
// file comes last, since it may be torn.
auto compute_rank(const ReplicaReport& replica) {
  const ReplicaStatus status = replica.status.value_or(ReplicaStatus());
  return std::tuple(
      replica.status && status.record.is_complete(), status.record.term,
      status.record.state != FileState::kUnreplicated, -static_cast<int>(status.checksum_state),
      status.role != ReplicaRole::kUnassigned, status.history_end, status.record.state);
}

// A term also rises without a change of the content, as when the servers stop one after the other.
// Returns `latest`, unless that is damaged and another file has its undamaged content.
const ReplicaReport& prefer_intact_copy(const MemberReport& member, const ReplicaReport& latest) {
  if (latest.status->checksum_state != ChecksumState::kDamaged) return latest;
  const auto copy = std::ranges::find_if(member.replicas, [&](const ReplicaReport& replica) {
    const auto& status = replica.status;
    return status && status->record.is_complete() &&
           status->checksum_state == ChecksumState::kVerified &&
           status->expected_checksum == latest.status->expected_checksum;
  });
  return copy == member.replicas.end() ? latest : *copy;
}

Result<void> check_latest(const MemberReport& member, const ReplicaReport& latest) {
  if (latest.status->checksum_state == ChecksumState::kDamaged) {
    return make_error(EIO, "the file of {} has a wrong checksum, and no other file has its term",
                      latest.address);
  }
  for (const auto& [address, status] : member.replicas) {
    if (!status) return make_error(EHOSTDOWN, "{}: {}", address, describe_error(status.error()));
    if (!status->record.is_complete()) {
      return make_error(ENODATA, "the file of {} is {}", address,
                        get_file_state_name(status->record.state));
    }
    if (address != latest.address && status->role != ReplicaRole::kUnassigned) {
      return make_error(EBUSY, "{} can still win its ticket until its server is restarted",
                        address);
    }
    if (address == latest.address) continue;
    if (latest.status->is_history_uncertain(*status)) {
      return make_error(ENODATA, "the files were restored or copied on at least one machine");
    }
    if (latest.status->record.term == 0) {
      return make_error(ENODATA, "neither file has been a replica, so they cannot be compared");
    }
    if (status->record.state == FileState::kUnreplicated) {
      return make_error(ENODATA, "the file of {} is unreplicated, so they cannot be compared",
                        address);
    }
    if (latest.status->record.state == FileState::kUnreplicated &&
        !latest.status->record.supersedes_partner(status->record)) {
      return make_error(ENODATA, "the accepted file may lack changes of {}", address);
    }
  }
  const uint64_t partner_id = latest.status->record.partner_id;
  const auto is_partner = [&](const auto& status) {
    return status.record.replica_id == partner_id;
  };
  if (find_status(member, is_partner) != nullptr) return {};
  return make_error(ENODATA, "the last partner of {} is not in the URL", latest.address);
}

// A server that is still reading its file, or is paused, may have the only current copy.
Result<void> check_no_silent_server(const MemberReport& member) {
  for (const auto& [address, status] : member.replicas) {
    if (!status && status.error().code == ETIMEDOUT &&
        ClientSocket::connect_to(address, kControlTimeout, {})) {
      return make_error(EBUSY,
                        "{} is running but does not answer, and its file may be later; wait until "
                        "it has started, or stop it",
                        address);
    }
  }
  return {};
}

Result<ReplicaStatus> fetch_expected_status(const std::string& address, const TokenKey& key,
                                            const StatusRequest& request,
                                            const ReportOptions& options) {
  ReplicaStatus status = TRY(ControlClient(address, key, options.timeout).fetch_status(request));
  MemberIdentity expected = status.identity;
  if (options.pool_id != 0) expected.pool_id = options.pool_id;
  expected.member_index = options.member_index.value_or(expected.member_index);
  TRY(check_same_member(expected, {.identity = status.identity}));
  return status;
}

// Calls `fetch_report` for each index in parallel.
std::vector<MemberReport> collect_reports(size_t count, const auto& fetch_report) {
  std::vector<std::future<MemberReport>> futures;
  for (size_t index = 0; index < count; ++index)
    futures.push_back(std::async(std::launch::async, fetch_report, index));
  std::vector<MemberReport> members;
  for (auto& future : futures) members.push_back(future.get());
  return members;
}

std::vector<MemberReport> make_failed_reports(const PoolUrl& url, const Error& error) {
  std::vector<MemberReport> members;
  for (const MemberAddresses& addresses : url.members) {
    MemberReport& member = members.emplace_back();
    for (const std::string& address : addresses)
      member.replicas.push_back({address, tl::make_unexpected(error)});
  }
  return members;
}

}  // namespace

const ReplicaStatus* MemberReport::find_primary() const {
  return find_status(*this, std::mem_fn(&ReplicaStatus::is_serving));
}

const ReplicaStatus* MemberReport::find_backup() const {
  const ReplicaStatus* primary = find_primary();
  return find_status(*this, [&](const ReplicaStatus& status) {
    return primary != nullptr && status.role == ReplicaRole::kBackup &&
           status.record.log_id == primary->backup_log_id;
  });
}

uint32_t MemberReport::get_copy_count() const {
  return (find_primary() != nullptr ? 1 : 0) + (find_backup() != nullptr ? 1 : 0);
}

bool MemberReport::is_redundant() const {
  return get_copy_count() == 2 && find_primary()->has_valid_ticket != 0 &&
         find_backup()->has_valid_ticket != 0 &&
         find_backup()->handover_reason != HandoverReason::kMove;
}

MemberReport fetch_member_report(const MemberAddresses& addresses, const TokenKey& key,
                                 const ReportOptions& options) {
  MemberReport member;
  const StatusRequest request{.process_id = options.is_from_server ? generate_random_id() : 0};
  MemberAddresses known_addresses = addresses;
  for (size_t index = 0; index < known_addresses.size(); ++index) {
    const std::string address = known_addresses[index];
    const auto status = fetch_expected_status(address, key, request, options);
    const auto is_same = [&](const auto& other) { return other.state_id == status->state_id; };
    if (status && find_status(member, is_same) != nullptr) continue;
    if (status || index < addresses.size()) member.replicas.push_back({address, status});
    if (!status) continue;
    for (const std::string& peer : status->peer_addresses) {
      if (std::ranges::count(known_addresses, peer) == 0) known_addresses.push_back(peer);
    }
  }
  return member;
}

std::vector<MemberReport> fetch_member_reports(const PoolUrl& url, const TokenKey& key,
                                               const ReportOptions& options) {
  ReportOptions member_options = options;
  if (url.is_ring()) {
    const Result<SelectedPool> pool = find_listed_pool(url.machines, key);
    if (!pool) return make_failed_reports(url, pool.error());
    if (pool->table.is_recorded()) return fetch_partition_reports(pool->table, key, options);
    member_options.pool_id = pool->pool_id;
  }
  std::vector<MemberReport> members = collect_reports(url.members.size(), [&](size_t index) {
    return fetch_member_report(url.members[index], key, member_options);
  });
  for (size_t index = 0; url.is_ring() && index < members.size(); ++index) {
    const ReplicaStatus* status = find_status(members[index], [](const ReplicaStatus& candidate) {
      return candidate.identity.is_known();
    });
    if (status == nullptr) continue;
    PoolUrl pool_url = url;
    if (!pool_url.select_members(status->identity.member_count)) break;
    if (pool_url.members.size() > members.size())
      return fetch_member_reports({pool_url.members}, key, member_options);
    members.resize(pool_url.members.size());
  }
  return members;
}

MemberReport fetch_partition_report(const MachineTable& table, size_t index, const TokenKey& key,
                                    ReportOptions options) {
  options.pool_id = table.pool_id;
  options.member_index = static_cast<uint32_t>(index);
  return fetch_member_report(table.partitions[index].list_addresses(), key, options);
}

std::vector<MemberReport> fetch_partition_reports(const MachineTable& table, const TokenKey& key,
                                                  const ReportOptions& options) {
  return collect_reports(table.partitions.size(), [&](size_t index) {
    return fetch_partition_report(table, index, key, options);
  });
}

Result<std::pair<std::string, Promotion>> plan_promotion(const MemberReport& member,
                                                         bool is_forced) {
  const ReplicaReport& latest = *std::ranges::max_element(member.replicas, {}, compute_rank);
  if (!latest.status || !latest.status->record.is_complete()) {
    return make_error(ENODATA,
                      "no running replica has a complete file; `poolfs status` shows each one");
  }
  const ReplicaReport& target = prefer_intact_copy(member, latest);
  Promotion promotion{.state_id = target.status->state_id};
  for (const auto& [address, status] : member.replicas) {
    if (!status) continue;
    if (const auto check = check_same_member(latest.status->identity, *status); !check) {
      return make_error(EINVAL, "{} {}", address, check.error().message);
    }
    if (status->record.state == FileState::kDamaged &&
        status->record.term > latest.status->record.term) {
      return make_error(EUCLEAN,
                        "the file of {} was in use at a power loss or a copy, but has term {}, and "
                        "that of {} only {}; stop its server, and run `poolfs fsck --accept "
                        "--force` on that file, or remove it to discard its changes",
                        address, status->record.term, latest.address, latest.status->record.term);
    }
    promotion.max_term = std::max<uint64_t>(promotion.max_term, status->record.term);
  }
  // A promotion would serve the unknown pages, and copy them over the partner's intact ones.
  if (target.status->checksum_state == ChecksumState::kDamaged &&
      target.status->damaged_page_count == 0) {
    return make_error(
        EUCLEAN,
        "the file of {} has a wrong checksum, and no valid sums file locates the "
        "damage; stop its server, and put its `.NAME.sums` back, or accept the damage "
        "with `poolfs fsck --accept --force`, or remove the file to discard its changes",
        target.address);
  }
  if (const Result<void> check = check_latest(member, latest); !check && !is_forced) {
    return make_error(check.error().code,
                      "{}; if no other copy is running or later, --force promotes {}",
                      check.error().message, target.address);
  }
  return std::pair(target.address, promotion);
}

Result<std::string> promote_replica(const MemberReport& member, const TokenKey& key,
                                    bool is_forced) {
  const auto [address, promotion] = TRY(plan_promotion(member, is_forced));
  TRY(check_no_silent_server(member));
  ControlClient client(address, key);
  const Frame reply = TRY(client.exchange_frames(make_frame(FrameType::kPromotion, promotion)));
  if (TRY(decode_status(reply)).is_serving()) return address;
  return make_error(EAGAIN, "{} has a primary, or has just changed its role", address);
}

}  // namespace poolfs
