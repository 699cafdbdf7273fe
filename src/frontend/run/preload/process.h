// Decides when calls may be served.
//
// A process *attaches* after a few calls on poolfs mounts: it checks its credentials and sandbox,
// loads the mount table and starts to trap system calls. *Detaching* closes the library's
// private descriptors. The next call attaches again.
//
// 1. Only a process with one thread is served. So the library has no lock, and no other thread
//    changes a descriptor, a signal mask or the credentials while it runs.
// 2. No signal handler of the program runs inside a scope, so scopes never nest and always end.
// 3. The kernel opens every descriptor of the program (journal/mount/kernel-descriptors.md).
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace poolfs::preload {

// While set, the thread's calls go to libc unchanged.
inline thread_local constinit bool is_inside_library = false;

// The lowest number of the library's own descriptors.
inline constexpr int kFirstPrivateFd = 896;

// The kernel's form of sigset_t.
using SignalMask = uint64_t;
constexpr SignalMask get_signal_bit(int signal_number) {
  return SignalMask{1} << (signal_number - 1);
}

// Sets is_inside_library, blocks the signals that have handlers, and preserves errno.
class Scope {
 public:
  Scope();
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope();

 private:
  int saved_errno_;
  SignalMask blocked_signals_ = 0;
};

// Call this before the program installs a handler.
void add_handled_signal(int signal_number);

// See run::DaemonConnection::connect().
long get_call_timeout_ms();

bool is_serving_allowed();
bool is_serving_disabled();
bool is_attached();
// Counts a call of a detached process, and returns true if it should use the mount.
bool should_defer_attaching();
// Attaches, or reloads the mount table if that is outdated.
bool attach_process(const Scope& scope);
// Detaches.
void release_resources(const Scope& scope);

// Suspensions nest.
void suspend_serving(bool should_detach);
void resume_serving();
void detach_process();
// Lasts until the process executes another program.
void disable_serving();

void prepare_fork();
void finish_fork_in_parent();
void finish_fork_in_child();

}  // namespace poolfs::preload
