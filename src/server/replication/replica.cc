#include "server/replication/replica.h"

#include "pool/mapped/batch_executor.h"
#include "pool/protocol/batch_codec.h"

namespace poolfs {
namespace {

ReplicaRecord load_record(const ReplicaFile& file) {
  if (file.memory.get_size() != 0) return load_replica_record(file.memory);
  return {.state = file.is_damaged ? FileState::kDamaged : FileState::kAbsent,
          .term = file.torn_term};
}

}  // namespace

Replica::Replica(ReplicaOptions options, ReplicaFile file, ReplicaEnvironment& environment)
    : options_(std::move(options)),
      file_(std::move(file)),
      environment_(environment),
      record_(load_record(file_)),
      checksum_(file_.memory, file_.checksum_address,
                file_.list_shared_regions(file_.checksummed_region),
                record_.state != FileState::kUnreplicated,
                std::min(ContentChecksum::kDefaultPageSize, options_.chunk_size),
                file_.checksum_storage, file_.log, file_.loader, file_.is_restored) {
  is_retired_ = is_replica_retired(file_.memory);
  checksum_.set_mirrored_region(file_.superblock_region);
  if (record_.state == FileState::kSole) mark_unreadable_pages();
}

Result<ReplyPlan> Replica::execute_batch(std::span<const PoolOperation> operations,
                                         std::vector<Region> written_regions,
                                         const BackupRoute& route,
                                         const std::function<Result<void>()>& execute_writes) {
  if (written_regions.empty()) return run_->finish_batch(operations, false, route);
  const Region run_region = run_->history_.get_run_region();
  if (const auto refusal = verify_region(run_region)) return run_->refuse_batch(*refusal);
  written_regions.insert(
      std::ranges::upper_bound(written_regions, run_region.offset, {}, &Region::offset),
      run_region);
  ContentChecksum::Change change(checksum_, std::move(written_regions));
  TRY(execute_writes());
  const ReplyPlan plan = TRY(run_->finish_batch(operations, true, route));
  if (find_failed_index(operations) < operations.size())
    change.exclude_unchanged_pages(run_->list_stored_regions());
  return plan;
}

uint32_t Replica::load_active_level() const {
  return record_.is_complete() && file_.load_active_level ? file_.load_active_level() : 0;
}

ReplicaStatus Replica::get_status() const {
  ReplicaStatus status{{.process_id = options_.process_id,
                        .state_id = state_id_,
                        .identity = file_.identity,
                        .record = record_,
                        .role = role_,
                        .is_claiming = tickets_.is_claiming(),
                        .has_valid_ticket = (run_ || receiver_) && tickets_.has_valid_ticket(),
                        .failover_count = failover_count_,
                        .checksum_state = checksum_.get_state(),
                        .file_index = options_.file_index,
                        .is_retired = is_retired_,
                        .expected_checksum = checksum_.get_expected_sum(),
                        .damaged_page_count = checksum_.get_marks().size(),
                        .is_restored = is_restored_,
                        .partner_process_id = partner_monitor_.get_process_id(),
                        .partner_state = partner_monitor_.get_state(),
                        .is_overloaded = tick_count_ < overload_expiry_tick_,
                        .active_level = load_active_level(),
                        .table_version = assignment_.table_version,
                        .is_leaving = assignment_.is_leaving}};
  // A ticket ends when its machine is removed and stopped, or when the port of its replica closes.
  if (status.has_valid_ticket != 0 && run_ && run_->backup_log_ && assignment_.table_version != 0) {
    const Ticket& ticket = tickets_.get_latest_ticket();
    status.has_valid_ticket =
        run_->backup_log_->get_acknowledged_ticket() == ticket.id &&
        std::ranges::count(environment_.list_arbiters(), ticket.arbiter_address) != 0;
  }
  status.awaits_withdrawals = state_.awaits_withdrawals;
  status.is_durable = file_.log != nullptr;
  status.allocated_size = file_.memory.get_size();
  status.required_size = load_required_size();
  if (role_ == ReplicaRole::kUnassigned && record_.is_complete() && record_.term != 0)
    status.history_end = load_latest_position(file_.memory) + 1;
  if (tick_count_ < state_.handover_expiry_tick) status.handover_reason = state_.handover_reason;
  // A handover needs a valid ticket, and accept_handover() the primary's address and status.
  if (status.handover_reason != HandoverReason::kNone && !primary_) status.has_valid_ticket = 0;
  if (!is_record_durable()) status.has_valid_ticket = 0;
  if (run_ && run_->backup_log_) status.backup_log_id = run_->backup_log_->get_log_id();
  if (run_ && run_->join_log_) status.join_log_id = run_->join_log_->get_log_id();
  if (status.is_serving()) status.synchronized_bytes = status.required_size;
  if (receiver_) {
    status.synchronized_bytes = receiver_->get_synchronized_bytes();
    status.copied_bytes = receiver_->get_copied_bytes();
    status.is_staging = receiver_->is_staging();
  }
  if (!run_) status.peer_addresses = relayed_addresses_;
  for (const Peer& peer : peers_.list_responsive_peers()) {
    if (check_same_member(file_.identity, *peer.status)) {
      status.peer_addresses.push_back(peer.address);
    }
  }
  return status;
}

void Replica::store_record(const ReplicaRecord& record) {
  record_ = record;
  if (file_.log != nullptr) file_.log->set_only_copy(record.state == FileState::kSole);
  {
    const LoggedChange change(file_.log, Region{kReplicaRecordOffset, sizeof(record)});
    (is_retired_ ? record_retirement : store_replica_record)(file_.memory, record);
    checksum_.store_expected_sum();
  }
  if (file_.log != nullptr) record_position_ = file_.log->get_appended_position();
  update_held_logs();
}

Result<void> Replica::ensure_file_marked() {
  if (role_ != ReplicaRole::kUnassigned) return {};
  const ContentChecksum::Change change(checksum_, {file_.superblock_region});
  TRY(environment_.mark_file_replicated());
  is_restored_ = false;
  return {};
}

void Replica::set_role(ReplicaRole role, std::string_view cause) {
  environment_.report_event(fmt::format("is now {}: {}", get_role_name(role), cause));
  role_ = role;
  backup_log_id_ = role == ReplicaRole::kBackup ? record_.log_id : 0;
  state_id_ = environment_.generate_id();
  state_ = {.start_tick = tick_count_, .contact_tick = tick_count_};
  if (role != ReplicaRole::kPrimary) run_.reset();
  if (role != ReplicaRole::kBackup) {
    receiver_.reset();
    primary_.reset();
  }
  if (role == ReplicaRole::kUnassigned || role == ReplicaRole::kJoining) tickets_.clear_tickets();
}

void Replica::abandon_file(std::string_view cause) {
  if (!has_file()) return;
  record_ = {.state = FileState::kDamaged};
  set_role(ReplicaRole::kUnassigned, cause);
}

void Replica::become_sole(std::string_view cause, uint32_t min_term) {
  if (const Result<void> result = ensure_file_marked(); !result) {
    return environment_.report_event("cannot become primary: " + describe_error(result.error()));
  }
  if (role_ != ReplicaRole::kUnassigned) ++failover_count_;
  partner_monitor_.record_failover();
  const LogSender* join_log = run_ ? run_->join_log_.get() : nullptr;
  store_record(
      {.state = FileState::kSole,
       .term = std::max(record_.term + kSoleTermIncrement, min_term),
       .replica_id = record_.replica_id != 0 ? record_.replica_id : environment_.generate_id(),
       .partner_id = join_log != nullptr ? join_log->get_target_replica_id() : record_.partner_id});
  // Rule 25. After a failure, the driver sends nothing more.
  if (file_.log != nullptr) std::ignore = file_.log->flush_changes();
  tickets_.clear_tickets();
  set_role(ReplicaRole::kPrimary, fmt::format("{}; it has the only copy", cause));
  if (!run_ && !begin_run()) return;
  run_->is_sole_ = true;
  run_->release_replies();
}

bool Replica::begin_run() {
  run_ = std::make_unique<PrimaryRun>(options_, file_.memory);
  if (!run_->history_.begin_run(file_.memory, environment_.generate_id())) discard_file();
  return run_ != nullptr;
}

void Replica::record_host_contact() {
  host_contact_tick_ = tick_count_;
  if (run_) state_.contact_tick = tick_count_;
}

// A replica that no host reaches would serve nobody (rule 4).
void Replica::exclude_partner(uint64_t process_id) {
  if (partner_monitor_.get_state() != PartnerState::kExcludable ||
      partner_monitor_.get_process_id() != process_id || !is_paired() || has_join() ||
      !tickets_.has_valid_ticket() ||
      tick_count_ - host_contact_tick_ > options_.get_long_timeout()) {
    return;
  }
  if (run_) {
    close_sent_log(run_->backup_log_->get_log_id(), "is slow");
  } else {
    close_received_log("the primary is slow");
  }
  tickets_.resume_claims();
}

void Replica::repair_superblock() {
  if ((run_ || receiver_) && checksum_.restore_mirrored_region()) {
    environment_.report_event("has repaired its damaged superblock");
  }
}

void Replica::handle_tick() {
  report_page_events();
  repair_superblock();
  const bool should_poll = tick_count_++ % options_.poll_tick_count == 0;
  peers_.handle_tick(record_.partner_id);
  partner_monitor_.handle_tick(is_paired());
  if (run_) {
    handle_primary_tick();
  } else if (receiver_ && tick_count_ - state_.contact_tick > options_.timeout_tick_count) {
    close_received_log("the primary does not answer");
  } else if (role_ == ReplicaRole::kSuspended && !tickets_.is_claiming() &&
             tick_count_ - state_.contact_tick > options_.timeout_tick_count) {
    tickets_.begin_claims();  // Rule 17: the backup may have failed during the handover.
  }
  if (should_poll) poll_servers();
}

void Replica::set_assignment(const ReplicaAssignment& assignment) {
  assignment_ = assignment;
  peers_.set_configured_address(assignment.peer_address);
}

// Rules 19 and 23. A retired replica is a spare only until its replacement returns.
bool Replica::is_replacement(const ReplicaStatusFields& peer) const {
  if (peer.table_version != assignment_.table_version || peer.is_leaving != 0) return false;
  const auto has_partner_flag = [this](uint64_t ReplicaStatusFields::*flag) {
    return std::ranges::any_of(peers_.get_peers(), [&](const Peer& other) {
      return other.status && other.status->record.replica_id == record_.partner_id &&
             *other.status.*flag != 0;
    });
  };
  const bool is_third_replica =
      peer.can_accept_log() && peer.record.replica_id != record_.partner_id;
  if (is_third_replica && has_partner_flag(&ReplicaStatusFields::is_leaving)) return true;
  if (assignment_.table_version != 0) return false;
  return peer.is_newcomer() || (is_third_replica && peer.is_retired == 0 &&
                                has_partner_flag(&ReplicaStatusFields::is_retired));
}

void Replica::poll_servers() {
  for (const std::string& address : assignment_.further_addresses) peers_.add_address(address);
  for (const Peer& peer : peers_.get_peers()) {
    environment_.send_request(
        peer.address,
        make_frame(FrameType::kStatusRequest,
                   StatusRequest{.request_id = state_id_, .process_id = options_.process_id},
                   options_.own_address));
  }
  if (run_ && (run_->join_log_ || run_->backup_log_)) {
    const auto& log = run_->join_log_ ? run_->join_log_ : run_->backup_log_;
    // The port of a replica closes when that moves, and a removed machine is stopped.
    if (assignment_.table_version != 0) tickets_.discard_unlisted_arbiter();
    tickets_.poll_or_replace_arbiter(log->get_target_process_id());
  } else if (!tickets_.is_empty()) {
    tickets_.poll_arbiter();
  }
}

// Rule 5 holds, since a backup changes its role before it claims or serves.
Result<ByteBuffer> Replica::answer_backup_query(const Frame& request) const {
  const auto log_id = TRY(decode_message<uint64_t>(FrameType::kBackupQuery, request));
  const bool is_current = log_id != 0 && log_id == backup_log_id_;
  return make_frame(FrameType::kBackupAnswer,
                    is_current ? BackupAnswer::kCurrent : BackupAnswer::kObsolete);
}

Result<ByteBuffer> Replica::handle_request(const Frame& request, PollConnection* connection) {
  if (request.type == FrameType::kGrowthRequest) return handle_growth_request(request);
  if (request.type != FrameType::kPromotion) return handle_status_request(request, connection);
  handle_promotion(TRY(decode_message<Promotion>(request.type, request)));
  return encode_status(get_status());
}

Result<ByteBuffer> Replica::handle_status_request(const Frame& frame, PollConnection* connection) {
  std::string address;
  const auto request = TRY(decode_message<StatusRequest>(FrameType::kStatusRequest, frame, address,
                                                         offsetof(StatusRequest, has_lost_probes)));
  if (request.process_id == 0) record_host_contact();
  if (request.process_id == 0) is_cut_off_from_hosts_ = false;
  if (request.process_id != 0) {
    peers_.record_request(address, request.process_id);
  } else if (role_ == ReplicaRole::kBackup && request.has_lost_probes != 0) {
    request_handover(HandoverReason::kProbesLost);
  } else if (role_ == ReplicaRole::kBackup && request.is_stalled != 0) {
    request_handover(HandoverReason::kHostsCutOff);
  }
  ReplicaStatus status = get_status();
  if (request.process_id == 0 && connection != nullptr) {
    // Rule 4: a single request also arrives if the host receives nothing from this replica.
    const uint64_t claimant_id = tickets_.get_claimant_id();
    if (std::exchange(connection->claimant_id, claimant_id) == claimant_id)
      tickets_.resume_claims();
    status.is_claim_deferred = tickets_.is_claim_deferred();
  }
  status.request_id = request.request_id;
  status.poller_count = environment_.count_pollers();
  status.descriptor_budget = options_.descriptor_budget;
  status.arbiter_level = environment_.get_arbiter_level();
  return encode_status(status, status.is_claim_deferred != 0 || frame.body.size() > kProbeSize);
}

void Replica::handle_promotion(const Promotion& promotion) {
  const bool has_log = receiver_ || (run_ && run_->backup_log_);
  if (promotion.state_id != state_id_ || !record_.is_complete() || has_log || is_sole()) return;
  become_sole("an operator promoted it",
              static_cast<uint32_t>(promotion.max_term) + kPromotionTermIncrement);
  for (const Peer& peer : peers_.list_responsive_peers()) {
    if (check_same_member(file_.identity, *peer.status)) adopt_acceptance(peer.status->record);
  }
}

Result<void> Replica::handle_reply(const std::string& address, const Frame& reply) {
  if (reply.type != FrameType::kArbiterReply) {
    handle_status(address, TRY(decode_status(reply)));
    return {};
  }
  TRY(tickets_.handle_reply(address, reply));
  partner_monitor_.record_arbiter_reply();
  if (tickets_.is_claiming() && tickets_.is_empty()) {
    become_sole("it won the ticket");
  } else if (run_ && tickets_.has_lost()) {
    set_role(ReplicaRole::kSuspended, "its backup won the ticket");
  } else if (run_) {
    update_ticket();
  }
  return {};
}

void Replica::handle_status(const std::string& address, const ReplicaStatus& peer) {
  peers_.record_status(address, peer);
  if (is_partner(peer)) {
    partner_monitor_.record_partner_status(peer);
    // Rule 22: otherwise a slow replica could win the ticket, and exclude the healthy one.
    const bool is_suspect = peer.partner_process_id == options_.process_id &&
                            peer.partner_state >= PartnerState::kSuspect;
    tickets_.set_claim_delay(is_suspect ? options_.timeout_tick_count : 0);
  }
  if (peer.request_id != state_id_ || peer.process_id == options_.process_id || !has_file() ||
      !check_same_member(file_.identity, peer)) {
    return;
  }
  if (peer.role == ReplicaRole::kPrimary || (peer.role == ReplicaRole::kBackup && !receiver_)) {
    relayed_addresses_ = peer.peer_addresses;
  }
  if (try_resume(address, peer)) return;
  if (run_) {
    handle_status_as_primary(address, peer);
  } else {
    handle_status_as_target(address, peer);
  }
}

}  // namespace poolfs
