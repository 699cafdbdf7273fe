#include "daemon/daemon_process.h"

#include <dlfcn.h>
#include <malloc.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "common/os/descriptor_limit.h"
#include "common/thread/interruptible_sleep.h"

namespace poolfs {
namespace {

// By default each thread gets an arena of its own, which keeps the memory of its busiest moment.
constexpr int kMaxMallocArenaCount = 4;

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void prepare_daemon_process() {
  // The daemon's calls on its own mount must reach the kernel. This disables `poolfs run`'s
  // library.
  std::ignore = dlsym(RTLD_NEXT, "open");
  sigset_t signals = get_termination_signals();
  sigaddset(&signals, kRetirementSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The reader of stdout, stderr or the access log may exit.
  std::signal(SIGPIPE, SIG_IGN);
  mallopt(M_ARENA_MAX, kMaxMallocArenaCount);
  // The default limit suffices unless there are hundreds of threads.
  if (const Result<void> result = raise_descriptor_limit(); !result) {
    spdlog::warn("{}", describe_error(result.error()));
  }
}

std::jthread watch_termination_signals(std::function<void()> action) {
  return std::jthread([action = std::move(action)](const std::stop_token& stop_token) {
    const sigset_t signals = get_termination_signals();
    for (sigset_t pending; sleep_unless_stopped(std::chrono::seconds(1), stop_token);) {
      sigpending(&pending);
      sigandset(&pending, &pending, &signals);
      if (sigisemptyset(&pending) == 0) return action();
    }
  });
}

std::jthread exit_on_termination_signal(const std::string& pool_location) {
  return watch_termination_signals([pool_location] {
    spdlog::error("a signal ended the wait to join {:?}", pool_location);
    _exit(EXIT_FAILURE);
  });
}

Result<FileDescriptor> open_termination_event(bool includes_retirement) {
  sigset_t signals = get_termination_signals();
  if (includes_retirement) sigaddset(&signals, kRetirementSignal);
  FileDescriptor event(signalfd(-1, &signals, SFD_CLOEXEC));
  if (!event.is_valid()) return make_system_error("signalfd");
  return event;
}

bool wait_for_event(const FileDescriptor& event, std::chrono::milliseconds timeout) {
  pollfd request{.fd = event.get(), .events = POLLIN, .revents = 0};
  return poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

bool take_retirement_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kRetirementSignal);
  const timespec timeout{};
  return sigtimedwait(&signals, nullptr, &timeout) == kRetirementSignal;
}

}  // namespace poolfs
