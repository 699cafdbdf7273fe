#include "frontend/caller/read_call.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <fstream>

#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/user_mode_probe.h"

namespace poolfs {
namespace {

// A synchronous reader normally sleeps long before it has used this much CPU time.
constexpr std::chrono::microseconds kRunTimeBeforeProbe{500};

// The submitter of an asynchronous read may never sleep.
Result<std::optional<SystemCall>> wait_for_system_call(uint32_t thread_id,
                                                       const std::function<bool()>& should_retry) {
  std::optional<Result<UserModeProbe>> probe;
  bool has_timed_out = false;
  const auto call = read_system_call(thread_id, [&](std::chrono::nanoseconds run_time) {
    if (!probe && run_time >= kRunTimeBeforeProbe) {
      if (is_io_uring_worker(thread_id)) return false;
      probe = UserModeProbe::start(thread_id);
    }
    if (!should_retry() || (probe && *probe && (*probe)->has_seen_user_mode())) return false;
    has_timed_out = run_time >= kAddressSpaceTimeout;
    return !has_timed_out;
  });
  if (has_timed_out) return make_error(EAGAIN);
  return call;
}

bool is_vector_read(int number) {
  return number == SYS_readv || number == SYS_preadv || number == SYS_preadv2;
}

// The kernel counts a call as it returns, and does not count asynchronous reads.
std::optional<uint64_t> count_finished_reads(uint32_t thread_id) {
  std::ifstream fields(fmt::format("/proc/{0}/task/{0}/io", thread_id));
  uint64_t count = 0;
  for (std::string label; fields >> label >> count;) {
    if (label == "syscr:") return count;
  }
  return std::nullopt;
}

// A thread can also sleep at the end of a call that has been counted, as after SIGSTOP. "0" means
// that it runs, or that the kernel has no symbols.
bool may_wait_for_reply(uint32_t thread_id) {
  std::string function = "0";
  std::ifstream(fmt::format("/proc/{}/wchan", thread_id)) >> function;
  return function == "0" || function.starts_with("request_wait_answer") ||
         function.find("fuse_") != std::string::npos;
}

// Returns nothing if `call` does not read the file. The position advances only as the call returns.
std::optional<uint64_t> find_file_offset(const ReadOrigin& origin, const SystemCall& call) {
  if (call.may_be_32_bit ||
      (call.number != SYS_read && call.number != SYS_pread64 && !is_vector_read(call.number))) {
    return std::nullopt;
  }
  const auto descriptor = static_cast<int>(call.arguments[0]);
  struct statx status {};
  if (statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", origin.thread_id, descriptor).c_str(),
            AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != origin.device_number ||
      status.stx_ino != origin.stat_inode_number) {
    return std::nullopt;
  }
  if (call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX) {
    return call.arguments[3];
  }
  const std::optional<DescriptorStatus> file = read_descriptor_status(origin.thread_id, descriptor);
  return file ? std::optional(file->position) : std::nullopt;
}

}  // namespace

Result<std::optional<ReadCall>> find_read_call(const ReadOrigin& origin,
                                               const std::function<bool()>& should_retry) {
  const uint32_t thread_id = origin.thread_id;
  const std::optional<uint64_t> read_count = count_finished_reads(thread_id);
  const std::optional<SystemCall> call = TRY(wait_for_system_call(thread_id, should_retry));
  const std::optional<uint64_t> offset = call ? find_file_offset(origin, *call) : std::nullopt;
  if (!read_count || !offset) return std::nullopt;
  return ReadCall{*call, *read_count, *offset};
}

Result<bool> is_call_in_progress(uint32_t thread_id, const ReadCall& call) {
  return may_wait_for_reply(thread_id) &&
         TRY(wait_for_system_call(thread_id, [] { return true; })) == call.system_call &&
         count_finished_reads(thread_id) == call.sequence_number;
}

std::vector<BufferPart> read_buffer_parts(uint32_t thread_id, const ReadCall& call) {
  const uint64_t address = call.system_call.arguments[1];
  const uint64_t count = call.system_call.arguments[2];
  uint64_t offset = call.file_offset;
  if (!is_vector_read(call.system_call.number)) return {{address, offset, offset + count}};
  std::vector<iovec> buffers(std::min<uint64_t>(count, UIO_MAXIOV));
  if (!read_thread_memory(thread_id, address, std::as_writable_bytes(std::span(buffers))))
    return {};
  std::vector<BufferPart> parts;
  for (const iovec& buffer : buffers) {
    parts.push_back({reinterpret_cast<uint64_t>(buffer.iov_base), offset, offset + buffer.iov_len});
    offset += buffer.iov_len;
  }
  return parts;
}

std::vector<ProcessMapping> read_shared_mappings(uint32_t thread_id, dev_t device_number) {
  std::vector<ProcessMapping> mappings = find_memory_mappings(
      thread_id, fmt::format(" {:02x}:{:02x} ", major(device_number), minor(device_number)));
  std::erase_if(mappings, std::not_fn(&ProcessMapping::is_shared));
  return mappings;
}

bool is_mapping_unchanged(uint32_t thread_id, const ProcessMapping& mapping) {
  const auto path =
      fmt::format("/proc/{}/map_files/{:x}-{:x}", thread_id, mapping.start, mapping.end);
  struct stat status {};
  return lstat(path.c_str(), &status) == 0;
}

}  // namespace poolfs
