#include "tools/replicas/replica_service.h"

#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "admin/pool_member.h"
#include "format/level_word.h"
#include "pool/durable/log_file.h"
#include "pool/pool_url.h"
#include "pool/remote/remote_pool.h"
#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/exclusion_check.h"
#include "tools/replicas/replica_storage.h"
#include "tools/replicas/site_plan.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kCreationRetryDelay{200};
constexpr std::chrono::milliseconds kExclusionRetryDelay{500};
constexpr std::chrono::seconds kWarningPeriod{60};
constexpr std::chrono::seconds kFirstWarningDelay{3};
constexpr std::chrono::seconds kStorageRetryDelay{10};

bool is_storage_error(const Error& error) {
  return error.code == kUnreadableHeader ||
         (error.code == EIO && error.kind != ErrorKind::kCorruption) || error.code == ENOSPC ||
         error.code == EDQUOT || error.code == EROFS;
}

Result<std::string> choose_own_address(const ReplicaServiceOptions& options) {
  if (!options.own_address.empty()) return options.own_address;
  const auto [host, port] = TRY(split_address(options.server.listen_address));
  if (host != "0.0.0.0" && host != "::") return options.server.listen_address;
  utsname names{};
  uname(&names);
  return fmt::format("{}:{}", names.nodename, port);
}

// True for a copy of the member of `peer` that has no role, and to which bytes were appended. The
// size in an identity is never less than the superblock requires, so those bytes are unused.
bool has_excess_bytes(const ReplicaStatusFields& status, const ReplicaStatusFields& peer) {
  MemberIdentity identity = status.identity;
  return std::exchange(identity.file_size, peer.identity.file_size) > peer.identity.file_size &&
         identity == peer.identity && status.role == ReplicaRole::kUnassigned;
}

bool has_recorded_table(const PoolUrl& url, const TokenKey& key) {
  return std::ranges::any_of(
      exchange_machine_tables(url.machines, key, {}),
      [](const Result<MachineMessage>& reply) { return reply && reply->table.is_recorded(); });
}

}  // namespace

Result<bool> check_reported_level(const ReplicaServiceOptions& options, const TokenKey& key) {
  const auto& members = options.pool_url.members;
  const MemberReport member =
      fetch_member_report(members.empty() ? MemberAddresses{options.peer_address} : members.front(),
                          key, {.is_from_server = true});
  for (const auto& [address, status] : member.replicas) {
    if (!status) continue;
    const LevelWord levels{.active_level = static_cast<uint16_t>(status->active_level)};
    TRY(levels.check_support(address, get_highest_level()));
  }
  return member.find_primary() != nullptr;
}

ReplicaServiceOptions ReplicaService::get_options() {
  const std::scoped_lock lock(mutex_);
  return options_;
}

void ReplicaService::update_arbiters(std::vector<std::string> addresses) {
  const std::scoped_lock lock(mutex_);
  std::ranges::copy(options_.arbiter_addresses, std::back_inserter(addresses));
  if (server_) server_->get_replica()->set_arbiters(std::move(addresses));
}

void ReplicaService::update_options(ReplicaServiceOptions options) {
  const std::scoped_lock lock(maintenance_mutex_, mutex_);
  options_ = std::move(options);
  if (server_) apply_assignment();
}

// The arbiters come first, so that no status has the new table version with an earlier arbiter.
void ReplicaService::apply_assignment() {
  server_->get_replica()->set_arbiters(options_.arbiter_addresses);
  server_->get_replica()->set_assignment(options_.get_assignment());
}

bool ReplicaService::try_stop_server(uint64_t state_id) {
  const std::scoped_lock lock(maintenance_mutex_, mutex_);
  if (!server_ || server_->get_replica()->get_status().state_id != state_id) return false;
  server_.reset();
  listener_.reset();
  is_stopped_ = true;
  return true;
}

Result<void> ReplicaService::restart_server() {
  const std::scoped_lock lock(mutex_);
  if (server_)
    std::ranges::copy(server_->list_failed_regions(), std::back_inserter(failed_regions_));
  server_.reset();
  if (!listener_) listener_ = TRY(open_server_port(options_.server));
  std::error_code error;
  had_file_ = exists(options_.path, error);
  storage_error_code_ = 0;
  Result<void> result = open_replica_file(options_.path)
                            .and_then(std::bind_front(&ReplicaService::start_server, this));
  if (result || !is_storage_error(result.error())) return result;
  // The machine's other replicas, and the arbiter and the status on this port, do not need the
  // file.
  spdlog::error("{}; it serves without that file, and tries again in {} s",
                describe_error(result.error()), kStorageRetryDelay.count());
  storage_error_code_ = result.error().code;
  storage_retry_time_ = std::chrono::steady_clock::now() + kStorageRetryDelay;
  return start_server({.file = {.is_damaged = true}});
}

