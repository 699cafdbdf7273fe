// The steps of a Replica that receives a log, or has received one.
#include "server/replication/replica.h"

namespace poolfs {

void Replica::handle_status_as_target(const std::string& address, const ReplicaStatusFields& peer) {
  if (is_receiving(peer.backup_log_id) || is_receiving(peer.join_log_id)) {
    state_.contact_tick = tick_count_;
    primary_ = {address, peer};
  } else if (role_ == ReplicaRole::kSuspended && peer.backup_log_id == record_.log_id + 1) {
    state_.contact_tick = tick_count_;  // The new primary holds that log during its flush.
  } else if (role_ == ReplicaRole::kBackup && is_replacement(peer)) {
    // The newcomer names this replica as its peer, and therefore replaces the primary.
    if (!is_cut_off_from_hosts_) request_handover(HandoverReason::kMove);
  } else if (should_withdraw(peer)) {
    set_role(ReplicaRole::kUnassigned, "it withdraws in favor of its primary");
  }
}

// Rule 8. The primary then serves without the proofs of rule 4, so a claim comes first.
bool Replica::should_withdraw(const ReplicaStatusFields& peer) const {
  const uint64_t primary_log_id = record_.log_id + (role_ == ReplicaRole::kSuspended ? 1 : 0);
  const bool is_awaited =
      (peer.is_claiming != 0 && peer.record.log_id == primary_log_id) ||
      (peer.awaits_withdrawals != 0 && peer.record.replica_id == record_.partner_id);
  return is_awaited && tickets_.is_claiming() && !tickets_.can_win_claim() &&
         tick_count_ - state_.start_tick > options_.timeout_tick_count / 4;
}

void Replica::request_handover(HandoverReason reason) {
  // The primary has fewer conditions for these two.
  const HandoverReason standing_reason = get_status().handover_reason;
  if (standing_reason == HandoverReason::kMove || standing_reason == HandoverReason::kProbesLost)
    return;
  state_.handover_reason = reason;
  state_.handover_expiry_tick = tick_count_ + options_.timeout_tick_count / 2;
}

Result<ByteBuffer> Replica::receive_log(uint64_t& log_id, std::span<const std::byte>& bytes) {
  const size_t initial_size = bytes.size();
  while (const std::optional<Frame> record = TRY(take_frame(bytes))) {
    if (log_id == 0) {
      log_id = TRY(accept_log(*record));
    } else if (is_receiving(log_id)) {
      TRY(apply_record(*record));
    }
  }
  if (log_id == 0) return ByteBuffer();
  if (!is_receiving(log_id)) return make_error(ECANCELED, "the log is closed");
  state_.contact_tick = tick_count_;
  return receiver_->make_acknowledgement(initial_size - bytes.size());
}

Result<uint64_t> Replica::accept_log(const Frame& record) {
  TRY(expect_frame_type(record, FrameType::kLogBegin));
  FrameReader reader(record.body);
  const auto begin = TRY(reader.read_value<LogBegin>());
  const auto flags = reader.is_at_end() ? LogFlags() : TRY(reader.read_value<LogFlags>());
  const bool is_handover = begin.copy_mode == CopyMode::kNone;
  MemberIdentity identity = file_.identity;
  identity.file_size = std::clamp(begin.identity.file_size, identity.file_size,
                                  std::max(identity.file_size, file_.memory.get_size()));
  if (begin.target_state_id != state_id_ || begin.identity != identity || begin.log_id == 0 ||
      !get_status().can_accept_log() || (is_handover && tickets_.is_claiming())) {
    return make_error(ECANCELED, "the log is obsolete");
  }
  // Rule 23b. A primary of level 1 joins any idle replica.
  const auto is_primary_with_other_partner = [&](const Peer& peer) {
    return peer.status->highest_level < 2 &&
           peer.status->record.replica_id == begin.primary_replica_id &&
           peer.status->record.partner_id != record_.replica_id;
  };
  if (assignment_.is_leaving && !is_handover &&
      std::ranges::any_of(peers_.list_responsive_peers(), is_primary_with_other_partner)) {
    return make_error(ECANCELED, "this replica is leaving, and is not the primary's partner");
  }
  TRY(ensure_file_marked());
  // Unreadable pages are erased before their comparison, and a new record would hide damage that
  // is not located.
  const bool is_staging =
      flags.is_staged != 0 && file_.failed_regions.empty() &&
      (checksum_.get_state() != ChecksumState::kDamaged || !checksum_.get_marks().empty());
  if (is_handover) {
    store_target_record(FileState::kBackup, begin.term, begin);
    set_role(ReplicaRole::kBackup, "it has handed over");
  } else {
    // A copy of the primary's file from its previous term cannot serve beside either record. It
    // still outranks the staging file in a promotion, if it has more batches.
    const uint32_t staging_term = std::max(record_.term, begin.term - kSoleTermIncrement);
    store_target_record(is_staging ? FileState::kBackup : FileState::kIncomplete,
                        is_staging ? staging_term : begin.term, begin);
    TRY(erase_unreadable_pages());
    set_role(ReplicaRole::kJoining, "it catches up with the primary");
  }
  receiver_ =
      std::make_unique<LogReceiver>(options_, file_, checksum_, environment_, begin, is_staging);
  return begin.log_id;
}

void Replica::store_target_record(FileState state, uint64_t term, const LogBegin& begin) {
  store_record({state, static_cast<uint32_t>(term), begin.log_id, begin.target_replica_id,
                begin.primary_replica_id});
}

Result<void> Replica::end_staging() {
  if (!receiver_->is_staging()) return {};
  const LogBegin& begin = receiver_->get_begin();
  store_target_record(FileState::kIncomplete, begin.term, begin);
  return receiver_->store_staged_records();
}

// Needs no further step of the primary, so its loss leaves either the old or the new content.
Result<void> Replica::accept_copy_end(const Frame& record) {
  const auto end = TRY(decode_message<LogCopyEnd>(record.type, record));
  if (role_ != ReplicaRole::kJoining || !receiver_->is_copy_complete()) {
    return make_error(EPROTO, "the end of the copy does not follow its last chunk");
  }
  TRY(end_staging());
  store_target_record(FileState::kBackup, end.term, receiver_->get_begin());
  return {};
}

Result<void> Replica::apply_record(const Frame& record) {
  if (record.type == FrameType::kLogTicket) return accept_ticket(record);
  if (record.type == FrameType::kLogStagingEnd) return end_staging();
  if (record.type == FrameType::kLogCopyEnd) return accept_copy_end(record);
  if (record.type != FrameType::kLogEnd) return receiver_->apply_record(record);
  const auto end = TRY(decode_message<LogEnd>(record.type, record));
  if (end.suspended_state_id == 0) {
    is_retired_ = true;
    store_record(record_);
    set_role(ReplicaRole::kUnassigned, "a new replica has replaced it, and it can be stopped");
  } else {
    accept_handover(end.suspended_state_id);
  }
  return {};
}

// Both files are equal, and both replicas have the ticket, so they only exchange their roles.
void Replica::accept_handover(uint64_t suspended_state_id) {
  if (!primary_) return close_received_log("the primary hands over, and has sent no status");
  Peer peer = *std::exchange(primary_, {});
  set_role(ReplicaRole::kPrimary, "the primary hands over");
  if (!begin_run()) return;
  peer.status->state_id = suspended_state_id;
  ++record_.term;
  run_->begin_join(open_log(peer.address, *peer.status, record_.log_id + 1, false));
  adopt_join_target();
  run_->backup_log_->append_ticket(tickets_.get_latest_ticket(), record_.term);
}

Result<void> Replica::accept_ticket(const Frame& record) {
  std::string arbiter_address;
  const auto ticket = TRY(decode_message<TicketRecord>(record.type, record, arbiter_address));
  if (!receiver_->is_copy_complete() || receiver_->is_staging()) {
    return make_error(EPROTO, "the ticket precedes the end of the copy");
  }
  tickets_.replace_tickets({ticket.id, arbiter_address});
  if (role_ == ReplicaRole::kBackup) return {};
  store_target_record(FileState::kBackup, ticket.term, receiver_->get_begin());
  set_role(ReplicaRole::kBackup,
           fmt::format("it has caught up, and copied {} bytes", receiver_->get_copied_bytes()));
  if (assignment_.prefers_primary_role) {
    state_.handover_reason = HandoverReason::kMove;
    state_.handover_expiry_tick = tick_count_ + options_.get_long_timeout();
  }
  return {};
}

// Rule 5: the change of the role closes the log, before the claim.
void Replica::close_received_log(std::string_view cause) {
  if (role_ == ReplicaRole::kJoining) return set_role(ReplicaRole::kUnassigned, cause);
  set_role(ReplicaRole::kCandidate, cause);
  tickets_.begin_claims();
}

void Replica::handle_closed_log(uint64_t log_id) {
  if (is_receiving(log_id)) close_received_log("the primary closed the log");
  // A backup that withdraws closes its log, and its status then ends the move.
  if (state_.is_retiring_backup) return poll_servers();
  close_sent_log(log_id, "closed the log");
}

}  // namespace poolfs
