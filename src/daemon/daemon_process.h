// The settings and signals of a process that serves a mount.
#pragma once

#include <functional>
#include <thread>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

// Blocks the termination signals, SIGTERM, SIGINT and SIGHUP, and adapts the process to many
// threads, each with an io_uring descriptor. Call before starting any thread.
void prepare_daemon_process();
// Returns a descriptor that is readable while a termination signal is pending.
Result<FileDescriptor> open_termination_event();
// For waits that cannot poll a descriptor. The thread calls `action` within a second of a
// termination signal, which stays pending.
std::jthread watch_termination_signals(std::function<void()> action);

}  // namespace poolfs