Result<void> ReplicaService::start_server(const StoredReplica& stored) {
  const MemberIdentity& identity = stored.file.identity;
  const uint32_t expected_index = options_.member_index.value_or(identity.member_index);
  if (identity.is_known() && identity.member_index != expected_index) {
    return make_error(EINVAL, "{}: is member {}, but --machines gives this path member {}",
                      options_.path.string(), identity.member_index, expected_index);
  }
  const std::string own_address = TRY(choose_own_address(options_));
  ReplicaConfiguration configuration{
      .name = options_.path.string(),
      .options = {.own_address = own_address, .peer_address = options_.peer_address},
      .file = stored.file,
      .mark_file_replicated = [pool = stored.pool] { return set_replication_feature(*pool, true); },
      .has_had_sums_file = stored.has_had_sums_file};
  if (!stored.pool && storage_error_code_ == 0) failed_regions_.clear();
  configuration.file.failed_regions = failed_regions_;
  configuration.options.prefers_primary_role = options_.prefers_primary_role;
  configuration.options.file_index = options_.file_index;
  configuration.options.timeout_tick_count =
      static_cast<uint32_t>(options_.failover_timeout / kTickPeriod);
  configuration.options.max_sent_chunk_count =
      std::max<uint64_t>(options_.copy_window_size / configuration.options.chunk_size, 1);
  configuration.options.min_busy_batches_per_tick = divide_up(
      options_.busy_batch_rate, std::chrono::seconds(options_.server.primary_count) / kTickPeriod);
  ServerOptions server_options = options_.server;
  server_options.listener = listener_;
  if (stored.pool) server_options.paged_regions = TRY(list_paged_regions(*stored.pool));
  server_ = TRY(MemoryServer::start_replica(stored.pool, server_options, key_, configuration));
  apply_assignment();
  return {};
}

std::optional<ReplicaStatus> ReplicaService::get_status() {
  const std::scoped_lock lock(mutex_);
  return server_ ? std::optional(server_->get_replica()->get_status()) : std::nullopt;
}

void ReplicaService::visit_server(const std::function<void(MemoryServer&)>& visit) {
  const std::scoped_lock lock(mutex_);
  if (server_) visit(*server_);
}

Result<void> ReplicaService::maintain_replica() {
  const std::scoped_lock lock(maintenance_mutex_);
  if (is_stopped_) return {};
  if (!server_) return restart_server();
  ReplicaDriver& replica = *server_->get_replica();
  const ReplicaStatus status = replica.get_status();
  const std::vector<Peer> peers = replica.list_responsive_peers();
  report_wait(status, peers);
  consider_exclusion(status);
  if (const Result<void> result = server_->extend_file(); !result)
    return make_error(EAGAIN, "{}", describe_error(result.error()));
  if (status.role != ReplicaRole::kUnassigned) return {};
  report_spare(status, peers);
  for (const Peer& peer : peers) {
    if (has_excess_bytes(status, *peer.status))
      return truncate_file(peer.status->identity.file_size);
    if (has_excess_bytes(*peer.status, status)) return {};  // The peer truncates its file.
  }
  TRY(check_configured_peer(status, peers));
  if (status.record.state <= FileState::kSole) return {};
  std::error_code error;
  if (server_->has_pool() || had_file_ != exists(options_.path, error)) return restart_server();
  if (storage_error_code_ != 0) {
    if (std::chrono::steady_clock::now() >= storage_retry_time_) return restart_server();
    if (storage_error_code_ != kUnreadableHeader) return {};  // The file may be intact.
  }

  for (const Peer& peer : peers) {
    if (can_create_file_from(*peer.status, options_.get_assignment()) &&
        check_peer(status, *peer.status)) {
      return prepare_file(peer);
    }
  }
  const auto lacks_file = [](const Peer& peer) {
    return peer.status->record.state == FileState::kAbsent;
  };
  if (options_.create_member && !is_unused_ && status.record.state == FileState::kAbsent &&
      !peers.empty() && std::ranges::all_of(peers, lacks_file)) {
    return create_member();
  }
  return {};
}

Result<void> ReplicaService::truncate_file(uint64_t size) {
  {
    const std::scoped_lock lock(mutex_);
    server_.reset();
  }
  if (truncate(options_.path.c_str(), static_cast<off_t>(size)) != 0)
    return make_system_error(options_.path.string());
  spdlog::warn("{}: was larger than its member, and is truncated to {} bytes",
               options_.path.string(), size);
  return restart_server();
}

Result<void> ReplicaService::create_member() {
  Result<void> result = options_.create_member();
  if (result) return result;
  is_unused_ = result.error().code == ERANGE;
  if (!is_unused_ && result.error().code != EAGAIN) return result;
  if (std::exchange(creation_obstacle_, result.error().message) != result.error().message) {
    spdlog::info("{}: {}", options_.path.string(), creation_obstacle_);
  }
  std::this_thread::sleep_for(kCreationRetryDelay);
  return {};
}

Result<void> ReplicaService::check_peer(const ReplicaStatus& status,
                                        const ReplicaStatusFields& peer) const {
  if (peer.process_id == status.process_id) return make_error(EINVAL, "is this process itself");
  const uint32_t expected_index = options_.member_index.value_or(peer.identity.member_index);
  if (peer.identity.is_known() && peer.identity.member_index != expected_index) {
    return make_error(EINVAL,
                      "has member {} instead of member {}; list --machines in the same order on "
                      "every machine, with the same --partitions",
                      peer.identity.member_index, expected_index);
  }
  return check_same_member(status.identity, peer);
}

