#include "frontend/fuse/lock/proxy_lock.h"

#include <pthread.h>
#include <sys/file.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace poolfs::fuse {
namespace {

// Only a signal ends a wait in flock(). Nothing else sends this one to the daemon.
constexpr int kCancellationSignal = SIGURG;
constexpr std::chrono::microseconds kCancellationInterval{100};

void enable_cancellation_signal() {
  struct sigaction action {};  // Without SA_RESTART.
  action.sa_handler = [](int) {};
  sigaction(kCancellationSignal, &action, nullptr);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kCancellationSignal);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

// Waits in the kernel's queue. Repeated calls with LOCK_NB would lose to the programs in it.
class ProxyLock::Waiter {
 public:
  explicit Waiter(int descriptor)
      : thread_([this, descriptor] {
          pthread_setname_np(pthread_self(), "fuse-flock-wait");
          enable_cancellation_signal();
          flock(descriptor, LOCK_EX);
          is_finished_ = true;
        }) {}

  // Leaves the queue, but keeps a lock that has been granted.
  ~Waiter() {
    // A signal that precedes the call of flock() has no effect.
    while (!is_finished_) {
      pthread_kill(thread_.native_handle(), kCancellationSignal);
      std::this_thread::sleep_for(kCancellationInterval);
    }
    thread_.join();
  }

  bool is_finished() const { return is_finished_; }

 private:
  std::atomic<bool> is_finished_ = false;
  std::thread thread_;
};

ProxyLock::ProxyLock() = default;
ProxyLock::~ProxyLock() = default;

bool ProxyLock::has_descriptor() const {
  const std::scoped_lock lock(mutex_);
  return descriptor_.is_valid();
}

void ProxyLock::set_descriptor(FileDescriptor descriptor) {
  const std::scoped_lock lock(mutex_);
  descriptor_ = std::move(descriptor);
}

FileDescriptor ProxyLock::take_descriptor() {
  const std::scoped_lock lock(mutex_);
  has_reason_ = {};
  release_kernel_lock();
  return std::move(descriptor_);
}

Result<void> ProxyLock::try_lock(Reason reason) {
  const std::scoped_lock lock(mutex_);
  has_reason_[static_cast<size_t>(reason)] = true;
  if (!descriptor_.is_valid()) return make_error(EBADF);
  if (waiter_ && !waiter_->is_finished()) return make_error(EWOULDBLOCK);
  waiter_.reset();
  if (flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) return {};
  if (errno != EWOULDBLOCK) return make_error(errno);
  try {
    waiter_ = std::make_unique<Waiter>(descriptor_.get());
  } catch (const std::system_error&) {
    // The next call tries again.
  }
  return make_error(EWOULDBLOCK);
}

void ProxyLock::unlock(Reason reason) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(has_reason_[static_cast<size_t>(reason)], false) && !has_reason_[0] &&
      !has_reason_[1]) {
    release_kernel_lock();
  }
}

bool ProxyLock::has_reason(Reason reason) const {
  const std::scoped_lock lock(mutex_);
  return has_reason_[static_cast<size_t>(reason)];
}

void ProxyLock::release_kernel_lock() {
  waiter_.reset();
  if (descriptor_.is_valid()) flock(descriptor_.get(), LOCK_UN);
}

}  // namespace poolfs::fuse
