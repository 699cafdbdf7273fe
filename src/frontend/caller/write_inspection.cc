#include "frontend/caller/write_inspection.h"

#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <set>
#include <thread>
#include <utility>
#include <vector>

namespace poolfs {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, Linux 6.9.
constexpr uint64_t kMaxControlBlockCount = 1024;
constexpr uint8_t kTruncationOpcode = 55;  // IORING_OP_FTRUNCATE, Linux 6.9.
constexpr uint64_t kMemoryPageSize = 4096;
constexpr uint64_t kMaxRequestPageCount = 256;
constexpr std::chrono::milliseconds kMaxReturnWait{1024};

bool is_append(uint64_t write_flags, bool has_append_flag) {
  return (write_flags & RWF_APPEND) != 0 || (has_append_flag && (write_flags & kNoAppendFlag) == 0);
}

// Returns the entries with one of `opcodes` in the submission arrays of the process.
std::vector<io_uring_sqe> read_ring_submissions(uint32_t thread_id,
                                                const std::set<uint8_t>& opcodes) {
  std::vector<io_uring_sqe> submissions;
  for (const ProcessMapping& mapping : find_memory_mappings(thread_id, "anon_inode:[io_uring]")) {
    if (mapping.file_offset != IORING_OFF_SQES) continue;
    std::vector<io_uring_sqe> array((mapping.end - mapping.start) / sizeof(io_uring_sqe));
    if (!read_thread_memory(thread_id, mapping.start, std::as_writable_bytes(std::span(array))))
      continue;
    std::ranges::copy_if(array, std::back_inserter(submissions),
                         [&](const io_uring_sqe& entry) { return opcodes.contains(entry.opcode); });
  }
  return submissions;
}

std::vector<io_uring_sqe> read_ring_transfers(uint32_t thread_id) {
  return read_ring_submissions(
      thread_id, {IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED, IORING_OP_WRITE,
                  IORING_OP_WRITEV, IORING_OP_WRITE_FIXED});
}

std::vector<iovec> read_buffer_list(uint32_t thread_id, uint64_t address, uint64_t count,
                                    bool is_vector) {
  if (!is_vector) return {{std::bit_cast<void*>(address), count}};
  std::vector<iovec> buffers(std::min<uint64_t>(count, UIO_MAXIOV));
  if (!read_thread_memory(thread_id, address, std::as_writable_bytes(std::span(buffers))))
    return {};
  return buffers;
}

bool is_other_file(const InspectedWrite& write, uint64_t descriptor) {
  const auto status = read_descriptor_status(write.thread_id, static_cast<int>(descriptor));
  return status && status->stat_inode_number != 0 &&
         status->stat_inode_number != write.stat_inode_number;
}

// Empty if `buffers` are unknown or unreadable, or if the kernel may split them into requests.
std::optional<bool> has_equal_content(uint32_t thread_id, const std::vector<iovec>& buffers,
                                      std::span<const std::byte> data) {
  if (buffers.empty()) return std::nullopt;
  std::vector<std::byte> content;
  uint64_t page_count = 0;
  for (const iovec& buffer : buffers) {
    page_count += buffer.iov_len / kMemoryPageSize + 2;
    if (page_count > kMaxRequestPageCount) return std::nullopt;
    content.resize(content.size() + buffer.iov_len);
    if (!read_thread_memory(thread_id, std::bit_cast<uint64_t>(buffer.iov_base),
                            std::span(content).last(buffer.iov_len))) {
      return std::nullopt;
    }
  }
  return std::ranges::equal(content, data);
}

// True if the request with `data` differs from a call that writes `buffers` to `descriptor`, which
// another thread may have changed since. `buffers` is empty if they are unknown.
bool is_other_write(const InspectedWrite& write, std::span<const std::byte> data,
                    uint64_t descriptor, const std::vector<iovec>& buffers = {}) {
  return write.may_have_returned &&
         (is_other_file(write, descriptor) ||
          !has_equal_content(write.thread_id, buffers, data).value_or(true));
}

bool matches_submission(const InspectedWrite& write, std::span<const std::byte> data,
                        const io_uring_sqe& entry) {
  const bool is_vector = entry.opcode == IORING_OP_WRITEV;
  return (is_vector || entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITE_FIXED) &&
         ((entry.flags & IOSQE_FIXED_FILE) != 0 || !is_other_file(write, entry.fd)) &&
         has_equal_content(write.thread_id,
                           read_buffer_list(write.thread_id, entry.addr, entry.len, is_vector),
                           data)
             .value_or(false);
}

// With O_DIRECT, io_uring can issue a write during any system call.
bool may_hide_other_write(uint32_t thread_id, uint32_t open_flags, const SystemCall& call) {
  return call.may_be_32_bit ||
         ((open_flags & O_DIRECT) != 0 && !read_ring_transfers(thread_id).empty());
}

// The thread has gone on after submitting the write, whereas it would wait for an append.
std::optional<bool> is_earlier_write_appending(const InspectedWrite& write,
                                               const SystemCall& call) {
  if (may_hide_other_write(write.thread_id, write.open_flags, call)) return std::nullopt;
  return false;
}

// For an appending `call` that differs from the request. Only its return without the reply proves
// that the request is from an earlier call.
std::optional<bool> is_differing_write_appending(const InspectedWrite& write,
                                                 const SystemCall& call) {
  if (find_memory_mappings(write.thread_id, "/[aio]").empty() &&
      read_ring_transfers(write.thread_id).empty()) {
    return true;
  }
  for (std::chrono::milliseconds wait{1}; wait <= kMaxReturnWait; wait *= 2) {
    std::this_thread::sleep_for(wait);
    if (read_system_call(write.thread_id) != call) return false;
  }
  return std::nullopt;
}

// The submitted writes that the request can be from must agree.
std::optional<bool> is_submission_appending(const InspectedWrite& write,
                                            std::span<const std::byte> data,
                                            const SystemCall& call) {
  const uint32_t thread_id = write.thread_id;
  const bool has_append_flag = (write.open_flags & O_APPEND) != 0;
  if (call.arguments[1] > kMaxControlBlockCount) return std::nullopt;
  std::optional<bool> result;
  bool has_append = false;
  for (uint64_t index = 0; index < call.arguments[1]; ++index) {
    const auto address =
        read_thread_value<uint64_t>(thread_id, call.arguments[2] + index * sizeof(uint64_t));
    const auto block = read_thread_value<iocb>(thread_id, address.value_or(0));
    if (!block) return std::nullopt;
    if (block->aio_lio_opcode != IOCB_CMD_PWRITE && block->aio_lio_opcode != IOCB_CMD_PWRITEV) {
      continue;
    }
    const bool is_block_append = is_append(block->aio_rw_flags, has_append_flag);
    has_append |= is_block_append;
    if (is_other_write(write, data, block->aio_fildes,
                       read_buffer_list(thread_id, block->aio_buf, block->aio_nbytes,
                                        block->aio_lio_opcode == IOCB_CMD_PWRITEV))) {
      continue;
    }
    if (result.value_or(is_block_append) != is_block_append) return std::nullopt;
    result = is_block_append;
  }
  if (result) return result;
  return has_append ? is_differing_write_appending(write, call)
                    : is_earlier_write_appending(write, call);
}

// Counts only the buffers whose descriptions are still readable.
uint64_t sum_buffer_sizes(uint32_t thread_id, const io_uring_sqe& entry) {
  if (entry.opcode != IORING_OP_WRITEV) return entry.len;
  uint64_t size = 0;
  for (uint32_t index = 0; index < std::min<uint32_t>(entry.len, UIO_MAXIOV); ++index) {
    size += read_thread_value<iovec>(thread_id, entry.addr + index * sizeof(iovec))
                .value_or(iovec{})
                .iov_len;
  }
  return size;
}

std::optional<bool> is_thread_appending(const InspectedWrite& write,
                                        std::span<const std::byte> data) {
  const bool has_append_flag = (write.open_flags & O_APPEND) != 0;
  const std::optional<SystemCall> call = read_system_call(write.thread_id);
  if (!call) return std::nullopt;
  const auto& arguments = call->arguments;
  switch (call->number) {
    case SYS_write:
    case SYS_pwrite64:
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2: {
      const bool is_vector = call->number != SYS_write && call->number != SYS_pwrite64;
      const bool is_appending =
          is_append(call->number == SYS_pwritev2 ? arguments[5] : 0, has_append_flag);
      if (!is_other_write(
              write, data, arguments[0],
              read_buffer_list(write.thread_id, arguments[1], arguments[2], is_vector))) {
        return is_appending;
      }
      if (is_appending) return is_differing_write_appending(write, *call);
      break;
    }
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
      if (is_other_write(write, data, arguments[call->number == SYS_sendfile ? 0 : 2])) break;
      return has_append_flag;
    case SYS_io_submit:
      return is_submission_appending(write, data, *call);
    case SYS_io_uring_enter:
      return std::nullopt;
    default:
      break;
  }
  return is_earlier_write_appending(write, *call);
}

}  // namespace