Result<void> ReplicaService::check_configured_peer(const ReplicaStatus& status,
                                                   std::span<const Peer> peers) {
  Result<void> result = server_->get_replica()->get_link_result(options_.peer_address);
  const int code = result ? 0 : result.error().code;
  was_peer_absent_ |= server_->get_replica()->was_server_absent(options_.peer_address);
  if (code != EACCES && code != EPROTO && code != EPROTONOSUPPORT) {
    const auto peer = std::ranges::find(peers, options_.peer_address, &Peer::address);
    result = peer == peers.end() ? Result<void>() : check_peer(status, *peer->status);
  }
  if (result) return {};
  // A recorded table will replace the placement that a replica without a file has from --machines.
  // A leaving replica only waits until RingMachine stops it.
  if (options_.is_leaving ||
      (status.record.state == FileState::kAbsent && has_recorded_table(options_.pool_url, key_))) {
    std::this_thread::sleep_for(kCreationRetryDelay);
    return {};
  }
  // Of two servers that disagree, only the later one exits.
  return make_error(was_peer_absent_ ? EAGAIN : result.error().code, "{}: peer {}: {}",
                    options_.path.string(), options_.peer_address, result.error().message);
}

Result<void> ReplicaService::prepare_file(const Peer& peer) {
  const auto member = RemotePool::open_url(format_member_url({peer.address}), key_,
                                           {.reconnect_timeout = std::chrono::seconds(2)});
  const Result<Superblock> superblock =
      member.and_then([](const auto& pool) { return fetch_unchecked_superblock(*pool); });
  if (!superblock) {
    spdlog::warn("{}: {}; retrying", options_.path.string(), describe_error(superblock.error()));
    return {};
  }
  if (superblock->label.geometry.is_striped()) return make_striped_pool_error(peer.address);
  const uint64_t file_size = (*member)->get_size();
  if (make_member_identity(*superblock, file_size) != peer.status->identity) return {};
  if (options_.check_superblock) TRY(options_.check_superblock(*superblock));
  TRY(prepare_replica_file(options_.path, *superblock, file_size));
  return restart_server();
}

void ReplicaService::consider_exclusion(const ReplicaStatus& status) {
  if (status.partner_state != PartnerState::kExcludable) return exclusion_obstacle_.clear();
  if (std::chrono::steady_clock::now() < next_exclusion_time_) return;
  const Result<void> check =
      check_exclusion(fetch_member_reports(options_.pool_url, key_, {.is_from_server = true}),
                      status.partner_process_id);
  next_exclusion_time_ = std::chrono::steady_clock::now() + kExclusionRetryDelay;
  if (check) return server_->get_replica()->exclude_partner(status.partner_process_id);
  if (std::exchange(exclusion_obstacle_, check.error().message) != check.error().message) {
    spdlog::warn("{}: its partner is slow, but stays in its role, since {}", options_.path.string(),
                 exclusion_obstacle_);
  }
}

void ReplicaService::report_wait(const ReplicaStatus& status, std::span<const Peer> peers) {
  const auto now = std::chrono::steady_clock::now();
  const auto is_serving = [](const Peer& peer) { return peer.status->is_serving(); };
  // A primary that begins to claim the ticket keeps its state ID.
  if (std::exchange(waiting_state_id_, status.state_id) != status.state_id || status.is_serving() ||
      std::ranges::any_of(peers, is_serving)) {
    report_time_ = now + kFirstWarningDelay;
  }
  if (now < report_time_ || status.record.state == FileState::kAbsent) return;
  report_time_ = now + kWarningPeriod;
  const auto is_uncertain = [&](const Peer& peer) {
    return status.is_history_uncertain(*peer.status);
  };
  if (std::ranges::any_of(peers, is_uncertain)) {
    return spdlog::warn(
        "{}: cannot prove that its file is the latest, since the files were restored or copied on "
        "at least one machine, and may lack confirmed changes; `poolfs promote --force` serves "
        "them",
        options_.path.string());
  }
  spdlog::warn(
      "{}: cannot prove that its file is the latest, and waits for {}; if that copy is lost, see "
      "`poolfs promote --help`",
      options_.path.string(), options_.peer_address);
}

// A restart of a retired machine and a move back to it have the same files and command line.
void ReplicaService::report_spare(const ReplicaStatus& status, std::span<const Peer> peers) {
  const auto has_partner = [](const Peer& peer) {
    return peer.status->backup_log_id != 0 || peer.status->role == ReplicaRole::kBackup;
  };
  if (status.is_retired == 0 || status.table_version != 0 ||
      std::ranges::none_of(peers, has_partner) ||
      std::exchange(spare_state_id_, status.state_id) == status.state_id) {
    return;
  }
  spdlog::warn(
      "{}: was retired by a move, and stays a spare; to move back to this machine, stop its "
      "server, "
      "remove this file, and start the server again",
      options_.path.string());
}

}  // namespace poolfs
