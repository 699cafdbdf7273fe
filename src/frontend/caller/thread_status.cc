#include "frontend/caller/thread_status.h"

#include <fmt/core.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "common/exponential_backoff.h"

namespace poolfs {
namespace {

std::string read_thread_file(uint32_t thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
}

class ThreadStatus {
 public:
  explicit ThreadStatus(uint32_t thread_id) : text_(read_thread_file(thread_id, "status")) {}

  // The kernel escapes newlines in the thread's name, so a name cannot imitate a field.
  std::istringstream read_field(std::string_view label) const {
    const std::string prefix = fmt::format("\n{}:", label);
    const size_t position = text_.find(prefix);
    if (position == std::string::npos) return {};
    const size_t start = position + prefix.size();
    return std::istringstream(text_.substr(start, text_.find('\n', start) - start));
  }

  uint64_t read_number(std::string_view label, std::ios_base& (*base)(std::ios_base&)) const {
    uint64_t number = 0;
    read_field(label) >> base >> number;
    return number;
  }

 private:
  std::string text_;
};

char read_thread_state(uint32_t thread_id) {
  char state = 0;
  ThreadStatus(thread_id).read_field("State") >> state;
  return state;
}

// `field_number` is that of /proc/PID/stat in proc(5), and above 2, which is the thread's name.
std::optional<uint64_t> read_stat_field(uint32_t thread_id, int field_number) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int number = 3; number < field_number; ++number) fields >> text;
  uint64_t value = 0;
  return fields >> value ? std::optional(value) : std::nullopt;
}

// Returns the CPU time that the thread has used.
std::chrono::nanoseconds read_run_time(uint32_t thread_id) {
  int64_t nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", thread_id)) >> nanoseconds;
  return std::chrono::nanoseconds(nanoseconds);
}

// The second column of a map has the IDs of the reader's namespace, except in that namespace's own
// map. If a descendant's map has the same text, both columns cover the same IDs.
bool is_id_mapped(uint32_t thread_id, std::string_view map_name, uint32_t id) {
  const std::string text = read_thread_file(thread_id, map_name);
  const bool is_daemon_map = text == read_thread_file(getpid(), map_name);
  std::istringstream ranges(text);
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; ranges >> inner_id >> outer_id >> count;) {
    const uint64_t first_id = is_daemon_map ? inner_id : outer_id;
    if (id >= first_id && id < first_id + count) return true;
  }
  return false;
}

std::optional<uint32_t> read_file_system_uid(const ThreadStatus& status) {
  std::array<uint32_t, 4> uids{};  // Real, effective, saved and file system.
  if (!(status.read_field("Uid") >> uids[0] >> uids[1] >> uids[2] >> uids[3])) return std::nullopt;
  return uids[3];
}

}  // namespace

// NSpid lists the process's ID in each namespace, from that of /proc inwards.
bool is_proc_of_own_namespace() {
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid())) return false;
  std::array<pid_t, 2> ids{};
  return !(ThreadStatus(getpid()).read_field("NSpid") >> ids[0] >> ids[1]);
}

bool is_thread_runnable(uint32_t thread_id) { return read_thread_state(thread_id) == 'R'; }

bool is_thread_sleeping_uninterruptibly(uint32_t thread_id) {
  return read_thread_state(thread_id) == 'D';
}

bool is_io_uring_worker(uint32_t thread_id) {
  return read_thread_file(thread_id, "comm").starts_with("iou-");
}

