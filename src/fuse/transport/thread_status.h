// Facts about a requesting thread that its request does not carry, read from /proc. A thread that
// is outside the daemon's PID namespace has the ID 0, and gives false or nothing.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/file_descriptor.h"

namespace poolfs::fuse {

// The thread waits for its reply, so its groups cannot change while they are read.
bool has_supplementary_group(uint32_t thread_id, uint32_t gid);

// PR_SET_NO_NEW_PRIVS, which an unprivileged process needs for Landlock and seccomp.
bool has_no_new_privileges(uint32_t thread_id);

// True if a signal is pending that this thread, and no other, will take.
bool has_pending_signal(uint32_t thread_id);

// True if a signal is pending that will end the thread's process.
bool has_fatal_signal(uint32_t thread_id);

// True if the thread is runnable, or sleeps in a FUSE request.
bool may_await_reply(uint32_t thread_id);
// Returns the CPU time that the thread has used.
std::chrono::nanoseconds read_run_time(uint32_t thread_id);

enum class ExitCause { kNotExiting, kExit, kSignal };
ExitCause read_exit_cause(uint32_t thread_id);

// The CPU on which the thread ran last. Empty if there is no such thread.
std::optional<int> read_cpu_index(uint32_t thread_id);

bool read_thread_memory(uint32_t thread_id, uint64_t address, std::span<std::byte> output);

struct MemoryMapping {
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  bool is_shared = false;
};

// Returns the mappings whose line in /proc/PID/maps contains `text`.
std::vector<MemoryMapping> find_memory_mappings(uint32_t thread_id, std::string_view text);

struct SystemCall {
  int number = 0;
  std::array<uint64_t, 6> arguments{};
  bool may_be_32_bit = false;  // `number` then means another call.

  bool operator==(const SystemCall&) const = default;
};

// Keeps /proc/TID/syscall open.
class SystemCallFile {
 public:
  explicit SystemCallFile(uint32_t thread_id);

  uint32_t get_thread_id() const { return thread_id_; }
  // Like read_system_call(). A request can arrive before its thread has gone to sleep, and then
  // `should_retry` may wait and decides.
  std::optional<SystemCall> read_call(const std::function<bool()>& should_retry) const;

 private:
  uint32_t thread_id_;
  FileDescriptor file_;
};

// Returns the system call in which the thread waits for its reply. Returns nothing if the daemon
// may not trace the thread, if it is a worker of the kernel, or if it uses more than `max_run_time`
// of CPU time without sleeping.
std::optional<SystemCall> read_system_call(
    uint32_t thread_id, std::optional<std::chrono::nanoseconds> max_run_time = std::nullopt);

}  // namespace poolfs::fuse
