#include "host/worker_pool.h"

namespace poolfs {
namespace {

constexpr std::chrono::microseconds kMinWorkerWait{25};
constexpr std::chrono::microseconds kMaxWorkerWait{1600};

}  // namespace

std::optional<WorkerLease> WorkerPool::try_borrow_worker(size_t position,
                                                         const std::stop_token& stop_token) {
  std::atomic<bool>& is_held = locks_[position].is_held;
  if (is_held.load(std::memory_order_relaxed) || is_held.exchange(true)) return std::nullopt;
  Host& host = *host_;
  Worker& worker = host.get_worker(position);
  worker.channel.exchange_stop_token(stop_token.stop_possible() ? &stop_token : nullptr);
  return WorkerLease{{&is_held, {}}, host, worker};
}

Result<WorkerLease> WorkerPool::borrow_worker(WorkerKind kind, const std::stop_token& stop_token) {
  const size_t begin = kind == WorkerKind::kReader ? writer_count_ : 0;
  const size_t end = kind == WorkerKind::kReader ? locks_.size() : writer_count_;
  for (auto wait = kMinWorkerWait;; wait = std::min(2 * wait, kMaxWorkerWait)) {
    for (size_t index = begin; index < end; ++index) {
      const size_t position = kind == WorkerKind::kBackgroundWriter ? end - 1 - index : index;
      if (auto lease = try_borrow_worker(position, stop_token)) return std::move(*lease);
    }
    if (stop_token.stop_requested()) return make_error(EINTR);
    environment_.sleep_for(wait);
  }
}

bool WorkerPool::skip_free_workers(size_t& position) const {
  while (position < locks_.size() && !locks_[position].is_held) ++position;
  return position == locks_.size();
}

}  // namespace poolfs