void wait_for_reply_application(uint32_t thread_id, const std::function<bool()>& is_pending) {
  constexpr int kMaxPollCount = 250;
  constexpr std::chrono::milliseconds kPollInterval{1};
  constexpr std::chrono::milliseconds kSufficientRunTime{2};
  const std::chrono::nanoseconds initial_run_time = read_run_time(thread_id);
  for (int count = 0; count < kMaxPollCount && is_pending(); ++count) {
    const bool is_in_request =
        read_thread_file(thread_id, "wchan").starts_with("request_wait_answer");
    const char state = read_thread_state(thread_id);
    if (!is_in_request && state != 'R' && state != 'D') return;
    if (read_run_time(thread_id) - initial_run_time >= kSufficientRunTime) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

bool has_supplementary_group(uint32_t thread_id, uint32_t gid) {
  std::istringstream groups = ThreadStatus(thread_id).read_field("Groups");
  for (uint32_t group = 0; groups >> group;) {
    if (group == gid) return true;
  }
  return false;
}

bool has_no_new_privileges(uint32_t thread_id) {
  return ThreadStatus(thread_id).read_number("NoNewPrivs", std::dec) != 0;
}

bool has_daemon_uid_map(uint32_t thread_id) {
  return read_thread_file(thread_id, "uid_map") == read_thread_file(getpid(), "uid_map");
}

bool has_effective_capability(uint32_t thread_id, uint32_t request_uid, int capability) {
  const ThreadStatus status(thread_id);
  return read_file_system_uid(status) == request_uid &&
         (status.read_number("CapEff", std::hex) >> capability & 1) != 0;
}

bool has_other_file_system_uid(uint32_t thread_id, uint32_t request_uid) {
  return read_file_system_uid(ThreadStatus(thread_id)).value_or(request_uid) != request_uid;
}

bool has_id_mappings(uint32_t thread_id, uint32_t uid, std::optional<uint32_t> gid) {
  return is_id_mapped(thread_id, "uid_map", uid) &&
         (!gid || is_id_mapped(thread_id, "gid_map", *gid));
}

std::string read_mount_table(uint32_t thread_id) {
  return read_thread_file(thread_id, "mountinfo");
}

bool has_pending_signal(uint32_t thread_id) {
  const ThreadStatus status(thread_id);
  // A fatal signal is added to the private set of every thread.
  uint64_t signals = status.read_number("SigPnd", std::hex);
  if (status.read_number("Threads", std::dec) == 1)
    signals |= status.read_number("ShdPnd", std::hex);
  return (signals & ~status.read_number("SigBlk", std::hex)) != 0;
}

bool has_fatal_signal(uint32_t thread_id) {
  const ThreadStatus status(thread_id);
  uint64_t signals =
      status.read_number("SigPnd", std::hex) | status.read_number("ShdPnd", std::hex);
  for (const char* label : {"SigBlk", "SigIgn", "SigCgt"})
    signals &= ~status.read_number(label, std::hex);
  for (const int harmless_signal :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    signals &= ~(uint64_t{1} << (harmless_signal - 1));
  }
  return signals != 0;
}

ExitCause read_exit_cause(uint32_t thread_id) {
  constexpr uint64_t kExitingFlag = 0x4;     // PF_EXITING
  constexpr uint64_t kSignaledFlag = 0x400;  // PF_SIGNALED
  constexpr int kFlagsField = 9;
  const uint64_t flags = read_stat_field(thread_id, kFlagsField).value_or(0);
  if ((flags & kSignaledFlag) != 0) return ExitCause::kSignal;
  return (flags & kExitingFlag) != 0 ? ExitCause::kExit : ExitCause::kNotExiting;
}

std::string read_kernel_stack(uint32_t thread_id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stack", thread_id)), text, '\0');
  return text;
}

bool read_thread_memory(uint32_t thread_id, uint64_t address, std::span<std::byte> output) {
  const iovec local{output.data(), output.size()};
  const iovec remote{reinterpret_cast<void*>(address), output.size()};
  return process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0) ==
         std::ssize(output);
}

bool write_thread_memory(uint32_t thread_id, uint64_t address, std::span<const std::byte> input) {
  const iovec local{const_cast<std::byte*>(input.data()), input.size()};
  const iovec remote{reinterpret_cast<void*>(address), input.size()};
  return process_vm_writev(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0) ==
         std::ssize(input);
}

// No read crosses a page boundary, since the next page may be unmapped.
std::optional<std::string> read_thread_path(uint32_t thread_id, uint64_t address) {
  constexpr uint64_t kPageSize = 4096;
  std::array<char, 512> buffer{};
  std::string path;
  while (address != 0 && path.size() < PATH_MAX) {
    const auto part =
        std::span(buffer).first(std::min(buffer.size(), kPageSize - address % kPageSize));
    if (!read_thread_memory(thread_id, address, std::as_writable_bytes(part))) break;
    const auto end = std::ranges::find(part, '\0');
    path.append(part.begin(), end);
    if (end != part.end()) return path;
    address += part.size();
  }
  return std::nullopt;
}

std::optional<DescriptorStatus> read_descriptor_status(uint32_t thread_id, int descriptor) {
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
  DescriptorStatus status;
  std::string label;
  if (!(fields >> label >> status.position)) return std::nullopt;
  for (uint64_t value = 0; fields >> label >> value;) {
    if (label == "ino:") status.stat_inode_number = value;
  }
  return status;
}

std::vector<ProcessMapping> find_memory_mappings(uint32_t thread_id, std::string_view text) {
  std::vector<ProcessMapping> mappings;
  std::ifstream lines(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(lines, line);) {
    if (line.find(text) == std::string::npos) continue;
    ProcessMapping& mapping = mappings.emplace_back();
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> mapping.start >> separator >> mapping.end >>
        permissions >> mapping.file_offset;
    mapping.is_shared = permissions.ends_with('s');
  }
  return mappings;
}

std::optional<SystemCall> read_system_call(uint32_t thread_id) {
  return read_system_call(thread_id,
                          [](auto run_time) { return run_time < std::chrono::seconds(1); });
}

std::optional<SystemCall> read_system_call(
    uint32_t thread_id, const std::function<bool(std::chrono::nanoseconds)>& should_retry) {
  using namespace std::chrono_literals;
  // A pause of a virtual CPU is charged to its thread, as one increase of any size.
  constexpr std::chrono::nanoseconds kMaxIncrease = 250ms;
  std::optional<std::chrono::nanoseconds> previous_run_time;
  std::chrono::nanoseconds counted_run_time{};
  std::string text;
  for (ExponentialBackoff backoff(50us, 5000us);;) {
    if (!std::getline(std::ifstream(fmt::format("/proc/{}/syscall", thread_id)), text))
      return std::nullopt;
    if (text != "running") break;
    // A request can arrive before its thread has gone to sleep.
    const std::chrono::nanoseconds run_time = read_run_time(thread_id);
    counted_run_time += std::min(run_time - previous_run_time.value_or(run_time), kMaxIncrease);
    previous_run_time = run_time;
    if (!should_retry(counted_run_time)) return std::nullopt;
    std::this_thread::sleep_for(backoff.take_delay());
  }
  char* position = text.data();
  SystemCall call{.number = static_cast<int>(strtol(position, &position, 10))};
  for (uint64_t& argument : call.arguments) argument = strtoull(position, &position, 16);
  // An io_uring worker shows the registers of its creator, but no stack pointer.
  const uint64_t stack_pointer = strtoull(position, &position, 16);
  if (stack_pointer == 0) return std::nullopt;
  call.may_be_32_bit = stack_pointer <= UINT32_MAX;
  return call;
}

}  // namespace poolfs
