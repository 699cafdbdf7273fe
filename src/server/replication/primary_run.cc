#include "server/replication/primary_run.h"

#include "common/bits.h"
#include "pool/mapped/batch_executor.h"
#include "pool/protocol/batch_codec.h"

namespace poolfs {

using Kind = PoolOperation::Kind;

Region get_accessed_region(const PoolOperation& operation) {
  if (operation.is_dependent()) return operation.get_resolved_range();
  if (!operation.has_fixed_range()) return {};
  return {operation.offset, get_access_length(operation)};
}

std::vector<Region> list_written_regions(std::span<const PoolOperation> operations) {
  std::vector<Region> regions;
  for (const PoolOperation& operation : operations) {
    if (!operation.can_write()) continue;
    regions.reserve(operations.size() + 1);
    regions.push_back(get_accessed_region(operation));
  }
  std::ranges::sort(regions, {}, &Region::offset);
  return regions;
}

PrimaryRun::PrimaryRun(const ReplicaOptions& options, const PoolMemory& memory)
    : options_(options), memory_(memory), writes_(memory.get_size()) {}

void PrimaryRun::ensure_run_stored() {
  if (!history_.ensure_run_stored()) return;
  effects_.clear();
  add_run_effect();
  append_effects(effects_, 0);
}

Result<ReplyPlan> PrimaryRun::finish_batch(std::span<const PoolOperation> operations,
                                           bool can_write, const BackupRoute& route) {
  if (backup_log_) backup_log_->record_batch();
  TRY(collect_effects(can_write ? operations : std::span<const PoolOperation>()));
  const uint64_t position = history_.get_position();
  if (backup_log_ && !waits_for_join() && route.log_id == backup_log_->get_log_id()) {
    if (!can_write && !has_read_unacknowledged_bytes(operations)) {
      return ReplyPlan{FrameType::kCleanResult, backup_log_->get_acknowledged_point().position};
    }
    append_effects(effects_, route.subscriber_id);
    return ReplyPlan{FrameType::kLoggedResult, position};
  }
  return ReplyPlan{FrameType::kBatchResult, position,
                   effects_.empty() ? append_barrier() : append_effects(effects_, 0)};
}

// Only a batch with effects advances the history. That covers reads too, since no host can map the
// file and commit unseen.
Result<void> PrimaryRun::collect_effects(std::span<const PoolOperation> operations) {
  effects_.clear();
  effect_words_.clear();
  bool is_skipped = false;
  for (const PoolOperation& operation : operations) {
    is_skipped =
        !is_separator(operation) && (is_skipped || find_failed_index({&operation, 1}) == 0);
    if (is_skipped) continue;
    if (operation.kind == Kind::kWrite) {
      effects_.push_back(
          {operation.offset, {static_cast<const std::byte*>(operation.input), operation.length}});
    } else if (operation.kind == Kind::kStore || operation.kind == Kind::kRetag ||
               (operation.kind == Kind::kCas && operation.observed == operation.expected)) {
      effects_.push_back({operation.offset, get_bytes(operation.desired)});
    } else if (operation.kind == Kind::kRaise) {
      const uint64_t value = TRY(memory_.load_word(operation.offset)).value;
      add_word_effect(operation.offset,
                      {std::max(value, operation.expected.value), operation.expected.tag});
      effects_.back().unchanged_suffix_size = sizeof(Word::tag);
    }
  }
  if (effects_.empty() && history_.is_intact()) return {};
  TRY(history_.advance_position());
  add_run_effect();
  return {};
}

std::vector<Region> PrimaryRun::list_stored_regions() const {
  std::vector<Region> regions;
  regions.reserve(effects_.size());
  for (const Effect& effect : effects_) regions.push_back({effect.offset, effect.bytes.size()});
  return regions;
}

void PrimaryRun::add_word_effect(PoolOffset address, const Word& word) {
  effects_.push_back({address, get_bytes(effect_words_.emplace_back(word))});
}

void PrimaryRun::add_run_effect() {
  add_word_effect(history_.get_run_address(), {history_.get_position(), history_.get_run_id()});
}

uint64_t PrimaryRun::append_effects(std::span<const Effect> effects, uint64_t subscriber_id) {
  const LogPoint point{++sequence_, history_.get_position()};
  if (join_log_) join_log_->append_effects(effects, point, 0);
  if (backup_log_) backup_log_->append_effects(effects, point, subscriber_id);
  for (const Effect& effect : effects) {
    writes_.add_write({effect.offset, effect.bytes.size() - effect.unchanged_suffix_size},
                      sequence_);
  }
  writes_.discard_writes_through(
      std::min(get_acknowledged_sequence(backup_log_), get_acknowledged_sequence(join_log_)));
  release_replies();
  return sequence_;
}

uint64_t PrimaryRun::get_acknowledged_sequence(const std::unique_ptr<LogSender>& log) const {
  return log ? log->get_acknowledged_point().sequence : sequence_;
}

bool PrimaryRun::has_read_unacknowledged_bytes(std::span<const PoolOperation> operations) const {
  const uint64_t acknowledged_sequence = get_acknowledged_sequence(backup_log_);
  if (!writes_.has_any_write_after(acknowledged_sequence)) return false;
  return std::ranges::any_of(operations, [&](const PoolOperation& operation) {
    return writes_.has_write_after(get_accessed_region(operation), acknowledged_sequence);
  });
}

void PrimaryRun::begin_join(std::unique_ptr<LogSender> log) {
  join_log_ = std::move(log);
  max_transfer_tick_count_.reset();
  // Gives the log the current position.
  append_effects({}, 0);
}

bool PrimaryRun::awaits_copy() const {
  return max_transfer_tick_count_ && join_log_ && join_log_->is_target_staging() &&
         join_log_->get_transfer_tick_count() <= *max_transfer_tick_count_;
}

bool PrimaryRun::waits_for_join() const {
  return is_join_target_complete() ||
         (join_log_ && join_log_->get_backlog_size() > options_.max_backlog_size);
}

void PrimaryRun::release_replies() {
  if (awaits_partner_ || awaits_copy() || (!is_sole_ && !backup_log_)) return;
  uint64_t sequence = is_sole_ ? sequence_ : backup_log_->get_acknowledged_point().sequence;
  if (waits_for_join()) sequence = std::min(sequence, join_log_->get_acknowledged_point().sequence);
  released_sequence_ = std::max(released_sequence_, sequence);
}

void PrimaryRun::erase_run() {
  if (!history_.is_run_stored()) return;
  BatchExecutor(memory_).push_back(PoolOperation::make_store(history_.get_run_address(), {}));
}

}  // namespace poolfs
