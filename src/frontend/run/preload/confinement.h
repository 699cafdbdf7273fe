// The daemon knows only the user and the groups of a process. If the kernel would consider anything
// else, the process must use the mount. `poolfs run` makes the same checks for its warning.
#pragma once

#include "frontend/run/preload/process.h"

namespace poolfs::preload {

// From /proc/thread-self/status.
struct ProcessStatus {
  long uid = -1;  // -1 if the real, effective and file system IDs differ.
  long gid = -1;
  long capabilities = -1;
  long thread_count = 0;
  bool is_traced = false;
  SignalMask blocked_signals = 0;
  SignalMask caught_signals = 0;
};

// The library needs a Scope for these two.
ProcessStatus read_process_status();
// Returns what keeps the process from being served, or null.
const char* find_restriction(const ProcessStatus& status);

bool has_seccomp_filter();

}  // namespace poolfs::preload
