#include "tools/bench/builds/build_job.h"

namespace poolfs::bench {

std::vector<Action*> BuildJob::run_actions(std::span<Action* const> actions,
                                           std::atomic<size_t>& next_index) {
  std::vector<Action*> missed_actions;
  for (size_t index = next_index++; index < actions.size(); index = next_index++) {
    const Action& action = *actions[index];
    const Result<void> result = fetch_action(action);
    if (result) continue;
    if (result.error().code != ENOENT) {
      const bool is_wrong = result.error().code == EBADMSG;
      record_failure(is_wrong ? statistics_.wrong_answers : statistics_.errors, action,
                     describe_error(result.error()));
      // Each further request to a stalled server would wait for the whole timeout.
      if (!is_wrong) return {};
      continue;
    }
    missed_actions.push_back(actions[index]);
    if (!action.is_stored) continue;
    ++statistics_.evicted_actions;
    if (has_external_eviction_) continue;
    record_failure(statistics_.wrong_answers, action,
                   "it was stored, but is missing; use --external-eviction if the cache evicts");
  }
  for (size_t index = 0; index < missed_actions.size(); ++index) {
    const Result<void> result = store_action(*missed_actions[index]);
    if (result) continue;
    record_failure(statistics_.errors, *missed_actions[index], describe_error(result.error()));
    missed_actions.resize(index);
  }
  return missed_actions;
}

Result<void> BuildJob::fetch_action(const Action& action) {
  Clock::time_point start_time = Clock::now();
  const Result<std::string> result = cache_->fetch_result(action.key);
  if (!result && result.error().code == ENOENT) record_latency(kActionMiss, start_time);
  if (!result) return tl::unexpected(result.error());
  record_latency(kActionHit, start_time);
  if (*result != rpc::format_action_result(action.outputs)) {
    return make_error(EBADMSG, "the {} bytes read are not the action's result", result->size());
  }
  statistics_.verified_bytes += result->size();
  for (size_t index = 0; index < action.outputs.size(); ++index) {
    start_time = Clock::now();
    TRY(cache_->fetch_blob(action.outputs[index], content_));
    record_latency(kBlobRead, start_time);
    TRY(action.verify_output(index, content_));
    statistics_.verified_bytes += content_.size();
  }
  return {};
}

Result<void> BuildJob::store_action(const Action& action) {
  for (size_t index = 0; index < action.outputs.size(); ++index) {
    action.generate_output(index, content_);
    const Clock::time_point start_time = Clock::now();
    TRY(cache_->store_blob(action.outputs[index], content_));
    record_latency(kUpload, start_time);
    statistics_.written_bytes += content_.size();
  }
  const std::string result = rpc::format_action_result(action.outputs);
  const Clock::time_point start_time = Clock::now();
  TRY(cache_->store_result(action.key, result));
  record_latency(kUpload, start_time);
  statistics_.written_bytes += result.size();
  return {};
}

void BuildJob::record_latency(BuildRequest request, Clock::time_point start_time) {
  statistics_.latencies[request].record_latency(Clock::now() - start_time);
}

void BuildJob::record_failure(FailureLog& log, const Action& action, std::string_view message) {
  log.record_failure(fmt::format("{}: {}: {}", url_, action.key, message));
}

}  // namespace poolfs::bench
