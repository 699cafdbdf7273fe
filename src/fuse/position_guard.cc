#include "fuse/position_guard.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/utsname.h>

#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "fuse/transport/thread_status.h"

namespace poolfs::fuse {
namespace {

bool has_defect_without_direct_flag() {
  utsname system{};
  return uname(&system) != 0 || strverscmp(system.release, "6.13") >= 0;
}

// A submission stays in the ring's memory after the kernel has taken it.
void collect_descriptors(uint32_t thread_id, uint64_t start, uint64_t end,
                         std::set<int>& descriptors) {
  std::vector<io_uring_sqe> submissions((end - start) / sizeof(io_uring_sqe));
  if (!read_thread_memory(thread_id, start, std::as_writable_bytes(std::span(submissions)))) return;
  const std::set<uint8_t> transfer_opcodes = {IORING_OP_READ,       IORING_OP_READV,
                                              IORING_OP_READ_FIXED, IORING_OP_WRITE,
                                              IORING_OP_WRITEV,     IORING_OP_WRITE_FIXED};
  for (const io_uring_sqe& submission : submissions) {
    if (transfer_opcodes.contains(submission.opcode) && submission.off == UINT64_MAX &&
        (submission.flags & IOSQE_FIXED_FILE) == 0) {
      descriptors.insert(submission.fd);
    }
  }
}

// Returns the descriptors that the process has used with io_uring at their current position.
std::set<int> find_position_descriptors(uint32_t thread_id) {
  std::set<int> descriptors;
  std::ifstream mappings(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(mappings, line);) {
    if (!line.ends_with("anon_inode:[io_uring]")) continue;
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> start >> separator >> end >> permissions >> offset;
    if (offset == IORING_OFF_SQES) collect_descriptors(thread_id, start, end, descriptors);
  }
  return descriptors;
}

}  // namespace

Result<void> PositionGuard::check_submissions(const Transfer& transfer) {
  static const bool kHasDefect = has_defect_without_direct_flag();
  const uint32_t serial_number = transfer.file.get_initial_attributes().serial_number;
  const bool is_affected = (kHasDefect || (transfer.open_flags & O_DIRECT) != 0) &&
                           (transfer.open_flags & O_APPEND) == 0;
  for (const int descriptor :
       is_affected ? find_position_descriptors(transfer.thread_id) : std::set<int>()) {
    std::string status;
    std::getline(std::ifstream(fmt::format("/proc/{}/fdinfo/{}", transfer.thread_id, descriptor)),
                 status, '\0');
    if (status.starts_with(fmt::format("pos:\t{}\n", transfer.offset)) &&
        status.find(fmt::format("\nino:\t{}\n", serial_number)) != std::string::npos) {
      return make_error(
          ESPIPE,
          "this kernel does not advance a file position for io_uring; process {} must pass offsets",
          transfer.thread_id);
    }
  }
  is_cleared_ = true;
  return {};
}

}  // namespace poolfs::fuse
