#include "frontend/fuse/timed_handler.h"

#include <cstring>

namespace poolfs::fuse {
namespace {

struct OpcodeName {
  uint32_t opcode;
  const char* name;
};

// Other opcodes get ENOSYS, once, and are not recorded.
constexpr auto kOpcodeNames =
    std::to_array<OpcodeName>({{FUSE_LOOKUP, "lookup"},
                               {FUSE_FORGET, "forget"},
                               {FUSE_BATCH_FORGET, "batch_forget"},
                               {FUSE_GETATTR, "getattr"},
                               {kStatxOpcode, "statx"},
                               {FUSE_SETATTR, "setattr"},
                               {FUSE_READLINK, "readlink"},
                               {FUSE_SYMLINK, "symlink"},
                               {FUSE_MKNOD, "mknod"},
                               {FUSE_MKDIR, "mkdir"},
                               {FUSE_UNLINK, "unlink"},
                               {FUSE_RMDIR, "rmdir"},
                               {FUSE_RENAME, "rename"},
                               {FUSE_RENAME2, "rename2"},
                               {FUSE_LINK, "link"},
                               {FUSE_OPEN, "open"},
                               {FUSE_CREATE, "create"},
                               {FUSE_TMPFILE, "tmpfile"},
                               {FUSE_READ, "read"},
                               {FUSE_WRITE, "write"},
                               {FUSE_FLUSH, "flush"},
                               {FUSE_RELEASE, "release"},
                               {FUSE_STATFS, "statfs"},
                               {FUSE_OPENDIR, "opendir"},
                               {FUSE_READDIR, "readdir"},
                               {FUSE_RELEASEDIR, "releasedir"},
                               {FUSE_GETLK, "getlk"},
                               {FUSE_SETLK, "setlk"},
                               {FUSE_SETLKW, "setlkw"},
                               {FUSE_ACCESS, "access"},
                               {FUSE_GETXATTR, "getxattr"},
                               {FUSE_LISTXATTR, "listxattr"},
                               {FUSE_SETXATTR, "setxattr"},
                               {FUSE_REMOVEXATTR, "removexattr"},
                               {FUSE_IOCTL, "ioctl"},
                               {FUSE_FALLOCATE, "fallocate"},
                               {FUSE_LSEEK, "lseek"},
                               {FUSE_COPY_FILE_RANGE, "copy_file_range"}});

constexpr uint64_t get_recorded_opcode_mask() {
  uint64_t mask = 0;
  for (const OpcodeName& entry : kOpcodeNames) mask |= uint64_t{1} << entry.opcode;
  return mask;
}

constexpr uint64_t kRecordedOpcodeMask = get_recorded_opcode_mask();
constexpr uint32_t kOpcodeLimit = std::bit_width(kRecordedOpcodeMask);

// The bytes of content that a successful request has read and written. A copy does both.
uint64_t get_content_size(uint32_t opcode, std::span<const std::byte> reply_buffer,
                          size_t reply_size) {
  if (opcode == FUSE_READ) return reply_size;
  fuse_write_out result{};
  if ((opcode != FUSE_WRITE && opcode != FUSE_COPY_FILE_RANGE) || reply_size != sizeof(result))
    return 0;
  std::memcpy(&result, reply_buffer.data(), sizeof(result));
  return uint64_t{result.size} * (opcode == FUSE_WRITE ? 1 : 2);
}

}  // namespace

std::vector<std::string> get_opcode_names() {
  std::vector<std::string> names(kOpcodeLimit);
  for (const OpcodeName& entry : kOpcodeNames) names[entry.opcode] = entry.name;
  return names;
}

Reply TimedHandler::handle_request(Request& request) {
  const uint32_t opcode = request.header.opcode;
  using Clock = std::chrono::steady_clock;
  const bool is_timed = opcode < kOpcodeLimit && (kRecordedOpcodeMask >> opcode & 1) != 0;
  const Clock::time_point start_time = is_timed ? Clock::now() : Clock::time_point();
  Reply reply = handler_.handle_request(request);
  if (is_timed) {
    const Clock::duration latency = Clock::now() - start_time;
    if (latencies_ != nullptr) latencies_->record_latency(opcode, latency);
    // The duration of SETLKW depends on the holder of the lock.
    if (opcode != FUSE_SETLKW) {
      meter_.record_request(latency,
                            get_content_size(opcode, request.reply_buffer, reply.value_or(0)),
                            !reply && is_serious_error(reply.error().code));
    }
  }
  if (reply) return reply;
  errors_.count_error(reply.error().code);
  if (reply.error().is_outage && !request.stop_token.stop_requested()) ++errors_.timed_out_count;
  return reply;
}

}  // namespace poolfs::fuse
