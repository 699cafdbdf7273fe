#pragma once

#include <sys/types.h>

#include "tools/bench/run_state.h"

namespace poolfs::bench {

// Forks the process that runs the clients of one directory, each on a thread, through the phases
// that run.control announces. Threads of the caller would not do: a call into a paused FUSE daemon
// can outlast SIGKILL, and would keep the caller's process from exiting.
Result<pid_t> start_directory_process(const Run& run, uint32_t directory_index);

}  // namespace poolfs::bench
