// Detects the system calls that a program makes without libc, as Go, liburing and rustix do.
//
// While the process is attached, Syscall User Dispatch turns such a call into SIGSYS before it
// runs. The handler disables serving, which reopens every descriptor, and restarts the call.
// The kernel kills a thread that traps with SIGSYS blocked, so the process stays detached while it
// blocks that signal.
#pragma once

#include "frontend/run/preload/process.h"

namespace poolfs::preload {

// True if SIGSYS is in `blocked_signals`, or in the sa_mask of one of `caught_signals`.
bool may_block_trap_signal(SignalMask blocked_signals, SignalMask caught_signals);

// Both need a scope. The first fails if the program uses SIGSYS itself.
bool start_trapping();
void stop_trapping();

bool is_trap_signal_blocked();
// Call this before the thread blocks SIGSYS, and after it has unblocked it.
void set_trap_signal_blocked(bool is_blocked);

}  // namespace poolfs::preload
