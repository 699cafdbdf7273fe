// The settings and signals of a process that serves a mount or a gateway.
#pragma once

#include <csignal>
#include <functional>
#include <thread>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

// Tells a daemon that its successor accepts the connections of its listeners.
inline constexpr int kRetirementSignal = SIGUSR2;

// Blocks that and the termination signals, SIGTERM, SIGINT and SIGHUP, and adapts the process to
// many threads, each with an io_uring descriptor. Call before starting any thread.
void prepare_daemon_process();
// Returns a descriptor that is readable while a termination signal is pending.
Result<FileDescriptor> open_termination_event(bool includes_retirement = false);
// Returns false if `event` is not readable within `timeout`.
bool wait_for_event(const FileDescriptor& event, std::chrono::milliseconds timeout);
// Returns true, and discards the signal, if kRetirementSignal is pending.
bool take_retirement_signal();
// For waits that cannot poll a descriptor. The thread calls `action` within a second of a
// termination signal, which stays pending.
std::jthread watch_termination_signals(std::function<void()> action);
// For the wait to join a pool: the thread ends the process after a termination signal.
std::jthread exit_on_termination_signal(const std::string& pool_location);

}  // namespace poolfs
