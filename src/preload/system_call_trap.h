// Detects the system calls that a program makes without libc, as Go, liburing and rustix do.
//
// While the process is attached, Syscall User Dispatch turns such a call into SIGSYS before it
// runs. The handler disables serving, which materializes every descriptor, and restarts the call.
// The kernel kills a thread that traps with SIGSYS blocked, so the process stays detached while any
// thread blocks that signal.
#pragma once

namespace poolfs::preload {

// Subjects the calling thread to trapping. Disables serving and returns false if it cannot.
bool monitor_thread();
void stop_monitoring_thread();
// The child of a fork() is not monitored.
void reset_thread_monitoring();

// Fails if the program uses SIGSYS itself.
bool start_trapping();
void stop_trapping();
// Gives SIGSYS back to the program. Serving must be suspended.
void remove_trap_handler();

bool is_trap_signal_blocked();
// Call this before the thread blocks SIGSYS, and after it has unblocked it.
void set_trap_signal_blocked(bool is_blocked);

}  // namespace poolfs::preload
