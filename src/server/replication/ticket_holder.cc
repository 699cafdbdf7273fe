#include "server/replication/ticket_holder.h"

namespace poolfs {

// For a stalled host to poll a replica twice, and for that to win.
constexpr uint32_t kHostSearchTickCount = 64;
// In the last part of a deferral, a claim needs a padded exchange with the arbiter. The arbiter's
// own link may drop that, so it is not required after this part.
constexpr uint32_t kPaddedPollTickCount = 80;
// The arbiter returns a poll's ticket, which tells this reply from that to an earlier, small poll.
constexpr TicketId kPaddedPollTicketId{.run_id = 1, .number = 0};

bool TicketHolder::has_valid_ticket() const {
  return !tickets_.empty() && !is_claiming() && !is_arbiter_silent() &&
         tickets_.back().id.run_id == arbiter_run_id_ &&
         tickets_.back().arbiter_address == arbiter_address_;
}

bool TicketHolder::has_arbiter(uint64_t partner_process_id) const {
  return arbiter_run_id_ != 0 && !is_arbiter_silent() && arbiter_run_id_ != options_.process_id &&
         arbiter_run_id_ != partner_process_id;
}

const Ticket& TicketHolder::add_ticket() {
  tickets_.push_back({{arbiter_run_id_, environment_.generate_id()}, arbiter_address_});
  return tickets_.back();
}

void TicketHolder::discard_tickets_before(const TicketId& acknowledged_id) {
  const auto ticket = std::ranges::find(tickets_, acknowledged_id, &Ticket::id);
  if (ticket != tickets_.end()) tickets_.erase(tickets_.begin(), ticket);
}

void TicketHolder::replace_tickets(Ticket ticket) {
  select_arbiter(ticket.arbiter_address);
  tickets_ = {std::move(ticket)};
  poll_arbiter();
}

void TicketHolder::clear_tickets() {
  tickets_.clear();
  claimant_id_ = 0;
  has_lost_ = false;
  select_arbiter(arbiter_address_);
}

void TicketHolder::begin_claims() {
  claimant_id_ = environment_.generate_id();
  // The partner may learn of the log's end one timeout later.
  deferral_tick_count_ = std::min(options_.timeout_tick_count, kHostSearchTickCount) +
                         kHostSearchTickCount + kPaddedPollTickCount;
  silent_claim_tick_count_ = 0;
  remaining_delay_tick_count_ = claim_delay_tick_count_;
  poll_arbiter();
}

void TicketHolder::resume_claims() {
  if (!is_claiming() || deferral_tick_count_ <= kPaddedPollTickCount) return;
  deferral_tick_count_ = kPaddedPollTickCount;
  poll_arbiter();
}

void TicketHolder::select_arbiter(const std::string& address) {
  arbiter_address_ = address;
  arbiter_run_id_ = 0;
  silent_tick_count_ = 0;
}

void TicketHolder::send_request(const std::string& address, const TicketId& ticket_id) {
  const bool is_padded = is_claim_deferred() && deferral_tick_count_ <= kPaddedPollTickCount;
  const std::string padding(is_padded ? kProbeSize : 0, ' ');
  const bool is_padded_poll = is_padded && ticket_id.number == 0;
  const ArbiterRequest request{claimant_id_, is_padded_poll ? kPaddedPollTicketId : ticket_id};
  environment_.send_request(address, make_frame(FrameType::kArbiterRequest, request, padding));
}

void TicketHolder::poll_arbiter() {
  if (is_claiming()) {
    remaining_delay_tick_count_ -= std::min(remaining_delay_tick_count_, options_.poll_tick_count);
    deferral_tick_count_ -= std::min(deferral_tick_count_, options_.poll_tick_count);
    silent_claim_tick_count_ += options_.poll_tick_count;
    for (const Ticket& ticket : tickets_) send_request(ticket.arbiter_address, {});
  } else if (!arbiter_address_.empty()) {
    silent_tick_count_ += options_.poll_tick_count;
    send_request(arbiter_address_, {});
  }
}

void TicketHolder::poll_or_replace_arbiter(uint64_t partner_process_id) {
  const bool awaits_first_reply =
      !arbiter_address_.empty() && arbiter_run_id_ == 0 && !is_arbiter_silent();
  if (!has_arbiter(partner_process_id) && !awaits_first_reply) {
    const std::vector<std::string> addresses = environment_.list_arbiters();
    if (!addresses.empty()) select_arbiter(addresses[selection_count_++ % addresses.size()]);
  }
  poll_arbiter();
}

void TicketHolder::discard_unlisted_arbiter() {
  if (std::ranges::count(environment_.list_arbiters(), arbiter_address_) == 0) select_arbiter("");
}

void TicketHolder::handle_failed_request(const std::string& address) {
  if (address == arbiter_address_) silent_tick_count_ = options_.get_long_timeout();
  if (std::ranges::count(tickets_, address, &Ticket::arbiter_address) != 0)
    silent_claim_tick_count_ = options_.get_long_timeout();
}

Result<void> TicketHolder::handle_reply(const std::string& address, const Frame& frame) {
  const auto reply = TRY(decode_message<ArbiterReply>(FrameType::kArbiterReply, frame));
  if (address == arbiter_address_) {
    arbiter_run_id_ = reply.run_id;
    silent_tick_count_ = 0;
  }
  if (!is_claiming() || reply.request.claimant_id != claimant_id_) return {};
  if (reply.request.ticket.number == 0) {
    for (const Ticket& ticket : tickets_) {
      if (ticket.arbiter_address == address)
        silent_claim_tick_count_ =
            ticket.id.run_id == reply.run_id ? 0 : options_.get_long_timeout();
    }
    if (remaining_delay_tick_count_ != 0) return {};
    if (is_claim_deferred() && reply.request.ticket != kPaddedPollTicketId) return {};
    // A claim follows a fresh reply, so that a machine that cannot receive never wins (rule 4).
    for (const Ticket& ticket : tickets_) {
      if (ticket.arbiter_address == address) send_request(address, ticket.id);
    }
  } else if (reply.winner_id == claimant_id_) {
    std::erase_if(tickets_,
                  [&](const Ticket& ticket) { return ticket.id == reply.request.ticket; });
  } else if (reply.winner_id != 0) {
    has_lost_ = true;
  }
  return {};
}

}  // namespace poolfs
