// One uninterrupted period in the primary's role: logs the effects of batches, and decides when
// their replies may leave (rules 1 to 3 and 16 of docs/internals/replication.md).
//
// Invariants, for which the caller serializes all calls on a Replica and its PrimaryRun:
// 1. A batch that can write is executed and passed to finish_batch() in one such step. Each prefix
//    of a log is therefore a state in which a killed server could leave the pool.
// 2. A batch that only reads may execute at any time during the run, before its finish_batch().
// 3. A reply that is not released when the run ends is never sent.
#pragma once

#include "pool/integrity/batch_history.h"
#include "server/replication/log_sender.h"
#include "server/replication/write_tracker.h"

namespace poolfs {

// Empty for a dependent operation that has not run.
Region get_accessed_region(const PoolOperation& operation);
// In ascending order, and empty unless an operation can write.
std::vector<Region> list_written_regions(std::span<const PoolOperation> operations);

struct ReplyPlan {
  FrameType type = FrameType::kBatchResult;
  uint64_t position = 0;           // For the result.
  uint64_t required_sequence = 0;  // Hold the reply until get_released_sequence() reaches this.
  std::optional<BatchRefusal> refusal{};  // If set, it is sent in place of the result.
};

class PrimaryRun {
 public:
  // The run begins sole.
  PrimaryRun(const ReplicaOptions& options, const PoolMemory& memory);

  BatchHistory& get_history() { return history_; }
  uint64_t get_released_sequence() const { return released_sequence_; }

  // Must precede the admission of each host.
  void ensure_run_stored();
  // `operations` have been executed, and have their observed words and all their inputs. Fails with
  // ESTALE if the file was overwritten.
  Result<ReplyPlan> finish_batch(std::span<const PoolOperation> operations, bool can_write,
                                 const BackupRoute& route);
  // Returns the required sequence of a ServerHello, or of the confirmation of a revocation.
  uint64_t append_barrier() {
    const bool is_held = !is_sole_ || awaits_partner_ || awaits_copy() || is_join_target_complete();
    return is_held ? append_effects({}, 0) : 0;
  }
  // A refusal is held like a result. It thus follows the backup's reply to the request for its
  // page, and the hosts of a primary that has lost its backup have an outage, with its timeout.
  ReplyPlan refuse_batch(const BatchRefusal& refusal) {
    return {.required_sequence = append_barrier(), .refusal = refusal};
  }

 private:
  friend class Replica;

  // Of the latest batch.
  std::vector<Region> list_stored_regions() const;
  void begin_join(std::unique_ptr<LogSender> log);
  // True if the target's file may count as complete, so that it needs each confirmed change.
  bool is_join_target_complete() const {
    return has_two_backups_ || (join_log_ && join_log_->has_appended_copy_end());
  }
  bool awaits_copy() const;
  bool waits_for_join() const;
  void release_replies();
  // For a run that has welcomed no host. The next run then reuses its word in the history.
  void erase_run();

  Result<void> collect_effects(std::span<const PoolOperation> operations);
  void add_word_effect(PoolOffset address, const Word& word);
  void add_run_effect();
  uint64_t append_effects(std::span<const Effect> effects, uint64_t subscriber_id);
  // Returns `sequence_` if `log` is null.
  uint64_t get_acknowledged_sequence(const std::unique_ptr<LogSender>& log) const;
  bool has_read_unacknowledged_bytes(std::span<const PoolOperation> operations) const;

  const ReplicaOptions& options_;
  const PoolMemory& memory_;
  BatchHistory history_;
  bool is_sole_ = true;
  // After a restart, replies wait until the partner's file has the new term. Until then, a copy of
  // this file from before the restart could serve as well (rule 14).
  bool awaits_partner_ = false;
  // Of the first join after a restart. Replies wait while its target stages, since that would lack
  // their changes, unless chunks have been in transfer for more than this many ticks.
  std::optional<uint64_t> max_transfer_tick_count_;
  std::unique_ptr<LogSender> backup_log_;  // Has carried a ticket. Null while sole or claiming.
  std::unique_ptr<LogSender> join_log_;
  // At the end of a move, `join_log_` has carried the ticket too, and replies wait for both logs.
  bool has_two_backups_ = false;
  uint64_t sequence_ = 0;
  uint64_t released_sequence_ = 0;
  WriteTracker writes_;
  // Of the current batch.
  std::vector<Effect> effects_;
  // No effect refers to the file, which another program may overwrite before the effect is logged.
  std::deque<Word> effect_words_;
};

}  // namespace poolfs
