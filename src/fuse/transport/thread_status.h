// Facts about a requesting thread that its request does not carry, read from /proc. A thread that
// is outside the daemon's PID namespace has the ID 0, and gives false or nothing.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace poolfs::fuse {

// The thread waits for its reply, so its groups cannot change while they are read.
bool has_supplementary_group(uint32_t thread_id, uint32_t gid);

// True if a signal is pending that this thread, and no other, will take.
bool has_pending_signal(uint32_t thread_id);

// True if a signal is pending that will end the thread's process.
bool has_fatal_signal(uint32_t thread_id);

bool read_thread_memory(uint32_t thread_id, uint64_t address, std::span<std::byte> output);

struct SystemCall {
  int number = 0;
  std::array<uint64_t, 6> arguments{};
  bool may_be_32_bit = false;  // `number` then means another call.
};

// Returns the system call in which the thread waits for its reply. Returns nothing if the daemon
// may not trace the thread, or if it is a worker of the kernel.
std::optional<SystemCall> read_system_call(uint32_t thread_id);

}  // namespace poolfs::fuse
