#include "host/worker_pool.h"

#include "common/abortable_wait.h"

namespace poolfs {
namespace {

constexpr std::chrono::microseconds kMinWorkerWait{25};
constexpr std::chrono::microseconds kMaxWorkerWait{1600};

}  // namespace

std::optional<WorkerLease> WorkerPool::try_borrow_worker(size_t index,
                                                         const std::stop_token& stop_token) {
  std::atomic<bool>& is_held = locks_[index].is_held;
  if (is_held.load(std::memory_order_relaxed) || is_held.exchange(true)) return std::nullopt;
  Host& host = *host_;
  Worker& worker = host.get_worker(index);
  worker.channel.exchange_stop_token(stop_token.stop_possible() ? &stop_token : nullptr);
  return WorkerLease{{&is_held, {}}, host, worker};
}

Result<WorkerLease> WorkerPool::borrow_worker(WorkerKind kind, const std::stop_token& stop_token) {
  const size_t begin = kind == WorkerKind::kReader ? writer_count_ : 0;
  const size_t end = kind == WorkerKind::kReader ? locks_.size() : writer_count_;
  for (auto wait = kMinWorkerWait;; wait = std::min(2 * wait, kMaxWorkerWait)) {
    for (size_t step = 0; step < end - begin; ++step) {
      const size_t index = kind == WorkerKind::kBackgroundWriter ? end - 1 - step : begin + step;
      if (auto lease = try_borrow_worker(index, stop_token)) return std::move(*lease);
    }
    if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    environment_.sleep_for(wait);
  }
}

bool WorkerPool::skip_free_workers(size_t& index) const {
  while (index < locks_.size() && !locks_[index].is_held) ++index;
  return index == locks_.size();
}

}  // namespace poolfs
