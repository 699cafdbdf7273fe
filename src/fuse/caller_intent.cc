#include "fuse/caller_intent.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <fstream>
#include <vector>

#include "common/bits.h"
#include "fuse/transport/thread_status.h"

namespace poolfs::fuse {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, Linux 6.9.
constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kMaxControlBlockCount = 1024;

bool is_append(uint64_t write_flags, bool has_append_flag) {
  return (write_flags & RWF_APPEND) != 0 || (has_append_flag && (write_flags & kNoAppendFlag) == 0);
}

template <typename T>
std::optional<T> read_value(uint32_t thread_id, uint64_t address) {
  T value{};
  if (!read_thread_memory(thread_id, address, get_writable_bytes(value))) return std::nullopt;
  return value;
}

// Nothing says which of the submitted writes is in progress, so they must agree.
std::optional<bool> is_submission_appending(uint32_t thread_id, const SystemCall& call,
                                            bool has_append_flag) {
  if (call.arguments[1] > kMaxControlBlockCount) return std::nullopt;
  std::optional<bool> result;
  for (uint64_t index = 0; index < call.arguments[1]; ++index) {
    const auto address =
        read_value<uint64_t>(thread_id, call.arguments[2] + index * sizeof(uint64_t));
    const auto block = read_value<iocb>(thread_id, address.value_or(0));
    if (!block) return std::nullopt;
    if (block->aio_lio_opcode != IOCB_CMD_PWRITE && block->aio_lio_opcode != IOCB_CMD_PWRITEV) {
      continue;
    }
    const bool is_block_append = is_append(block->aio_rw_flags, has_append_flag);
    if (result.value_or(is_block_append) != is_block_append) return std::nullopt;
    result = is_block_append;
  }
  return result;
}

// Returns the reads and writes in the submission arrays of the process.
std::vector<io_uring_sqe> read_ring_transfers(uint32_t thread_id) {
  const std::set<uint8_t> opcodes = {IORING_OP_READ,  IORING_OP_READV,  IORING_OP_READ_FIXED,
                                     IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED};
  std::vector<io_uring_sqe> transfers;
  for (const MemoryMapping& mapping : find_memory_mappings(thread_id, "anon_inode:[io_uring]")) {
    if (mapping.file_offset != IORING_OFF_SQES) continue;
    std::vector<io_uring_sqe> array((mapping.end - mapping.start) / sizeof(io_uring_sqe));
    if (!read_thread_memory(thread_id, mapping.start, std::as_writable_bytes(std::span(array))))
      continue;
    std::ranges::copy_if(array, std::back_inserter(transfers),
                         [&](const io_uring_sqe& entry) { return opcodes.contains(entry.opcode); });
  }
  return transfers;
}

// Counts only the buffers whose descriptions are still readable.
uint64_t sum_buffer_sizes(uint32_t thread_id, const io_uring_sqe& entry) {
  if (entry.opcode != IORING_OP_WRITEV) return entry.len;
  uint64_t size = 0;
  for (uint32_t index = 0; index < std::min<uint32_t>(entry.len, UIO_MAXIOV); ++index) {
    size +=
        read_value<iovec>(thread_id, entry.addr + index * sizeof(iovec)).value_or(iovec{}).iov_len;
  }
  return size;
}

}  // namespace

bool has_asynchronous_requests(uint32_t open_flags) {
  static const bool kIsDefault = [] {
    utsname system{};
    return uname(&system) != 0 || strverscmp(system.release, "6.13") >= 0;
  }();
  return kIsDefault || (open_flags & O_DIRECT) != 0;
}

std::optional<bool> is_thread_appending(uint32_t thread_id, uint32_t open_flags) {
  const bool has_append_flag = (open_flags & O_APPEND) != 0;
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call) return std::nullopt;
  switch (call->number) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_splice:
    case SYS_sendfile:
    case SYS_copy_file_range:
      return has_append_flag;
    case SYS_pwritev2:
      return is_append(call->arguments[5], has_append_flag);
    case SYS_io_submit:
      return is_submission_appending(thread_id, *call, has_append_flag);
    case SYS_io_uring_enter:
      return std::nullopt;
    default:
      // The thread has gone on after submitting the write, whereas it would wait for an append.
      // With O_DIRECT, io_uring can issue a write during any system call.
      if (call->may_be_32_bit ||
          ((open_flags & O_DIRECT) != 0 && !read_ring_transfers(thread_id).empty()))
        return std::nullopt;
      return false;
  }
}

std::optional<bool> is_thread_truncating(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || (call->number != SYS_ftruncate && call->number != SYS_io_submit)) {
    return std::nullopt;
  }
  return call->number == SYS_ftruncate;
}

std::optional<bool> is_thread_renaming(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  // The last three are the renames of a 32-bit program.
  constexpr std::array kRenameCalls = {SYS_rename, SYS_renameat, SYS_renameat2, 38, 302, 353};
  if (!call) return std::nullopt;
  return std::ranges::find(kRenameCalls, call->number) != kRenameCalls.end();
}

std::optional<bool> is_thread_making_directory(uint32_t thread_id, std::string_view name) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || call->may_be_32_bit) return std::nullopt;
  if (call->number != SYS_mkdir && call->number != SYS_mkdirat) return false;
  const uint64_t address = call->arguments[call->number == SYS_mkdir ? 0 : 1];
  // The page after the end of the path may be unmapped.
  std::string path;
  while (path.find('\0') == std::string::npos) {
    std::string part(kPageSize - (address + path.size()) % kPageSize, '\0');
    if (path.size() >= PATH_MAX || !read_thread_memory(thread_id, address + path.size(),
                                                       std::as_writable_bytes(std::span(part)))) {
      return std::nullopt;
    }
    path += part;
  }
  path.resize(path.find('\0'));
  path.resize(path.find_last_not_of('/') + 1);
  return path.substr(path.rfind('/') + 1) == name;
}

std::set<int> find_position_descriptors(uint32_t thread_id) {
  std::set<int> descriptors;
  for (const io_uring_sqe& entry : read_ring_transfers(thread_id)) {
    if (entry.off == UINT64_MAX && (entry.flags & IOSQE_FIXED_FILE) == 0)
      descriptors.insert(entry.fd);
  }
  return descriptors;
}

bool has_append_submission(uint32_t thread_id) {
  return std::ranges::any_of(read_ring_transfers(thread_id), [](const io_uring_sqe& entry) {
    return (entry.rw_flags & RWF_APPEND) != 0;
  });
}

bool has_no_append_submission(uint32_t thread_id, uint64_t offset) {
  return std::ranges::any_of(read_ring_transfers(thread_id), [&](const io_uring_sqe& entry) {
    return (entry.rw_flags & kNoAppendFlag) != 0 && entry.off <= offset &&
           (entry.off == offset || offset - entry.off < sum_buffer_sizes(thread_id, entry));
  });
}

bool is_thread_in_io_uring(uint32_t thread_id) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", thread_id)), name);
  return name.starts_with("iou-") ||
         read_system_call(thread_id).value_or(SystemCall{}).number == SYS_io_uring_enter;
}

}  // namespace poolfs::fuse
