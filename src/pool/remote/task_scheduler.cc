#include "pool/remote/task_scheduler.h"

#include <spdlog/spdlog.h>

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kMaxStartDelay{5};
constexpr std::chrono::milliseconds kWorkerCreationInterval{1};
constexpr std::chrono::seconds kCreationRetryDelay{1};

}  // namespace

TaskScheduler::Task::Task(std::shared_ptr<TaskScheduler> scheduler, Function function)
    : scheduler_(std::move(scheduler)), function_(std::move(function)) {
  const std::scoped_lock lock(scheduler_->mutex_);
  if (scheduler_->watchdog_.joinable()) return;
  scheduler_->watchdog_ =
      std::jthread(std::bind_front(&TaskScheduler::run_watchdog, scheduler_.get()));
}

void TaskScheduler::Task::schedule_run(Clock::time_point time) {
  const std::scoped_lock lock(scheduler_->mutex_);
  if (stop_source_.stop_requested() || (due_time_ && *due_time_ <= time)) return;
  scheduler_->set_due_time(*this, time);
}

void TaskScheduler::Task::stop_and_wait() {
  stop_source_.request_stop();
  std::unique_lock lock(scheduler_->mutex_);
  scheduler_->run_ended_.wait(lock, [this] { return !is_running_; });
  scheduler_->set_due_time(*this, std::nullopt);
}

// Each task owns the scheduler, so the queue is empty, and every worker is about to end.
TaskScheduler::~TaskScheduler() {
  const std::scoped_lock lock(mutex_);
  watchdog_.request_stop();
  queue_changed_.notify_all();
}

void TaskScheduler::set_due_time(Task& task, std::optional<Clock::time_point> time) {
  if (task.due_time_) queue_.erase({*task.due_time_, &task});
  task.due_time_ = time;
  if (!time || task.is_running_) return;
  const auto position = queue_.emplace(*time, &task).first;
  if (position == queue_.begin()) queue_changed_.notify_all();
}

void TaskScheduler::run_watchdog(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "poll-watchdog");
  std::unique_lock lock(mutex_);
  Clock::time_point next_creation_time{};
  while (!stop_token.stop_requested()) {
    std::erase_if(workers_, std::mem_fn(&Worker::is_finished));
    if (queue_.empty()) {
      queue_changed_.wait(lock);
      continue;
    }
    const Clock::time_point deadline =
        std::max(next_creation_time,
                 queue_.begin()->first + (workers_.empty() ? Clock::duration() : kMaxStartDelay));
    if (Clock::now() < deadline) {
      queue_changed_.wait_until(lock, deadline);
      continue;
    }
    next_creation_time = Clock::now() + kWorkerCreationInterval;
    if (idle_worker_count_ == 0 && !try_add_worker()) next_creation_time += kCreationRetryDelay;
  }
}

bool TaskScheduler::try_add_worker() {
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::jthread([this, &worker] { run_worker(worker); });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread that polls the servers: {}", error.what());
    workers_.pop_back();
    return false;
  }
  ++idle_worker_count_;
  return true;
}

void TaskScheduler::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), "server-poll");
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) {
    const auto [due_time, task] = *queue_.begin();
    if (Clock::now() < due_time) {
      if (idle_worker_count_ > 1) break;
      queue_changed_.wait_until(lock, due_time);
      continue;
    }
    set_due_time(*task, std::nullopt);
    task->is_running_ = true;
    --idle_worker_count_;
    lock.unlock();
    std::optional<Clock::time_point> next_time = task->function_(task->stop_source_.get_token());
    lock.lock();
    ++idle_worker_count_;
    task->is_running_ = false;
    if (task->due_time_ && (!next_time || *task->due_time_ < *next_time))
      next_time = task->due_time_;
    set_due_time(*task, task->stop_source_.stop_requested() ? std::nullopt : next_time);
    run_ended_.notify_all();
  }
  --idle_worker_count_;
  worker.is_finished = true;
  queue_changed_.notify_all();
}

}  // namespace poolfs
