#include "frontend/fuse/loopback/flock_waiter.h"

#include <pthread.h>
#include <sys/file.h>

#include <csignal>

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

FlockWaiter::FlockWaiter(int descriptor)
    : thread_([this, descriptor] {
        pthread_setname_np(pthread_self(), "fuse-flock-wait");
        enable_cancellation_signal();
        flock(descriptor, LOCK_EX);
        is_finished_ = true;
      }) {}

FlockWaiter::~FlockWaiter() {
  // A signal that precedes the call of flock() has no effect.
  while (!is_finished_) {
    pthread_kill(thread_.native_handle(), kCancellationSignal);
    std::this_thread::sleep_for(kCancellationInterval);
  }
  thread_.join();
}

}  // namespace poolfs::fuse
