// The steps of a Replica whose role is kPrimary.
#include "server/replication/replica.h"

namespace poolfs {

LogSender* Replica::find_log(uint64_t log_id) const {
  if (!run_) return nullptr;
  for (LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log != nullptr && log->get_log_id() == log_id) return log;
  }
  return nullptr;
}

void Replica::handle_primary_tick() {
  if (!run_->history_.is_intact()) return discard_file();
  for (LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log == nullptr) continue;
    if (!log->handle_tick()) {
      close_sent_log(log->get_log_id(), "does not answer");
    } else if (tick_count_ % options_.poll_tick_count == 0) {
      log->append_heartbeat();
    }
  }
}

void Replica::handle_status_as_primary(const std::string& address,
                                       const ReplicaStatusFields& peer) {
  const bool is_target = peer.role == ReplicaRole::kJoining || peer.role == ReplicaRole::kBackup;
  if (LogSender* log = find_log(peer.record.log_id); log != nullptr && is_target) {
    log->record_status();
    if (log == run_->backup_log_.get()) consider_handover(peer);
    return;
  }
  const bool can_join =
      is_sole() ? peer.can_accept_log() : run_->backup_log_ != nullptr && peer.is_newcomer();
  if (can_join && !run_->join_log_) begin_join(address, peer, true);
}

void Replica::begin_join(const std::string& address, const ReplicaStatusFields& target,
                         bool needs_copy) {
  // Only a forced promotion can have made this replica the primary of an older history.
  if (target.record.is_complete() && target.record.term > record_.term) return;
  const uint64_t target_id = target.record.replica_id;
  const bool has_own_id = target_id != 0 && target_id != record_.replica_id;
  const LogBegin begin{.log_id = environment_.generate_id(),
                       .target_state_id = target.state_id,
                       .target_replica_id = has_own_id ? target_id : environment_.generate_id(),
                       .primary_replica_id = record_.replica_id,
                       .identity = file_.identity,
                       .term = record_.term,
                       .needs_copy = needs_copy};
  run_->begin_join(std::make_unique<LogSender>(
      options_, file_, environment_.open_log(address, begin.log_id), begin, target.process_id));
}

bool Replica::continue_join() { return has_join() && run_->join_log_->continue_copy(); }

Region Replica::get_next_join_region() const {
  return has_join() ? run_->join_log_->get_next_hashed_region() : Region();
}

// Ends a join whose copy is complete, or replaces the arbiter (rules 7, 10, 18 and 19).
void Replica::update_ticket() {
  auto& backup_log = run_->backup_log_;
  auto& join_log = run_->join_log_;
  if (tickets_.is_claiming() || state_.is_retiring_backup) return;
  if (join_log && join_log->is_copy_complete() &&
      tickets_.has_arbiter(join_log->get_target_process_id())) {
    if (backup_log) {
      // The backup withdraws and closes its log. This replica is sole before the next ticket.
      state_.is_retiring_backup = true;
      return backup_log->append_end({});
    }
    backup_log = std::move(join_log);
    run_->is_sole_ = false;
    store_record({FileState::kPaired, record_.term, backup_log->get_log_id(), record_.replica_id,
                  backup_log->get_target_replica_id()});
    record_host_contact();
    environment_.report_event("has a backup now");
  }
  if (backup_log && !tickets_.has_valid_ticket() &&
      tickets_.has_arbiter(backup_log->get_target_process_id())) {
    backup_log->append_ticket(tickets_.add_ticket(), record_.term);
  }
}

Result<void> Replica::handle_acknowledgement(uint64_t log_id, const Frame& frame) {
  LogSender* log = find_log(log_id);
  if (log == nullptr) return make_error(ECANCELED);
  TRY(log->handle_acknowledgement(frame));
  if (is_sole() && record_.partner_id != log->get_target_replica_id()) {
    record_.partner_id = log->get_target_replica_id();
    store_record(record_);
  }
  tickets_.discard_tickets_before(log->get_acknowledged_ticket());
  run_->release_replies();
  update_ticket();
  return {};
}

void Replica::close_sent_log(uint64_t log_id, std::string_view cause) {
  const LogSender* log = find_log(log_id);
  if (log == nullptr) return;
  if (log == run_->join_log_.get()) {
    environment_.report_event(fmt::format("ends a join, whose target {}", cause));
    run_->join_log_.reset();
    run_->release_replies();
  } else {
    environment_.report_event(fmt::format("claims the ticket, since its backup {}", cause));
    run_->backup_log_.reset();
    tickets_.begin_claims();
  }
}

// Rule 17. The backup must still win the ticket, and this replica only delays its own claim.
void Replica::consider_handover(const ReplicaStatusFields& backup) {
  const bool is_move = backup.handover_reason == HandoverReason::kMove;
  if (backup.handover_reason == HandoverReason::kNone) record_host_contact();
  const bool is_due = is_move
                          ? !run_->join_log_
                          : tick_count_ - state_.contact_tick > options_.timeout_tick_count * 3 / 4;
  if (!is_due || backup.has_valid_ticket == 0 || !tickets_.has_valid_ticket() ||
      state_.is_retiring_backup) {
    return;
  }
  const std::unique_ptr<LogSender> log = std::move(run_->backup_log_);
  set_role(ReplicaRole::kSuspended,
           is_move ? "its backup asks for the role" : "hosts reach only its backup");
  log->append_end({state_id_});
  state_.ended_stream = log->release_stream();
}

}  // namespace poolfs
