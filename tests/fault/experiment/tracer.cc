#include "experiment/tracer.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "client/system_call.h"
#include "support/commands.h"

namespace poolfs::fault {
namespace {

// Only the tracees of the calling thread, since several tracers run at once.
constexpr int kWaitFlags = __WALL | __WNOTHREAD;
constexpr int kSystemCallTrap = SIGTRAP | 0x80;

user_regs_struct read_registers(pid_t thread_id) {
  user_regs_struct registers{};
  check_system_call(ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers), "PTRACE_GETREGS");
  return registers;
}

// True if the stop interrupted a wait that is not part of an exchange with a memory server. A
// thread in any other system call may hold a mutex that the traced request needs.
bool is_idle(const user_regs_struct& registers) {
  // The kernel's ERESTARTSYS and ERESTART_RESTARTBLOCK, which only a tracer sees.
  constexpr int64_t kFirstRestartCode = 512;
  constexpr int64_t kLastRestartCode = 516;
  const auto call_number = static_cast<int64_t>(registers.orig_rax);
  if (call_number < 0 || call_number == SYS_sendmsg || call_number == SYS_recvmsg) return false;
  // An interrupted io_uring_enter() returns the number of submissions.
  const int64_t error_code = -static_cast<int64_t>(registers.rax);
  return call_number == SYS_io_uring_enter || error_code == EINTR ||
         (error_code >= kFirstRestartCode && error_code <= kLastRestartCode);
}

bool is_sleeping(const user_regs_struct& registers) {
  return registers.orig_rax == SYS_futex || registers.orig_rax == SYS_clock_nanosleep ||
         registers.orig_rax == SYS_poll || registers.orig_rax == SYS_restart_syscall;
}

std::string read_thread_attribute(pid_t pid, pid_t thread_id, std::string_view file_name) {
  std::string value;
  std::ifstream(fmt::format("/proc/{}/task/{}/{}", pid, thread_id, file_name)) >> value;
  return value;
}

bool has_pending_trap(pid_t thread_id) {
  __ptrace_peeksiginfo_args request{.off = 0, .flags = 0, .nr = 1};
  siginfo_t signal{};
  return ptrace(PTRACE_PEEKSIGINFO, thread_id, &request, &signal) == 1 &&
         signal.si_signo == SIGTRAP;
}

}  // namespace

uint64_t Tracer::Step::read_word(uint64_t address) const {
  errno = 0;
  const long word = ptrace(PTRACE_PEEKDATA, thread_id, address, nullptr);
  return errno == 0 ? static_cast<uint64_t>(word) : 0;
}

Tracer::Tracer(pid_t pid, Granularity granularity) : pid_(pid), granularity_(granularity) {
  if (!wait_until([this] { return attach_threads(); })) {
    throw std::runtime_error(fmt::format("daemon {} never became idle", pid));
  }
  if (granularity == Granularity::kCas) breakpoints_.emplace(pid);
}

// Attaches to all threads, or to none if one of them is busy.
bool Tracer::attach_threads() {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid_))) {
    const pid_t thread_id = std::stoi(task.path().filename());
    // This fails for io_uring's kernel workers, which run none of the daemon's code.
    if (ptrace(PTRACE_SEIZE, thread_id, nullptr, PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE) ==
        0) {
      threads_[thread_id] = ThreadState::kRunning;
    } else if (thread_id == pid_) {
      check_system_call(-1, "PTRACE_SEIZE");
    }
  }
  stop_threads();
  const bool are_idle = std::ranges::all_of(threads_, [](const auto& thread) {
    return thread.second == ThreadState::kStopped && is_idle(read_registers(thread.first));
  });
  if (!are_idle) resume_daemon();
  return are_idle;
}

void Tracer::step_thread(pid_t thread_id, int signal_number) {
  auto request = granularity_ == Granularity::kSystemCall ? PTRACE_SYSCALL : PTRACE_SINGLESTEP;
  if (breakpoints_ && !pending_cas_addresses_.contains(thread_id)) request = PTRACE_CONT;
  check_system_call(ptrace(request, thread_id, nullptr, signal_number), "ptrace step");
  threads_[thread_id] = ThreadState::kRunning;
}

bool Tracer::handle_status(pid_t thread_id, int status) {
  if (!WIFSTOPPED(status)) {
    threads_.erase(thread_id);
    return false;
  }
  threads_[thread_id] = ThreadState::kStopped;
  if (status >> 16 == PTRACE_EVENT_CLONE) {
    uint64_t new_thread_id = 0;
    ptrace(PTRACE_GETEVENTMSG, thread_id, nullptr, &new_thread_id);
    threads_.try_emplace(static_cast<pid_t>(new_thread_id), ThreadState::kRunning);
  }
  return true;
}

bool Tracer::wait_for_thread(pid_t thread_id) {
  int status = 0;  // Stays "exited" if the thread is already gone.
  waitpid(thread_id, &status, kWaitFlags);
  return handle_status(thread_id, status);
}

