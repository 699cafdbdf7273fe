#include "frontend/fuse/lock/lock_waiters.h"

#include "poolfs/abort_scope.h"

namespace poolfs::fuse {
namespace {

constexpr size_t kMaxThreadCount = 8;
// An interrupt stops the task of its queue only if the server does not answer within this time.
constexpr std::chrono::seconds kTaskStopDelay{1};
constexpr std::chrono::hours kIdleInterval{1};

}  // namespace

LockWaiters::LockWaiters()
    : tasks_("fuse-lock", kMaxThreadCount),
      scheduler_thread_([this](const std::stop_token& token) { run_scheduler(token); }) {
  // A failure is logged, and each task tries again.
  std::ignore = tasks_.reserve_threads(1);
}

bool LockWaiters::has_waiters(InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  return queues_.contains(inode);
}

void LockWaiters::add_waiter(File& file, const FileLock& lock, const std::stop_token& stop_token,
                             Completion complete) {
  const InodeNumber inode = file.get_initial_attributes().inode;
  const std::shared_ptr<Waiter> waiter(new Waiter{file, lock, std::move(complete)});
  std::unique_lock guard(mutex_);
  const uint64_t id = ++last_id_;
  queues_.try_emplace(inode, file).first->second.waiters.emplace(id, waiter);
  wake_scheduler();
  guard.unlock();
  waiter->stop_callback.emplace(stop_token, [this, inode, id] { interrupt_waiter(inode, id); });
}

void LockWaiters::wake_waiters(InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  const auto position = queues_.find(inode);
  if (position == queues_.end()) return;
  position->second.is_woken = true;
  wake_scheduler();
}

void LockWaiters::interrupt_waiter(InodeNumber inode, uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto position = queues_.find(inode);
  if (position == queues_.end()) return;
  InodeQueue& queue = position->second;
  if (queue.interrupted_ids.empty()) queue.interrupt_time = Clock::now();
  queue.interrupted_ids.push_back(id);
  wake_scheduler();
}

void LockWaiters::wake_scheduler() {
  has_state_changed_ = true;
  state_changed_.notify_one();
}

void LockWaiters::run_scheduler(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-waiters");
  while (!stop_token.stop_requested()) {
    WaiterMap interrupted_waiters;
    std::unique_lock lock(mutex_);
    has_state_changed_ = false;
    const Clock::time_point next_time = schedule_tasks(interrupted_waiters);
    if (interrupted_waiters.empty()) {
      state_changed_.wait_until(lock, stop_token, next_time, [this] { return has_state_changed_; });
    }
    lock.unlock();
    for (const auto& [id, waiter] : interrupted_waiters) waiter->complete(make_error(EINTR));
  }
}

LockWaiters::Clock::time_point LockWaiters::schedule_tasks(WaiterMap& interrupted_waiters) {
  const Clock::time_point now = Clock::now();
  Clock::time_point next_time = now + kIdleInterval;
  std::vector<InodeQueue*> polled_queues;
  for (auto& [inode, queue] : queues_) {
    if (queue.task_stop_source) {
      // The task may be granting the interrupted waiter its lock.
      if (queue.interrupted_ids.empty()) continue;
      if (now >= queue.interrupt_time + kTaskStopDelay) {
        queue.task_stop_source->request_stop();
      } else {
        next_time = std::min(next_time, queue.interrupt_time + kTaskStopDelay);
      }
      continue;
    }
    for (const uint64_t id : std::exchange(queue.interrupted_ids, {})) {
      queue.locks.remove_waiter(id);
      interrupted_waiters.insert(queue.waiters.extract(id));
    }
    for (auto waiter = queue.waiters.upper_bound(queue.last_queued_id);
         waiter != queue.waiters.end(); ++waiter) {
      queue.last_queued_id = waiter->first;
      queue.locks.add_waiter(waiter->first, waiter->second->file, waiter->second->lock);
    }
    if (queue.has_task || queue.locks.is_empty()) continue;
    if (queue.locks.needs_advance()) {
      post_task({&queue}, false);
    } else if (queue.is_woken || now >= queue.poll_time) {
      polled_queues.push_back(&queue);
    } else {
      next_time = std::min(next_time, queue.poll_time);
    }
  }
  if (!polled_queues.empty()) post_task(polled_queues, true);
  std::erase_if(queues_, [](const auto& element) {
    return !element.second.has_task && element.second.locks.is_empty();
  });
  return next_time;
}

void LockWaiters::post_task(const std::vector<InodeQueue*>& queues, bool is_poll) {
  for (InodeQueue* queue : queues) queue->has_task = true;
  tasks_.post_task([this, queues, is_poll] { run_task(queues, is_poll); });
}

void LockWaiters::run_task(const std::vector<InodeQueue*>& queues, bool is_poll) {
  const std::stop_source stop_source;
  const AbortScope abort_scope(stop_source.get_token());
  std::vector<LockQueue*> lock_queues;
  std::unique_lock lock(mutex_);
  for (InodeQueue* queue : queues) {
    queue->task_stop_source = stop_source;
    queue->is_woken = false;
    lock_queues.push_back(&queue->locks);
  }
  lock.unlock();
  LockQueue::FinishedWaiters finished_waiters;
  if (is_poll) {
    LockQueue::poll_queues(lock_queues, stop_source.get_token());
  } else {
    finished_waiters = lock_queues.front()->advance_waiters(stop_source.get_token());
  }
  lock.lock();
  for (auto& [id, result] : finished_waiters) {
    tasks_.post_task([waiter = std::move(queues.front()->waiters.extract(id).mapped()),
                      result = std::move(result)] { waiter->complete(result); });
  }
  const Clock::time_point now = Clock::now();
  for (InodeQueue* queue : queues) {
    queue->has_task = false;
    queue->task_stop_source.reset();
    // Polls at the multiples of their intervals coincide, and then share one batch.
    const Clock::duration interval = queue->locks.get_poll_interval();
    queue->poll_time = now + interval - now.time_since_epoch() % interval;
  }
  wake_scheduler();
}

}  // namespace poolfs::fuse
