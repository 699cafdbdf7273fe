#include "frontend/fuse/uring/buffer_budget.h"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "common/thread/thread_group.h"

namespace poolfs::fuse {

BufferUsage& BufferBudget::add_buffer() {
  const std::scoped_lock lock(mutex_);
  return buffers_.emplace_back();
}

void BufferBudget::advance_tick() {
  const std::scoped_lock lock(mutex_);
  size_t total_size = 0;
  std::vector<std::pair<size_t, BufferUsage*>> idle_buffers;
  for (BufferUsage& usage : buffers_) {
    const size_t size = usage.resident_size;
    total_size += size;
    if (usage.idle_tick_count < kMinIdleTickCount) {
      ++usage.idle_tick_count;
    } else if (usage.waiting_thread_id != 0 && size > static_cast<size_t>(getpagesize())) {
      idle_buffers.emplace_back(size, &usage);
    }
  }
  // The end of a large buffer is the least likely to be used again.
  std::ranges::sort(idle_buffers, std::greater());
  for (const auto& [size, usage] : idle_buffers) {
    if (total_size <= kRetainedSize) break;
    const size_t excess_size = std::min(total_size - kRetainedSize, size / 2);
    usage->excess_size = excess_size;
    total_size -= excess_size;
    // Only the thread knows when the kernel is not filling its buffer. If it misses the signal, the
    // next tick repeats it.
    if (const pid_t thread_id = usage->waiting_thread_id) ThreadGroup::interrupt_thread(thread_id);
  }
}

}  // namespace poolfs::fuse
