#include "fuse/position_guard.h"

#include <fcntl.h>

#include <fstream>

#include "fuse/caller_intent.h"

namespace poolfs::fuse {

Result<void> PositionGuard::check_submissions(const Transfer& transfer) {
  const uint32_t serial_number = transfer.file.get_initial_attributes().serial_number;
  const bool is_affected =
      has_asynchronous_requests(transfer.open_flags) && (transfer.open_flags & O_APPEND) == 0;
  if (is_affected) transfer.prepare_wait();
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
