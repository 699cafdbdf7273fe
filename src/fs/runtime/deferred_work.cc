// Transactions and cleanups that failed with a temporary error, such as an outage of the memory
// server, and are repeated later.
#include <spdlog/spdlog.h>

#include "common/thread/abortable_wait.h"
#include "fs/runtime/volume.h"

namespace poolfs {

void Volume::defer_transaction(const std::string& description,
                               std::function<Result<bool>(Context&)> body) {
  const std::scoped_lock lock(mutex_);
  if (!deferred_descriptions_.insert(description).second) return;
  deferred_transactions_.add_task(
      [this, description, body = std::move(body)](const std::stop_token& stop_token) {
        auto result = run_with_worker(
            WorkerKind::kWriter, stop_token, [&](const WorkerLease& lease) -> Result<void> {
              const Caller caller{.stop_token = stop_token};
              const auto run_body = [&](Body erased) {
                AttemptOutputs outputs;
                return run_on_worker(lease, caller, Access::kCoordinate, erased, outputs);
              };
              while (TRY(forward_value(body, run_body))) {
              }
              return {};
            });
        if (!result && is_temporary(result.error())) return result;
        if (!result) spdlog::warn("cannot {}: {}", description, describe_error(result.error()));
        const std::scoped_lock task_lock(mutex_);
        deferred_descriptions_.erase(description);
        return Result<void>();
      });
}

void Volume::defer_until_repaired(std::function<Result<bool>(Context&)> body) {
  const std::scoped_lock lock(mutex_);
  damaged_transactions_.push_back(std::move(body));
}

// These are in no queue, since damage that is never repaired would block it.
void Volume::repeat_damaged_transactions(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  auto bodies = std::exchange(damaged_transactions_, {});
  lock.unlock();
  for (auto& body : bodies) {
    Result<bool> is_incomplete = true;
    while (is_incomplete.value_or(false))
      is_incomplete = run({.stop_token = stop_token}, Access::kCoordinate, body);
    if (is_corruption(is_incomplete) || (!is_incomplete && is_temporary(is_incomplete.error())))
      defer_until_repaired(std::move(body));
  }
}

Result<void> Volume::run_deferred_tasks(DeferredCalls& tasks, const std::stop_token& stop_token) {
  const Result<void> result =
      tasks.run_tasks([&] { return is_stopped_or_aborted(stop_token); }, stop_token);
  return result ? result : translate_error(result.error(), stop_token);
}

Result<void> Volume::finish_deferred_work(const std::stop_token& stop_token) {
  for (size_t index = 0; is_remote() && index < get_workers().get_writer_count(); ++index) {
    // After a failure, the transfer stays deferred.
    if (const auto writer = get_workers().try_borrow_worker(index, stop_token))
      std::ignore = services_.complete_deferred_block_transfer(*writer);
  }
  TRY(run_deferred_tasks(deferred_transactions_, stop_token));
  repeat_damaged_transactions(stop_token);
  return run_deferred_tasks(deferred_cleanups_, stop_token);
}

}  // namespace poolfs
