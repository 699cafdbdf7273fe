#pragma once

#include <sys/user.h>

#include <functional>
#include <future>
#include <map>
#include <optional>

#include "experiment/breakpoints.h"

namespace poolfs::fault {

// Stops a daemon at a chosen point inside one request, with ptrace and no hook in its source.
// One thread must make all calls on a tracer. Destruction resumes the daemon.
class Tracer {
 public:
  enum class Granularity : uint8_t { kInstruction, kCas, kSystemCall };

  // A thread of the daemon, stopped before an instruction, or before or after a CAS or a system
  // call.
  struct Step {
    pid_t thread_id;
    user_regs_struct registers;

    // Returns 0 for an unmapped address.
    uint64_t read_word(uint64_t address) const;
  };

  // Attaches while the daemon is idle.
  Tracer(pid_t pid, Granularity granularity);
  Tracer(const Tracer&) = delete;
  Tracer& operator=(const Tracer&) = delete;
  ~Tracer() { resume_daemon(); }

  // Steps the daemon until `should_stop` holds, and leaves all its threads stopped. Returns false
  // if `call` returns first. Threads that sleep on a timer do not run, so every
  // step belongs to the request.
  bool run_until(const std::function<bool(const Step&)>& should_stop,
                 const std::future<void>& call);
  void resume_daemon();
  void kill_daemon();

 private:
  // A blocked thread waits for a request on the daemon's own mount, and stops once that returns.
  enum class ThreadState : uint8_t { kStopped, kRunning, kBlocked };

  bool attach_threads();
  void step_thread(pid_t thread_id, int signal_number);
  // Updates `threads_` from a wait status. Returns false if the thread has exited.
  bool handle_status(pid_t thread_id, int status);
  bool wait_for_thread(pid_t thread_id);
  void stop_threads();
  bool is_blocked(pid_t thread_id) const;
  void finish_stop(pid_t thread_id);
  // Moves a thread that hit a breakpoint back to its CAS. Returns the address of the CAS, or 0.
  uint64_t rewind_to_breakpoint(pid_t thread_id) const;
  void handle_trap(pid_t thread_id);

  pid_t pid_;
  Granularity granularity_;
  std::map<pid_t, ThreadState> threads_;
  std::optional<CasBreakpoints> breakpoints_;
  std::map<pid_t, uint64_t> pending_cas_addresses_;  // Of threads that are about to run one.
};

}  // namespace poolfs::fault
