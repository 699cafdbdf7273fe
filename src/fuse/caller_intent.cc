#include "fuse/caller_intent.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "common/bits.h"
#include "fuse/transport/thread_status.h"

namespace poolfs::fuse {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, Linux 6.9.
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

}  // namespace

std::optional<bool> is_thread_appending(uint32_t thread_id, bool has_append_flag) {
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
    default:
      return std::nullopt;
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

}  // namespace poolfs::fuse