Result<WriteCallFlags> read_write_call_flags(const InspectedWrite& write,
                                             std::span<const std::byte> data,
                                             std::chrono::milliseconds timeout) {
  // The inspection can outlast the request's buffer.
  std::vector<std::byte> copy(data.begin(), data.end());
  return run_inspection(timeout, [write, copy = std::move(copy)] {
    WriteCallFlags call_flags{is_thread_appending(write, copy)};
    if (call_flags.is_append) return call_flags;
    bool has_positioned_write = false;
    bool has_positioned_match = false;
    bool has_append_match = false;
    for (const io_uring_sqe& entry : read_ring_transfers(write.thread_id)) {
      const bool has_append_flag = (entry.rw_flags & RWF_APPEND) != 0;
      const bool covers_offset =
          entry.off <= write.offset &&
          (entry.off == write.offset ||
           write.offset - entry.off < sum_buffer_sizes(write.thread_id, entry));
      call_flags.has_append_submission |= has_append_flag;
      call_flags.has_no_append_submission |= (entry.rw_flags & kNoAppendFlag) != 0 && covers_offset;
      if (has_append_flag) {
        has_append_match = has_append_match || matches_submission(write, copy, entry);
      } else {
        has_positioned_write |= covers_offset || entry.off == UINT64_MAX;
        has_positioned_match |= entry.off == write.offset && matches_submission(write, copy, entry);
      }
    }
    if (has_append_match ? !has_positioned_write
                         : has_positioned_match && !call_flags.has_append_submission) {
      call_flags.is_matching_submission_append = has_append_match;
    }
    return call_flags;
  });
}

