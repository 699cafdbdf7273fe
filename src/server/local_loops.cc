#include "server/local_loops.h"

namespace poolfs {

LocalLoops::LocalLoops(ServerContext& context) : context_(context) {
  sched_getaffinity(0, sizeof(allowed_cpus_), &allowed_cpus_);
}

EventLoop* LocalLoops::find_loop(uint64_t cpu) {
  if (!CPU_ISSET(cpu, &allowed_cpus_)) return nullptr;
  const std::scoped_lock lock(mutex_);
  std::unique_ptr<EventLoop>& loop = loops_[cpu];
  if (!loop) {
    auto new_loop = EventLoop::start(context_, {}, nullptr);
    if (new_loop && (*new_loop)->bind_to_cpu(cpu)) loop = std::move(*new_loop);
  }
  return loop.get();
}

}  // namespace poolfs
