// Lets an operation on a full pool wait for the reserved blocks that other writes have borrowed.
#pragma once

#include <vector>

#include "fs/inode/open_file.h"

namespace poolfs {

// Returns the transfers of `inode`. If there is none and the attempt validates, no block of `inode`
// is borrowed. A transfer that has ended during an outage can still be listed.
Result<std::vector<BlockTransferRecord>> find_block_transfers(Context& context, const Inode& inode);

class BlockTransferWaiter {
 public:
  BlockTransferWaiter(OpenFile& file, const Caller& caller) : file_(file), caller_(caller) {}

  // Sleeps before a retry. Returns false once the borrowers have made no progress for 2 s, since a
  // paused host may never return its blocks.
  Result<bool> wait_for_retry();

 private:
  struct Progress {
    Timestamp change_time = 0;
    std::vector<BlockTransferRecord> transfers;
  };

  OpenFile& file_;
  const Caller& caller_;
  std::optional<Progress> progress_;
  std::chrono::nanoseconds poll_time_{};
  std::chrono::nanoseconds stall_duration_{};  // Since `progress_`.
};

}  // namespace poolfs