void Tracer::stop_threads() {
  while (true) {
    const auto running =
        std::ranges::find(threads_, ThreadState::kRunning, &decltype(threads_)::value_type::second);
    if (running == threads_.end()) return;
    const pid_t thread_id = running->first;
    ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
    if (is_blocked(thread_id)) {
      running->second = ThreadState::kBlocked;
    } else {
      finish_stop(thread_id);
    }
  }
}

// Waits until the interrupted thread has a wait status, or waits for FUSE.
bool Tracer::is_blocked(pid_t thread_id) const {
  while (true) {
    siginfo_t status{};
    if (waitid(P_PID, thread_id, &status, WEXITED | WSTOPPED | WNOHANG | WNOWAIT | kWaitFlags) !=
            0 ||
        status.si_pid != 0) {
      return false;
    }
    const std::string function_name = read_thread_attribute(pid_, thread_id, "wchan");
    if (function_name == "request_wait_answer" || function_name.starts_with("folio_wait"))
      return true;
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
}

void Tracer::finish_stop(pid_t thread_id) {
  bool is_alive = wait_for_thread(thread_id);
  // Interrupting a single step over a system call leaves its trap queued, and a trap that is
  // delivered after detaching would kill the daemon.
  while (is_alive && has_pending_trap(thread_id)) {
    ptrace(PTRACE_CONT, thread_id, nullptr, nullptr);
    is_alive = wait_for_thread(thread_id);
  }
  if (is_alive) rewind_to_breakpoint(thread_id);
}

uint64_t Tracer::rewind_to_breakpoint(pid_t thread_id) const {
  if (!breakpoints_) return 0;
  user_regs_struct registers = read_registers(thread_id);
  if (!breakpoints_->contains(--registers.rip)) return 0;
  check_system_call(ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers), "PTRACE_SETREGS");
  return registers.rip;
}

// A breakpoint is disabled for the single step over its CAS.
void Tracer::handle_trap(pid_t thread_id) {
  if (const auto finished = pending_cas_addresses_.extract(thread_id)) {
    breakpoints_->set_enabled(finished.mapped(), true);
  }
  if (const uint64_t address = rewind_to_breakpoint(thread_id)) {
    breakpoints_->set_enabled(address, false);
    pending_cas_addresses_[thread_id] = address;
  }
}

bool Tracer::run_until(const std::function<bool(const Step&)>& should_stop,
                       const std::future<void>& call) {
  for (const auto& [thread_id, state] : threads_) {
    // A request that arrives in a spare io_uring entry runs on a thread that waits on a futex.
    // So does the inspection of a request's caller. The scan for submounts waits for such an
    // inspection while it holds a mutex that the rename of a directory needs.
    const std::string name = read_thread_attribute(pid_, thread_id, "comm");
    if (!is_sleeping(read_registers(thread_id)) || name == "fuse-relayed" ||
        name == "fuse-inspect" || name == "fuse-submounts") {
      step_thread(thread_id, 0);
    }
  }
  while (true) {
    int status = 0;
    const pid_t thread_id =
        check_system_call(waitpid(-1, &status, kWaitFlags | WNOHANG), "waitpid");
    if (thread_id == 0) {
      if (call.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return false;
      std::this_thread::yield();
      continue;
    }
    if (!handle_status(thread_id, status)) continue;
    if (status >> 16 != 0) {  // A ptrace event: the start of a thread.
      step_thread(thread_id, 0);
      continue;
    }
    const bool is_trap = WSTOPSIG(status) == SIGTRAP || WSTOPSIG(status) == kSystemCallTrap;
    if (is_trap) handle_trap(thread_id);
    if (is_trap && should_stop({thread_id, read_registers(thread_id)})) break;
    step_thread(thread_id, is_trap ? 0 : WSTOPSIG(status));
  }
  stop_threads();
  return true;
}

void Tracer::resume_daemon() {
  stop_threads();
  breakpoints_.reset();
  std::vector<pid_t> blocked_ids;
  for (const auto& [thread_id, state] : threads_) {
    if (state == ThreadState::kBlocked) {
      blocked_ids.push_back(thread_id);
    } else {
      ptrace(PTRACE_DETACH, thread_id, nullptr, nullptr);
    }
  }
  for (const pid_t thread_id : blocked_ids) {
    finish_stop(thread_id);
    ptrace(PTRACE_DETACH, thread_id, nullptr, nullptr);
  }
  threads_.clear();
}

void Tracer::kill_daemon() {
  check_system_call(kill(pid_, SIGKILL), "kill");
  // A traced thread stays a zombie until its tracer has waited for it.
  while (!threads_.empty()) {
    int status = 0;
    const pid_t thread_id = check_system_call(waitpid(-1, &status, kWaitFlags), "waitpid");
    if (!WIFSTOPPED(status)) threads_.erase(thread_id);
  }
}

}  // namespace poolfs::fault