bool is_thread_writing_synchronously(uint32_t thread_id, uint32_t open_flags,
                                     std::chrono::milliseconds timeout) {
  const auto inspect = [=] {
    constexpr std::array kWriteCalls = {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev,
                                        SYS_pwritev2};
    const std::optional<SystemCall> call = read_system_call(thread_id);
    return call && std::ranges::count(kWriteCalls, call->number) != 0 &&
           !may_hide_other_write(thread_id, open_flags, *call);
  };
  return run_inspection(timeout, inspect).value_or(false);
}

bool is_thread_waiting_for_event(uint32_t thread_id, std::chrono::milliseconds timeout) {
  const auto inspect = [=] {
    constexpr std::array kWaitCalls = {
        SYS_read,        SYS_recvfrom, SYS_recvmsg,       SYS_accept,          SYS_accept4,
        SYS_poll,        SYS_ppoll,    SYS_select,        SYS_pselect6,        SYS_epoll_wait,
        SYS_epoll_pwait, SYS_futex,    SYS_nanosleep,     SYS_clock_nanosleep, SYS_wait4,
        SYS_waitid,      SYS_pause,    SYS_rt_sigsuspend, SYS_rt_sigtimedwait};
    const std::optional<SystemCall> call = read_system_call(thread_id, [](auto) { return false; });
    return call && !call->may_be_32_bit && std::ranges::count(kWaitCalls, call->number) != 0;
  };
  return run_inspection(timeout, inspect).value_or(false);
}

bool is_thread_blocked_in_resize(uint32_t thread_id, uint32_t stat_inode_number,
                                 std::chrono::milliseconds timeout) {
  const auto inspect = [=] {
    const std::optional<SystemCall> call = read_system_call(thread_id, [](auto) { return false; });
    if (!call || call->may_be_32_bit ||
        (call->number != SYS_fallocate && call->number != SYS_ftruncate)) {
      return false;
    }
    const auto status = read_descriptor_status(thread_id, static_cast<int>(call->arguments[0]));
    return status && status->stat_inode_number == stat_inode_number;
  };
  return run_inspection(timeout, inspect).value_or(false);
}

Result<bool> has_truncation_submission(uint32_t thread_id, uint64_t size) {
  if (!is_io_uring_worker(thread_id)) return false;
  return run_inspection(kInspectionTimeout, [=] {
    return std::ranges::any_of(read_ring_submissions(thread_id, {kTruncationOpcode}),
                               [=](const io_uring_sqe& entry) { return entry.off == size; });
  });
}

std::optional<bool> is_thread_truncating(uint32_t thread_id, bool has_write_failed) {
  if (has_write_failed && is_io_uring_worker(thread_id)) return false;
  return classify_system_call(thread_id, [=](const SystemCall& call) -> std::optional<bool> {
    if (call.number == SYS_ftruncate || call.number == SYS_truncate) return true;
    if (call.number == SYS_io_submit || (has_write_failed && call.number == SYS_io_uring_enter)) {
      return false;
    }
    return std::nullopt;
  });
}

Result<bool> has_position_submission(uint32_t thread_id, uint32_t stat_inode_number,
                                     uint64_t offset) {
  return run_inspection(kAddressSpaceTimeout, [=] {
    std::set<int> descriptors;
    for (const io_uring_sqe& entry : read_ring_transfers(thread_id)) {
      if (entry.off == UINT64_MAX && (entry.flags & IOSQE_FIXED_FILE) == 0)
        descriptors.insert(entry.fd);
    }
    return std::ranges::any_of(descriptors, [&](int descriptor) {
      const std::optional<DescriptorStatus> status = read_descriptor_status(thread_id, descriptor);
      return status && status->position == offset && status->stat_inode_number == stat_inode_number;
    });
  });
}

}  // namespace poolfs
