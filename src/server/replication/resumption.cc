// The steps of a Replica that serves without having won a ticket (rules 8 and 14 of
// docs/internals/replication.md).
#include "server/replication/replica.h"

namespace poolfs {

bool Replica::try_resume(const std::string& address, const ReplicaStatusFields& peer) {
  if (may_serve_without(peer)) {
    resume_with(address, peer);
    return true;
  }
  const std::vector<Peer> backups = list_backups_of_move();
  state_.awaits_withdrawals = !backups.empty();
  const auto has_ticket = [](const Peer& backup) {
    return backup.status->role != ReplicaRole::kUnassigned;
  };
  if (backups.empty() || std::ranges::any_of(backups, has_ticket)) return false;
  // The target of the move has the higher term, once it has received the ticket.
  const Peer& partner = *std::ranges::max_element(backups, {}, [](const Peer& backup) {
    return std::pair(backup.status->record.is_complete(), backup.status->record.term);
  });
  record_.partner_id = partner.status->record.replica_id;
  resume_with(partner.address, *partner.status);
  return true;
}

void Replica::resume_with(const std::string& address, const ReplicaStatusFields& peer) {
  const bool is_restarted = role_ == ReplicaRole::kUnassigned;
  const bool was_sole = record_.state == FileState::kSole;
  // An accepted file gets a new partner, which must not wait for the earlier one after a restart.
  if (record_.state == FileState::kUnreplicated && peer.record.state == FileState::kAbsent)
    record_.partner_id = 0;
  become_sole(fmt::format("{} has no role, and no later history", address));
  if (!is_sole() || !peer.can_accept_log()) return;
  if (!is_restarted) return consider_join(address, peer, options_.max_serving_staged_size);
  // The partner of a sole file may lack confirmed changes anyway, and any amount of them.
  consider_join(
      address, peer,
      was_sole ? options_.max_sole_resumption_staged_size : options_.max_resumption_staged_size);
  if (!has_join()) return;
  run_->awaits_partner_ = true;
  run_->max_transfer_tick_count_ = was_sole ? options_.get_long_timeout() : UINT64_MAX;
}

// Only the replies to requests of the current state count, as for a single partner.
std::vector<Peer> Replica::list_backups_of_move() const {
  if (record_.state != FileState::kPaired ||
      (role_ != ReplicaRole::kUnassigned && !tickets_.is_claiming())) {
    return {};
  }
  std::vector<Peer> peers = peers_.list_responsive_peers();
  std::erase_if(peers, [this](const Peer& peer) {
    return peer.status->request_id != state_id_ || !peer.status->can_accept_log() ||
           peer.status->record.log_id == 0 || !is_comparable_with(*peer.status);
  });
  for (const Peer& first : peers) {
    for (const Peer& second : peers) {
      if ((first.status->record.log_id ^ second.status->record.log_id) == record_.log_id)
        return {first, second};
    }
  }
  return {};
}

bool Replica::is_comparable_with(const ReplicaStatusFields& peer) const {
  if (checksum_.get_state() == ChecksumState::kDamaged) return false;
  if (role_ != ReplicaRole::kUnassigned) return true;
  // The partner extends its file first, since a resumption awaits its join.
  if (peer.can_accept_log() && peer.get_allocated_size() < load_required_size()) return false;
  return !get_status().is_history_uncertain(peer);
}

// A copy of a running durable replica, and a log whose last group is damaged, recover to a valid
// earlier state. Only the partner's position shows that such a file lacks confirmed changes.
bool Replica::is_preferred_to(const ReplicaStatusFields& peer, bool was_primary) const {
  const ReplicaStatus status = get_status();
  const bool are_comparable = (status.is_durable != 0 || peer.is_durable != 0) &&
                              status.history_end != 0 && peer.history_end != 0 &&
                              peer.record.term == record_.term;
  if (!are_comparable || status.history_end == peer.history_end) return was_primary;
  return status.history_end > peer.history_end;
}

bool Replica::may_serve_without(const ReplicaStatusFields& peer) const {
  const bool is_unassigned = role_ == ReplicaRole::kUnassigned;
  if (checksum_.get_state() == ChecksumState::kDamaged) return false;
  if (record_.state == FileState::kUnreplicated) {
    return peer.record.state == FileState::kAbsent ||
           (peer.role == ReplicaRole::kUnassigned && record_.supersedes_partner(peer.record));
  }
  if (!is_comparable_with(peer)) return false;
  if (record_.state == FileState::kSole) {
    // If this file were an old copy, its partner would have a later term.
    const bool is_last_target =
        (peer.record.replica_id == record_.partner_id &&
         peer.record.state != FileState::kDamaged) ||
        (peer.record.partner_id == record_.replica_id && peer.record.term == record_.term) ||
        (record_.partner_id == 0 && peer.is_newcomer());
    const bool is_older = peer.record.term < record_.term ||
                          (peer.record.term == record_.term && !peer.record.is_complete());
    return is_unassigned && is_last_target && is_older &&
           (peer.can_accept_log() || peer.record.state == FileState::kAbsent);
  }
  // A partner that had become sole would have cleared the log's ID, which a handover raises by 1.
  // Of two replicas without tickets, only one proceeds: that with the more reliable content, or
  // else that with more batches, or else the latest primary.
  const bool was_primary = record_.state == FileState::kPaired && peer.record.term <= record_.term;
  const bool has_choice = record_.is_complete() && peer.record.is_complete() &&
                          peer.record.term == record_.term &&
                          checksum_.get_state() != peer.checksum_state;
  const bool is_preferred =
      has_choice ? checksum_.get_state() < peer.checksum_state : is_preferred_to(peer, was_primary);
  const auto [earlier_log_id, later_log_id] = std::minmax(peer.record.log_id, record_.log_id);
  const bool has_same_log = later_log_id - earlier_log_id <= 1;
  return (tickets_.is_claiming() || (is_unassigned && is_preferred)) && has_same_log &&
         peer.role == ReplicaRole::kUnassigned && peer.record.replica_id == record_.partner_id;
}

}  // namespace poolfs
