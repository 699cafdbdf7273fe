// Facts about a requesting thread that its request does not carry, read from /proc. A thread that
// is outside the daemon's PID namespace has the ID 0, and gives false or nothing.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace poolfs {

// False if /proc numbers threads differently from the requests.
bool is_proc_of_own_namespace();

bool is_thread_runnable(uint32_t thread_id);
// As in the wait for an inode's lock. That for a FUSE reply is interruptible at first.
bool is_thread_sleeping_uninterruptibly(uint32_t thread_id);
bool is_io_uring_worker(uint32_t thread_id);

// Returns once the thread has left the request that the daemon is answering or has answered: it
// sleeps elsewhere, has run for a while, or `is_pending` returns false. Gives up after 250 polls.
void wait_for_reply_application(uint32_t thread_id, const std::function<bool()>& is_pending);

// The thread waits for its reply, so its groups cannot change while they are read.
bool has_supplementary_group(uint32_t thread_id, uint32_t gid);

// PR_SET_NO_NEW_PRIVS, which an unprivileged process needs for Landlock and seccomp.
bool has_no_new_privileges(uint32_t thread_id);

// False in a user namespace that maps user IDs differently from the daemon's.
bool has_daemon_uid_map(uint32_t thread_id);

// True if `capability` is effective in the thread's user namespace. False if the thread's file
// system user is not `request_uid`, as when overlayfs acts with the credentials of its mounter.
bool has_effective_capability(uint32_t thread_id, uint32_t request_uid, int capability);
// False if the thread cannot be read.
bool has_other_file_system_uid(uint32_t thread_id, uint32_t request_uid);

// True if the thread's user namespace maps `uid` and `gid`, which are IDs of the daemon's.
bool has_id_mappings(uint32_t thread_id, uint32_t uid, std::optional<uint32_t> gid);

// True if a signal is pending that this thread, and no other, will take.
bool has_pending_signal(uint32_t thread_id);

// True if a signal is pending that will end the thread's process.
bool has_fatal_signal(uint32_t thread_id);

// The functions above never wait for the thread's process. Those below can, and so run only in an
// inspection (caller_inspection.h).

enum class ExitCause { kNotExiting, kExit, kSignal };
ExitCause read_exit_cause(uint32_t thread_id);

// Returns one line for each frame. Empty without CAP_SYS_ADMIN.
std::string read_kernel_stack(uint32_t thread_id);
// The content of /proc/PID/mountinfo.
std::string read_mount_table(uint32_t thread_id);

bool read_thread_memory(uint32_t thread_id, uint64_t address, std::span<std::byte> output);
// Fails for a page that the thread itself could not write.
bool write_thread_memory(uint32_t thread_id, uint64_t address, std::span<const std::byte> input);
// Returns the string at `address`, unless it is longer than a path can be.
std::optional<std::string> read_thread_path(uint32_t thread_id, uint64_t address);

struct DescriptorStatus {
  uint64_t position = 0;
  uint64_t stat_inode_number = 0;  // 0 before Linux 5.14.
};

std::optional<DescriptorStatus> read_descriptor_status(uint32_t thread_id, int descriptor);

struct ProcessMapping {
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  bool is_shared = false;
};

// Returns the mappings whose line in /proc/PID/maps contains `text`.
std::vector<ProcessMapping> find_memory_mappings(uint32_t thread_id, std::string_view text);

struct SystemCall {
  int number = 0;
  std::array<uint64_t, 6> arguments{};
  bool may_be_32_bit = false;  // `number` then means another call.

  bool operator==(const SystemCall&) const = default;
};

// Returns the system call in which the thread waits for its reply. Returns nothing if the daemon
// may not trace the thread, if it is a worker of the kernel, or if `should_retry` returns false.
// That is called while the thread runs, with the CPU time that it has used since the first call.
std::optional<SystemCall> read_system_call(
    uint32_t thread_id, const std::function<bool(std::chrono::nanoseconds)>& should_retry);
// Retries for one second of CPU time.
std::optional<SystemCall> read_system_call(uint32_t thread_id);

}  // namespace poolfs
