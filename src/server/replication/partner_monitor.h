// Finds a partner that answers, but slowly (rule 22 of docs/internals/replication.md). The
// evidence is the gaps between the replies to the status requests. It counts ticks, and a stalled
// process has none, so a replica that is slow itself blames nobody. See
// journal/servers/slow-server-exclusion.md.
#pragma once

#include "server/replication/replica_environment.h"

namespace poolfs {

class PartnerMonitor {
 public:
  explicit PartnerMonitor(const ReplicaOptions& options);

  PartnerState get_state() const;
  uint64_t get_process_id() const { return process_id_; }
  bool is_excluded(uint64_t process_id) const { return is_excluded_ && process_id == process_id_; }

  void record_partner_status(const ReplicaStatusFields& status);
  void record_arbiter_reply() { arbiter_.silent_tick_count = 0; }
  // `is_paired`: the log between this replica and its partner is open, and has carried a ticket.
  void handle_tick(bool is_paired);
  // This replica is about to continue alone. A suspect partner then stays excluded until it has
  // answered promptly for a probation, whose length doubles with each exclusion. A partner that
  // keeps timing out gets the shortest probation.
  void record_failover();

 private:
  struct ReplyGaps {
    void handle_tick(uint32_t max_gap_tick_count);

    uint32_t silent_tick_count = 0;
    uint32_t late_tick_count = 0;  // In the long gaps of the current period.
  };

  bool is_silent(const ReplyGaps& gaps) const {
    return gaps.silent_tick_count > max_gap_tick_count_;
  }
  void update_silence_balance(bool is_paired);
  void end_period();
  void clear_evidence();

  const uint32_t max_gap_tick_count_;
  const uint32_t period_tick_count_;
  uint64_t tick_count_ = 0;
  uint64_t process_id_ = 0;
  uint64_t unpaired_tick_count_ = 0;
  ReplyGaps partner_;
  ReplyGaps arbiter_;
  bool was_overloaded_ = false;  // In the current period.

  bool is_slow_ = false;  // In the previous period.
  // Consecutive periods in which the partner was slow, although it was not overloaded and the
  // arbiter was fast.
  uint32_t suspect_period_count_ = 0;
  // Rises by 2 for each tick of a long gap, and falls by 1 for each other. It outlasts a failover.
  uint32_t silence_balance_ = 0;
  bool was_partner_silent_ = false;  // At the previous tick.
  uint32_t timeout_count_ = 0;       // The failovers from a silent partner since the balance was 0.
  bool is_excluded_ = false;
  uint32_t prompt_period_count_ = 0;     // Consecutive, during an exclusion.
  uint32_t required_period_count_ = 0;   // The probation of the current exclusion.
  uint32_t probation_period_count_ = 0;  // Of the latest exclusion of a suspect.
  uint64_t return_tick_ = 0;             // The end of the latest exclusion.
};

}  // namespace poolfs
