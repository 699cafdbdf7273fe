#pragma once

#include <atomic>

#include "common/result.h"
#include "frontend/fuse/protocol/request.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Turns a kernel defect into an error. For a file without a page cache, Linux does not advance the
// file position after an io_uring read or write with the offset -1: from 6.13 on, and with O_DIRECT
// before. The program's next call would read the same bytes again, or overwrite what it wrote.
//
// When a handle's request returns to an earlier offset, this class looks once for such a submission
// in the process's rings. If there is one, the request fails with ESPIPE. Thread-safe.
class FilePositionCheck {
 public:
  struct Transfer {
    uint32_t thread_id = 0;
    uint32_t open_flags = 0;
    uint64_t offset = 0;
    const File& file;
    const PrepareWait& prepare_wait;
  };

  // `run` returns the number of bytes.
  template <typename Run>
  Result<size_t> run_transfer(const Transfer& transfer, const Run& run) {
    const bool is_repetition = transfer.offset == run_offset_ || transfer.offset == last_offset_;
    if (is_repetition && !is_cleared_) [[unlikely]] {
      TRY(check_submissions(transfer));
    }
    Result<size_t> size = run();
    if (size.value_or(0) == 0) return size;
    // The parts of one large call have consecutive offsets.
    if (end_offset_.exchange(transfer.offset + *size) != transfer.offset)
      run_offset_ = transfer.offset;
    last_offset_ = transfer.offset;
    return size;
  }

 private:
  Result<void> check_submissions(const Transfer& transfer);

  std::atomic<uint64_t> run_offset_ = UINT64_MAX;
  std::atomic<uint64_t> last_offset_ = UINT64_MAX;
  std::atomic<uint64_t> end_offset_ = UINT64_MAX;
  std::atomic<bool> is_cleared_ = false;
};

}  // namespace poolfs::fuse
