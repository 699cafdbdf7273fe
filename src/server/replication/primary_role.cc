// The steps of a Replica whose role is kPrimary.
#include "pool/partitioned/member_connection.h"
#include "server/replication/replica.h"

namespace poolfs {

LogSender* Replica::find_log(uint64_t log_id) const {
  if (!run_) return nullptr;
  for (LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log != nullptr && log->get_log_id() == log_id) return log;
  }
  return nullptr;
}

Result<void> Replica::ensure_run_stored() {
  if (verify_region({kBatchHistoryOffset, kBatchHistoryRunCount * sizeof(Word)}))
    return make_error(ECANCELED);
  BatchHistory& history = run_->history_;
  if (history.is_run_stored()) return {};
  // The history may have been damaged when the run began.
  TRY(history.begin_run(file_.memory, history.get_run_id()));
  const ContentChecksum::Change change(checksum_, {history.get_run_region()});
  run_->ensure_run_stored();
  return {};
}

void Replica::update_held_logs() {
  if (!run_) return;
  for (LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log == nullptr) continue;
    if (is_record_durable()) {
      log->release_records();
    } else {
      log->hold_records();
    }
  }
}

void Replica::handle_primary_tick() {
  if (!run_->history_.is_intact()) return discard_file();
  update_held_logs();
  // A target on a slow link keeps answering, while its backlog holds replies until calls fail.
  if (tick_count_ % options_.get_long_timeout() == 0 &&
      std::exchange(state_.due_sequence, run_->sequence_) > run_->released_sequence_ &&
      run_->waits_for_join() && !run_->has_two_backups_ && !run_->awaits_copy()) {
    return close_sent_log(run_->join_log_->get_log_id(), "is too slow for the writes");
  }
  for (LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log == nullptr) continue;
    // Closing one log may close the other, or end the run.
    if (!log->handle_tick()) return close_sent_log(log->get_log_id(), "does not answer");
    if (tick_count_ % options_.poll_tick_count == 0) log->append_heartbeat();
  }
  run_->release_replies();
}

void Replica::handle_status_as_primary(const std::string& address,
                                       const ReplicaStatusFields& peer) {
  const bool is_target = peer.role == ReplicaRole::kJoining || peer.role == ReplicaRole::kBackup;
  if (LogSender* log = find_log(peer.record.log_id); log != nullptr && is_target) {
    log->record_status(peer);
    if (log == run_->backup_log_.get()) consider_handover(peer);
    return;
  }
  if (peer.role == ReplicaRole::kUnassigned && run_->backup_log_ &&
      peer.record.log_id == run_->backup_log_->get_log_id()) {
    // The backup has withdrawn. A join would erase the proof of that, which is the log's ID.
    if (run_->has_two_backups_) return adopt_join_target();
    return close_sent_log(peer.record.log_id, "has withdrawn");
  }
  // Rule 23b. A partner of a sole primary may have the only other copy, whatever a table says.
  const bool is_listed = peer.is_leaving == 0 && peer.table_version >= assignment_.table_version;
  const bool is_eligible = is_sole() ? peer.can_accept_log() && (is_partner(peer) || is_listed)
                                     : run_->backup_log_ != nullptr && is_replacement(peer);
  if (is_eligible) consider_join(address, peer, options_.max_serving_staged_size);
}

void Replica::consider_join(const std::string& address, const ReplicaStatusFields& peer,
                            uint64_t max_staged_size) {
  if (partner_monitor_.is_excluded(peer.process_id)) return;
  if (peer.highest_level < load_active_level()) return;          // That server exits.
  if (peer.get_allocated_size() < load_required_size()) return;  // That server extends its file.
  // After a forced promotion of this replica, or if the peer's file was accepted and used alone.
  const bool has_later_history = peer.record.is_complete() && peer.record.term > record_.term;
  if (!has_later_history && !run_->join_log_) {
    adopt_acceptance(peer.record);
    const bool is_staged = is_sole() && is_partner(peer) && peer.record.is_complete() &&
                           peer.record.state != FileState::kUnreplicated;
    run_->begin_join(
        open_log(address, peer, environment_.generate_id(), true, is_staged ? max_staged_size : 0));
    update_held_logs();
  } else if (has_later_history &&
             std::exchange(state_.refused_state_id, peer.state_id) != peer.state_id) {
    environment_.report_event(fmt::format(
        "does not overwrite the file of {}, whose term {} exceeds {}, since it may have the only "
        "copy of some changes; stop that server, move its file away, and start it again",
        address, peer.record.term, record_.term));
  }
}

