#include "frontend/fuse/loopback/node_threads.h"

#include <sched.h>

#include <algorithm>
#include <thread>

#include "common/os/descriptor_message.h"

namespace poolfs::fuse {

std::unique_ptr<NodeThread> NodeThread::create(const LoopbackMount& mount) try {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return nullptr;
  const FileDescriptor sender(sockets[0]);
  FileDescriptor receiver(sockets[1]);
  std::unique_ptr<NodeThread> thread(new NodeThread(mount, sender.get(), std::move(receiver)));
  // It has inherited the affinity of its creator, which may be bound to one CPU.
  if (cpu_set_t cpus; sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) {
    sched_setaffinity(static_cast<pid_t>(thread->get_thread_id()), sizeof(cpus), &cpus);
  }
  return thread;
} catch (const std::system_error&) {
  return nullptr;
}

NodeThread::NodeThread(const LoopbackMount& mount, int sender, FileDescriptor receiver)
    : state_(new State{mount, sender}),
      receiver_(std::move(receiver)),
      thread_("fuse-node", sender) {}

std::future<bool> NodeThread::start_release() {
  return start_last_task([](State& state) {
    for (int* descriptor : {&state.file, &state.directory}) {
      if (*descriptor >= 0) close(std::exchange(*descriptor, -1));
    }
    return true;
  });
}

Result<FileDescriptor> NodeThread::take_file() {
  const auto send_file = [](State& state) -> Result<void> {
    const FileDescriptor file(std::exchange(state.file, -1));
    if (!DescriptorMessage::send(state.sender, char{}, file.get())) return make_error(errno);
    return {};
  };
  TRY(start_task(send_file).get());
  char payload = 0;
  FileDescriptor file(DescriptorMessage::receive(receiver_.get(), payload, MSG_DONTWAIT));
  if (!file.is_valid()) return make_error(EMFILE, "the daemon cannot receive a descriptor");
  return file;
}

NodeThreadLease::~NodeThreadLease() {
  if (!has_descriptors_) {
    thread_.release();
  } else if (const std::future<bool> result = thread_.start_release(); !is_task_running_) {
    result.wait();
  }
}

NodeThreadPool::NodeThreadPool(LoopbackMount mount) : mount_(std::move(mount)) {
  // These stay, for the time when no other thread can be created.
  for (NodeThread* thread : {try_acquire_thread(), try_acquire_thread()}) {
    if (thread != nullptr) thread->release();
  }
}

bool NodeThreadPool::has_thread(uint32_t thread_id) const {
  return std::ranges::any_of(std::span(threads_).first(thread_count_), [=](const auto& thread) {
    return thread->get_thread_id() == thread_id;
  });
}

NodeThread* NodeThreadPool::try_acquire_thread() {
  for (const auto& thread : std::span(threads_).first(thread_count_)) {
    if (thread->try_acquire()) return thread.get();
  }
  const std::scoped_lock lock(mutex_);
  if (thread_count_ == threads_.size()) return nullptr;
  std::unique_ptr<NodeThread>& thread = threads_[thread_count_];
  thread = NodeThread::create(mount_);
  if (thread) ++thread_count_;
  return thread.get();
}

Result<NodeThread*> NodeThreadPool::acquire_thread(DeadlockTimer& timer) {
  NodeThread* thread = nullptr;
  while ((thread = try_acquire_thread()) == nullptr) {
    TRY(timer.check_expiry());
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return thread;
}

}  // namespace poolfs::fuse
