// The tickets that a replica must win before it serves alone, and its dialogue with arbiters.
#pragma once

#include "server/replication/replica_environment.h"

namespace poolfs {

class TicketHolder {
 public:
  TicketHolder(const ReplicaOptions& options, ReplicaEnvironment& environment)
      : options_(options), environment_(environment) {}

  bool is_empty() const { return tickets_.empty(); }
  const Ticket& get_latest_ticket() const { return tickets_.back(); }
  bool is_claiming() const { return claimant_id_ != 0; }
  uint64_t get_claimant_id() const { return claimant_id_; }
  bool is_claim_deferred() const { return is_claiming() && deferral_tick_count_ != 0; }
  bool has_lost() const { return has_lost_; }
  // False once the claim is lost, or an arbiter has restarted, refuses connections or is silent.
  bool can_win_claim() const {
    return !has_lost_ && silent_claim_tick_count_ <= options_.timeout_tick_count;
  }
  // True if the arbiter answers, and has not restarted since the latest ticket (rule 18).
  bool has_valid_ticket() const;
  // True if an arbiter answers that runs in neither this process nor that of the partner.
  bool has_arbiter(uint64_t partner_process_id) const;

  // For a primary, if has_arbiter(). The earlier tickets stay until discard_tickets_before().
  const Ticket& add_ticket();
  void discard_tickets_before(const TicketId& acknowledged_id);
  // For a backup.
  void replace_tickets(Ticket ticket);
  void clear_tickets();

  // The log must be closed. No claim is sent until resume_claims(), or for over a timeout.
  void begin_claims();
  void resume_claims();
  // Each later begin_claims() sends no claim for this long, whether or not a host makes contact.
  void set_claim_delay(uint32_t tick_count) { claim_delay_tick_count_ = tick_count; }

  // Call one of these in each poll period. The second also looks for another arbiter, if needed.
  void poll_arbiter();
  void poll_or_replace_arbiter(uint64_t partner_process_id);
  // Makes that select another arbiter. The tickets stay until a new one is acknowledged.
  void discard_unlisted_arbiter();
  Result<void> handle_reply(const std::string& address, const Frame& frame);
  void handle_failed_request(const std::string& address);

 private:
  void select_arbiter(const std::string& address);
  void send_request(const std::string& address, const TicketId& ticket_id);
  bool is_arbiter_silent() const { return silent_tick_count_ > 2 * options_.timeout_tick_count; }

  const ReplicaOptions& options_;
  ReplicaEnvironment& environment_;
  std::vector<Ticket> tickets_;  // The oldest first.
  uint64_t claimant_id_ = 0;
  bool has_lost_ = false;
  uint32_t deferral_tick_count_ = 0;
  uint64_t silent_claim_tick_count_ = 0;
  uint32_t claim_delay_tick_count_ = 0;
  uint32_t remaining_delay_tick_count_ = 0;

  std::string arbiter_address_;
  uint64_t arbiter_run_id_ = 0;  // 0 until it has answered.
  uint64_t silent_tick_count_ = 0;
  size_t selection_count_ = 0;
};

}  // namespace poolfs