// The operator has accepted the peer's file, but this one is at least as recent. The other members
// were accepted too, and so lack the runs that this file's high-water marks name.
void Replica::adopt_acceptance(const ReplicaRecord& peer_record) {
  // A log would lack these stores.
  if (!peer_record.is_accepted_and_unused() || !is_sole() || run_->join_log_) return;
  const Region marks{get_high_water_mark_address(0), kMaxMemberCount * sizeof(Word)};
  if (verify_region(marks)) return;
  const ContentChecksum::Change change(checksum_, {marks});
  std::ignore = clear_high_water_marks(file_.memory);  // The first page exists.
}

std::unique_ptr<LogSender> Replica::open_log(const std::string& address,
                                             const ReplicaStatusFields& target, uint64_t log_id,
                                             bool needs_copy, uint64_t max_staged_size) {
  const uint64_t target_id = target.record.replica_id;
  const bool has_own_id = target_id != 0 && target_id != record_.replica_id;
  const CopyMode copy_mode =
      file_.log != nullptr && target.is_durable != 0 ? CopyMode::kByPageSums : CopyMode::kByContent;
  MemberIdentity identity = file_.identity;
  identity.file_size = load_required_size();
  const LogBegin begin{.log_id = log_id,
                       .target_state_id = target.state_id,
                       .target_replica_id = has_own_id ? target_id : environment_.generate_id(),
                       .primary_replica_id = record_.replica_id,
                       .identity = identity,
                       .term = record_.term,
                       .copy_mode = needs_copy ? copy_mode : CopyMode::kNone};
  return std::make_unique<LogSender>(options_, file_, checksum_,
                                     environment_.open_log(address, log_id), begin, target,
                                     max_staged_size);
}

bool Replica::continue_join() {
  repair_superblock();
  const bool has_appended =
      has_join() && run_->join_log_->continue_copy(std::bind_front(&Replica::is_mark_final, this));
  request_marked_pages();
  return has_appended;
}

Region Replica::get_next_join_region() const {
  return has_join() ? run_->join_log_->get_next_hashed_region() : Region();
}

// Ends a join whose copy is complete, or replaces the arbiter (rules 7, 10 and 18).
void Replica::update_ticket() {
  const auto& backup_log = run_->backup_log_;
  const auto& join_log = run_->join_log_;
  const auto can_end_join = [&] {
    return join_log && join_log->can_append_ticket() &&
           tickets_.has_arbiter(join_log->get_target_process_id());
  };
  if (tickets_.is_claiming()) return;
  // Without a ticket, this file may confirm changes alone again, and so has the higher term.
  if (is_sole() && join_log) join_log->append_due_copy_end(record_.term - 1);
  if (is_sole() && can_end_join()) adopt_join_target();
  if (backup_log && !run_->has_two_backups_ && !tickets_.has_valid_ticket() &&
      tickets_.has_arbiter(backup_log->get_target_process_id())) {
    backup_log->append_ticket(tickets_.add_ticket(), record_.term);
  }
  if (run_->has_two_backups_ || can_end_join()) continue_move();
}

// Rule 19: the target gets the backup's ticket before the backup withdraws, so that this replica is
// never sole.
void Replica::continue_move() {
  const Ticket& ticket = tickets_.get_latest_ticket();
  if (run_->backup_log_->get_acknowledged_ticket() != ticket.id) return;
  if (!std::exchange(run_->has_two_backups_, true)) {
    // The record names both logs, because one withdrawal leaves two holders of the ticket.
    record_.log_id = run_->backup_log_->get_log_id() ^ run_->join_log_->get_log_id();
    ++record_.term;
    store_record(record_);
    run_->join_log_->append_ticket(ticket, record_.term);
  } else if (run_->join_log_->get_acknowledged_ticket() == ticket.id &&
             !std::exchange(state_.is_retiring_backup, true)) {
    run_->backup_log_->append_end({});
  }
}

