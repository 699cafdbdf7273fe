#include "server/replication/partner_monitor.h"

namespace poolfs {
namespace {

// With the default failover timeout, a long gap exceeds 100 ms, and a period has 800 ms.
constexpr uint32_t kGapsPerPeriod = 8;
constexpr uint32_t kSuspectPeriodCount = 2;
constexpr uint32_t kExclusionPeriodCount = 3;
constexpr uint32_t kMinProbationPeriodCount = 6;
constexpr uint32_t kMaxProbationPeriodCount = 768;
// This many timeouts exclude a partner that has been silent for a third of the time since the
// first.
constexpr uint32_t kExclusionTimeoutCount = 3;
// After this long without an exclusion, the next probation is the shortest again.
constexpr uint64_t kResetPeriodCount = 4500;

}  // namespace

PartnerMonitor::PartnerMonitor(const ReplicaOptions& options)
    : max_gap_tick_count_(std::max(options.timeout_tick_count / 4, 2 * options.poll_tick_count)),
      period_tick_count_(kGapsPerPeriod * max_gap_tick_count_) {}

PartnerState PartnerMonitor::get_state() const {
  if (is_excluded_) return PartnerState::kExcluded;
  if (suspect_period_count_ >= kExclusionPeriodCount) return PartnerState::kExcludable;
  if (suspect_period_count_ >= kSuspectPeriodCount) return PartnerState::kSuspect;
  return is_slow_ ? PartnerState::kSlow : PartnerState::kNormal;
}

void PartnerMonitor::record_partner_status(const ReplicaStatusFields& status) {
  if (std::exchange(process_id_, status.process_id) != status.process_id) {
    clear_evidence();
    is_excluded_ = false;
    timeout_count_ = 0;
  }
  partner_.silent_tick_count = 0;
  was_overloaded_ |= status.is_overloaded != 0;
  if (status.is_overloaded != 0) timeout_count_ = 0;
}

void PartnerMonitor::ReplyGaps::handle_tick(uint32_t max_gap_tick_count) {
  if (silent_tick_count > max_gap_tick_count) {
    ++late_tick_count;
  } else if (++silent_tick_count > max_gap_tick_count) {
    late_tick_count += silent_tick_count;
  }
}

void PartnerMonitor::clear_evidence() {
  partner_.late_tick_count = suspect_period_count_ = 0;
  is_slow_ = false;
}

void PartnerMonitor::handle_tick(bool is_paired) {
  if (is_paired && std::exchange(unpaired_tick_count_, 0) != 0) {
    clear_evidence();
    is_excluded_ = false;
  }
  // The evidence outlasts the claim that follows the end of the log.
  if (!is_paired && ++unpaired_tick_count_ > period_tick_count_ && !is_excluded_) clear_evidence();
  partner_.handle_tick(max_gap_tick_count_);
  arbiter_.handle_tick(max_gap_tick_count_);
  update_silence_balance(is_paired);
  if (++tick_count_ % period_tick_count_ == 0) end_period();
}

void PartnerMonitor::update_silence_balance(bool is_paired) {
  if (is_silent(partner_)) {
    // The first ticks of a gap were counted as prompt ones.
    const bool is_new_gap = !std::exchange(was_partner_silent_, true);
    silence_balance_ = std::min(silence_balance_ + 2 + (is_new_gap ? 3 * max_gap_tick_count_ : 0),
                                kMinProbationPeriodCount * period_tick_count_);
    // The fault may be in this replica's network.
    if (is_paired && is_silent(arbiter_)) timeout_count_ = 0;
  } else {
    was_partner_silent_ = false;
    if (silence_balance_ == 0 || --silence_balance_ == 0) timeout_count_ = 0;
  }
}

void PartnerMonitor::end_period() {
  const uint32_t late_tick_count = std::exchange(partner_.late_tick_count, 0);
  const bool is_arbiter_faster = 2 * std::exchange(arbiter_.late_tick_count, 0) < late_tick_count;
  const bool was_overloaded = std::exchange(was_overloaded_, false);
  if (is_excluded_) {
    const bool is_prompt = 6 * late_tick_count <= period_tick_count_;
    prompt_period_count_ = is_prompt ? prompt_period_count_ + 1 : 0;
    is_excluded_ = prompt_period_count_ < required_period_count_;
    return_tick_ = tick_count_;
  } else if (unpaired_tick_count_ == 0) {
    is_slow_ = 3 * late_tick_count >= period_tick_count_;
    suspect_period_count_ =
        is_slow_ && is_arbiter_faster && !was_overloaded ? suspect_period_count_ + 1 : 0;
  }
}

void PartnerMonitor::record_failover() {
  const bool is_suspect = suspect_period_count_ >= kSuspectPeriodCount;
  clear_evidence();
  if (is_silent(partner_)) ++timeout_count_;
  if (!is_suspect && timeout_count_ < kExclusionTimeoutCount) return;
  if (tick_count_ - return_tick_ > kResetPeriodCount * period_tick_count_)
    probation_period_count_ = 0;
  if (is_suspect) {
    probation_period_count_ =
        std::clamp(2 * probation_period_count_, kMinProbationPeriodCount, kMaxProbationPeriodCount);
  }
  required_period_count_ = is_suspect ? probation_period_count_ : kMinProbationPeriodCount;
  timeout_count_ = 0;
  prompt_period_count_ = 0;
  is_excluded_ = true;
}

}  // namespace poolfs
