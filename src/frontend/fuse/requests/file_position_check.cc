#include "frontend/fuse/requests/file_position_check.h"

#include <fcntl.h>

#include "frontend/caller/write_inspection.h"
#include "frontend/fuse/session/async_probe.h"

namespace poolfs::fuse {

Result<void> FilePositionCheck::check_submissions(const Transfer& transfer) {
  const uint32_t serial_number = transfer.file.get_initial_attributes().serial_number;
  if (has_asynchronous_requests(transfer.open_flags) && (transfer.open_flags & O_APPEND) == 0) {
    transfer.prepare_wait();
    if (TRY(has_position_submission(transfer.thread_id, serial_number, transfer.offset))) {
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