// No other replica than the target may hold one of this replica's tickets.
void Replica::adopt_join_target() {
  run_->backup_log_ = std::move(run_->join_log_);
  run_->is_sole_ = run_->has_two_backups_ = state_.is_retiring_backup = false;
  store_record({FileState::kPaired, record_.term, run_->backup_log_->get_log_id(),
                record_.replica_id, run_->backup_log_->get_target_replica_id()});
  run_->release_replies();
  state_.contact_tick = tick_count_;
  environment_.report_event("has a backup now");
}

Result<void> Replica::handle_acknowledgement(uint64_t log_id, const Frame& frame) {
  LogSender* log = find_log(log_id);
  if (state_.ended_stream) return {};  // An error would close it before the handover has arrived.
  if (log == nullptr) return make_error(ECANCELED);
  TRY(frame.type == FrameType::kLogPageReply ? handle_page_reply(*log, frame)
                                             : log->handle_acknowledgement(frame));
  request_marked_pages();
  if (is_sole() && record_.partner_id != log->get_target_replica_id()) {
    record_.partner_id = log->get_target_replica_id();
    store_record(record_);
  }
  run_->awaits_partner_ = false;
  tickets_.discard_tickets_before(log->get_acknowledged_ticket());
  run_->release_replies();
  update_ticket();
  return {};
}

void Replica::close_sent_log(uint64_t log_id, std::string_view cause) {
  const LogSender* log = find_log(log_id);
  if (log == nullptr) return;
  if (run_->awaits_partner_) {
    verify_region(run_->history_.get_run_region());
    const ContentChecksum::Change change(checksum_, {run_->history_.get_run_region()});
    run_->erase_run();
    set_role(ReplicaRole::kUnassigned, fmt::format("its partner {}", cause));
  } else if (log == run_->join_log_.get() && !run_->has_two_backups_) {
    environment_.report_event(fmt::format("ends a join, whose target {}", cause));
    run_->join_log_.reset();
    run_->release_replies();
  } else {
    environment_.report_event(fmt::format("claims the ticket, since its backup {}", cause));
    run_->backup_log_.reset();
    if (std::exchange(run_->has_two_backups_, false)) run_->join_log_.reset();
    tickets_.begin_claims();
  }
}

// Rule 17. Both replicas keep the ticket, and this one claims it if no log arrives in time.
void Replica::consider_handover(const ReplicaStatusFields& backup) {
  const bool is_move = backup.handover_reason == HandoverReason::kMove;
  if (backup.handover_reason == HandoverReason::kNone) state_.contact_tick = tick_count_;
  // The small requests of a host that has lost its probes still arrive.
  const bool is_cut_off = backup.handover_reason == HandoverReason::kProbesLost ||
                          tick_count_ - state_.contact_tick > options_.timeout_tick_count * 3 / 4;
  const bool is_due = is_move ? !run_->join_log_ : is_cut_off;
  // A primary that no host reaches may not reach its arbiter either.
  const bool has_ticket =
      is_move ? tickets_.has_valid_ticket()
              : run_->backup_log_->get_acknowledged_ticket() == tickets_.get_latest_ticket().id;
  if (!is_due || backup.has_valid_ticket == 0 || !has_ticket || run_->has_two_backups_ ||
      run_->backup_log_->is_held()) {
    return;
  }
  is_cut_off_from_hosts_ = !is_move;
  const std::unique_ptr<LogSender> log = std::move(run_->backup_log_);
  set_role(ReplicaRole::kSuspended,
           is_move ? "its backup asks for the role" : "hosts reach only its backup");
  log->append_end({state_id_});
  state_.ended_stream = log->release_stream();
}

}  // namespace poolfs
