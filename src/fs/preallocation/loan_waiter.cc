#include "fs/preallocation/loan_waiter.h"

#include <algorithm>

#include "host/loan_record.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kLoanTimeout{2};
constexpr std::chrono::microseconds kMaxPollInterval{16'000};
// A longer time between two polls was a wait for the server, which has stopped the borrowers too.
constexpr std::chrono::nanoseconds kMaxCountedInterval = 4 * kMaxPollInterval;

}  // namespace

Result<std::vector<LoanRecord>> find_loans(Context& context, const Inode& inode) {
  std::vector<LoanRecord> loans = TRY(load_loan_records(context.worker.connection));
  std::erase_if(loans, [&](const LoanRecord& loan) { return loan.inode != inode.record.number; });
  // Validates `inode` after the records were read: a loan may have ended in between.
  if (loans.empty()) TRY(context.txn.execute_loads({}));
  return loans;
}

Result<bool> LoanWaiter::wait_for_retry() {
  Progress progress =
      TRY(file_.volume.run(caller_, Access::kRead, [&](Context& context) -> Result<Progress> {
        const Inode inode = TRY(load_inode(context, file_.get_inode_number()));
        return Progress{TRY(load_times(context, inode))[kChangeTimeWord],
                        TRY(find_loans(context, inode))};
      }));
  Environment& environment = file_.volume.get_environment();
  const auto previous_poll_time = std::exchange(poll_time_, environment.get_monotonic_time());
  // Loans alone can be those of writes that all fail, and the change time alone that of a touch.
  if (!progress_ || (progress.change_time != progress_->change_time &&
                     (progress.loans.empty() ||
                      !std::ranges::equal(progress.loans, progress_->loans, {},
                                          &LoanRecord::checksum, &LoanRecord::checksum)))) {
    progress_ = std::move(progress);
    stall_duration_ = {};
  } else {
    stall_duration_ += std::min(poll_time_ - previous_poll_time, kMaxCountedInterval);
  }
  if (stall_duration_ > kLoanTimeout) return false;
  if (caller_.stop_token.stop_requested()) return make_error(EINTR);
  environment.sleep_for(
      std::chrono::microseconds(environment.generate_random() % kMaxPollInterval.count()));
  return true;
}

}  // namespace poolfs
