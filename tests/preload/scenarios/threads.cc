// A process is served until it creates its second thread.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/syscall.h>

#include <atomic>
#include <barrier>
#include <csignal>
#include <mutex>
#include <thread>

#include "preload/scenarios/scenario.h"

namespace poolfs::scenario {
namespace {

std::mutex fork_mutex;
std::atomic<bool> is_forking = false;

void lock_for_fork() {
  is_forking = true;
  fork_mutex.lock();
}

void unlock_after_fork() { fork_mutex.unlock(); }

// This precedes the library's constructor, so the library prepares a fork() first.
[[gnu::section(".preinit_array"), gnu::used]] void (*register_fork_handlers)() = [] {
  pthread_atfork(lock_for_fork, unlock_after_fork, unlock_after_fork);
};

SCENARIO(fork_handlers) {
  const int fd = create_sample();
  std::barrier barrier(2);
  const std::jthread thread([&] {
    const std::scoped_lock lock(fork_mutex);
    barrier.arrive_and_wait();
    while (!is_forking) usleep(1000);
    umask(022);
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  });
  barrier.arrive_and_wait();
  run_in_child([&] { print_descriptor(fd); });
}

SCENARIO(thread_blocks_signals_inline) {
  close(create_sample());
  closefrom(3);  // Detaches.
  std::barrier barrier(2);
  const std::jthread thread([&] {
    const long signals = -1;
    call_inline(SYS_rt_sigprocmask, SIG_BLOCK, reinterpret_cast<long>(&signals), 0, sizeof signals);
    barrier.arrive_and_wait();
    barrier.arrive_and_wait();
    PRINT(call_inline(SYS_getpid) == getpid());
  });
  barrier.arrive_and_wait();
  PRINT(access(get_path("sample"), F_OK));
  barrier.arrive_and_wait();
}

SCENARIO(plugin_constructor) {
  close(create_sample());
  PRINT(chdir(get_path(".")));
  PRINT(dlopen(PLUGIN_LIBRARY, RTLD_NOW) != nullptr);
}

SCENARIO(cancellation) {
  for (int (*function)(int) : {fsync, fdatasync, close}) {
    run_in_child([function] {
      const int fd = create_sample();
      pthread_cancel(pthread_self());
      function(fd);
      _exit(1);
    });
  }
}

}  // namespace
}  // namespace poolfs::scenario
