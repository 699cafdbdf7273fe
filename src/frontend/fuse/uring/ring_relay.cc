#include "frontend/fuse/uring/ring_relay.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace poolfs::fuse {

Result<std::unique_ptr<RingRelay>> RingRelay::create(int device, RequestSink sink) {
  std::unique_ptr<Ring> ring = TRY(Ring::create(device));
  // For eventfd(), ThreadSanitizer allocates an object. It frees that, even during a read, when an
  // UnsharedFilesThread reuses the descriptor's number.
  FileDescriptor event(static_cast<int>(syscall(SYS_eventfd2, 0, EFD_CLOEXEC | EFD_NONBLOCK)));
  if (!event.is_valid()) return make_system_error("eventfd");
  return std::unique_ptr<RingRelay>(
      new RingRelay(std::move(ring), std::move(event), std::move(sink)));
}

Result<void> RingRelay::start_thread(ThreadGroup& threads) {
  return threads.spawn_thread("fuse-relay", [this, &threads] {
    log_ring_failure(relay_requests(threads));
    const std::scoped_lock lock(mutex_);
    submitted_count_ = UINT64_MAX;
    entries_submitted_.notify_all();
  });
}

void RingRelay::post_entry(RingEntry& entry) {
  {
    const std::scoped_lock lock(mutex_);
    posted_entries_.push_back(&entry);
    ++posted_count_;
  }
  eventfd_write(event_.get(), 1);
}

void RingRelay::wait_for_submission() {
  std::unique_lock lock(mutex_);
  entries_submitted_.wait(lock,
                          [this, count = posted_count_] { return submitted_count_ >= count; });
}

Result<void> RingRelay::get_registration_result() {
  const std::scoped_lock lock(mutex_);
  return registration_result_;
}

Result<void> RingRelay::relay_requests(const ThreadGroup& threads) {
  TRY(ring_->enable_for_thread());
  ring_->queue_poll(event_.get());
  while (!threads.is_stopping()) {
    const std::optional<Ring::Completion> completion = TRY(ring_->wait_for_completion());
    if (!completion) {
      if (ring_->is_idle())
        std::ranges::for_each(submitted_entries_, &RingEntry::release_excess_pages);
    } else if (completion->entry == nullptr) {
      TRY(submit_posted_entries());
      ring_->queue_poll(event_.get());
    } else {
      submitted_entries_.erase(completion->entry);
      log_ring_failure(completion->result);
      if (completion->result) sink_(*completion->entry);
    }
  }
  return {};
}

Result<void> RingRelay::submit_posted_entries() {
  eventfd_t event_count = 0;
  eventfd_read(event_.get(), &event_count);
  std::unique_lock lock(mutex_);
  const std::vector<RingEntry*> entries = std::exchange(posted_entries_, {});
  lock.unlock();
  Result<void> registration_result;
  for (RingEntry* entry : entries) {
    submitted_entries_.insert(entry);
    TRY(ring_->submit_entry(*entry));
    if (registration_result) registration_result = ring_->check_registration(*entry);
  }
  lock.lock();
  if (registration_result_) registration_result_ = std::move(registration_result);
  submitted_count_ += entries.size();
  entries_submitted_.notify_all();
  return {};
}

}  // namespace poolfs::fuse
