// Lets an operation on a full pool wait for the reserved blocks that other writes have borrowed.
#pragma once

#include <vector>

#include "fs/inode/open_file.h"

namespace poolfs {

// Returns the loans of `inode`. If there is none and the attempt validates, no block of `inode` is
// borrowed. A loan that has ended during an outage can still be listed.
Result<std::vector<LoanRecord>> find_loans(Context& context, const Inode& inode);

class LoanWaiter {
 public:
  LoanWaiter(OpenFile& file, const Caller& caller) : file_(file), caller_(caller) {}

  // Sleeps before a retry. Returns false once the borrowers have made no progress for 2 s, since a
  // paused host may never return its blocks.
  Result<bool> wait_for_retry();

 private:
  struct Progress {
    Timestamp change_time = 0;
    std::vector<LoanRecord> loans;
  };

  OpenFile& file_;
  const Caller& caller_;
  std::optional<Progress> progress_;
  std::chrono::nanoseconds poll_time_{};
  std::chrono::nanoseconds stall_duration_{};  // Since `progress_`.
};

}  // namespace poolfs
