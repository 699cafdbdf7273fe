#include "pool/integrity/batch_history.h"

#include <array>

#include "pool/mapped/batch_executor.h"

namespace poolfs {
namespace {

using RunWords = std::array<Word, kBatchHistoryRunCount>;

Result<RunWords> load_runs(const PoolMemory& memory) {
  RunWords runs;
  auto load = PoolOperation::make_load(kBatchHistoryOffset, runs);
  TRY(memory.execute({&load, 1}));
  return runs;
}

}  // namespace

Result<void> BatchHistory::begin_run(const PoolMemory& memory, uint64_t run_id) {
  const RunWords runs = TRY(load_runs(memory));
  const auto [oldest, latest] = std::ranges::minmax_element(runs, {}, &Word::value);
  memory_ = &memory;
  run_id_ = run_id;
  address_ = kBatchHistoryOffset + (oldest - runs.begin()) * sizeof(Word);
  position_ = latest->value + 1;
  return {};
}

bool BatchHistory::ensure_run_stored() {
  if (memory_ == nullptr) return false;
  bool is_first_call = false;
  std::call_once(store_flag_, [&] {
    BatchExecutor(*memory_).push_back(
        PoolOperation::make_store(address_, {.value = position_, .tag = run_id_}));
    is_run_stored_ = is_first_call = true;
  });
  return is_first_call;
}

Result<uint64_t> BatchHistory::find_last_position(uint64_t run_id) const {
  if (memory_ == nullptr) return 0;
  for (const Word& run : TRY(load_runs(*memory_))) {
    if (run.tag == run_id) return run.value;
  }
  return 0;
}

bool BatchHistory::load_current_word(Word& word) {
  const uint64_t minimum_position = position_;
  if (!memory_->try_load(address_, word) || word.tag != run_id_ || word.value < minimum_position) {
    is_overwritten_ = true;
  }
  return !is_overwritten_;
}

bool BatchHistory::is_intact() {
  Word word;
  return !is_run_stored_ || load_current_word(word);
}

Result<uint64_t> BatchHistory::advance_position() {
  if (memory_ == nullptr) return 0;
  for (Word word; load_current_word(word);) {
    if (!TRY(memory_->swap_word(address_, word, {word.value + 1, run_id_}))) continue;
    ++position_;
    return word.value + 1;
  }
  return make_error(ESTALE, "the pool was overwritten during a batch");
}

uint64_t load_latest_position(const PoolMemory& memory) {
  return std::ranges::max(load_runs(memory).value_or(RunWords{}), {}, &Word::value).value;
}

Result<void> clear_batch_history(const PoolMemory& memory) {
  RunWords runs = TRY(load_runs(memory));
  for (Word& run : runs) run.tag = 0;
  auto write = PoolOperation::make_write(kBatchHistoryOffset, std::as_bytes(std::span(runs)));
  TRY(memory.execute({&write, 1}));
  return {};
}

HistoryPoint ObservedHistory::get_latest_point() const {
  const std::scoped_lock lock(mutex_);
  return latest_point_;
}

Result<void> ObservedHistory::accept_run(const HistoryPoint& sent_point, uint64_t run_id,
                                         uint64_t retained_position) {
  const std::scoped_lock lock(mutex_);
  const bool is_current_run = run_id == latest_point_.run_id;
  if (!is_current_run && sent_point.run_id != latest_point_.run_id) {
    return make_error(ECONNRESET, "the server restarted during the handshake");
  }
  // A reply of the previous run may have arrived since `sent_point` was sent.
  const HistoryPoint& required_point = is_current_run ? sent_point : latest_point_;
  if (required_point.run_id != 0 && retained_position == 0) {
    return make_error(ESTALE,
                      "the server now has another pool, an older copy of this one, or one that "
                      "was accepted with `poolfs fsck --accept`");
  }
  if (retained_position < required_point.position) {
    return make_error(ESTALE,
                      "the server now has an older copy of the pool: it ends at batch {}, but this "
                      "host has seen batch {}",
                      retained_position, required_point.position);
  }
  latest_point_.run_id = run_id;
  return {};
}

bool ObservedHistory::record_reply(const HistoryPoint& point) {
  const std::scoped_lock lock(mutex_);
  if (point.run_id != latest_point_.run_id) return false;
  latest_point_.position = std::max(latest_point_.position, point.position);
  return true;
}

}  // namespace poolfs
