#include "fs/preallocation/block_transfer_waiter.h"

#include <algorithm>

#include "host/block_transfer_record.h"

namespace poolfs {
namespace {

constexpr std::chrono::seconds kBlockTransferTimeout{2};
constexpr std::chrono::microseconds kMaxPollInterval{16'000};
// A longer time between two polls was a wait for the server, which has stopped the borrowers too.
constexpr std::chrono::nanoseconds kMaxCountedInterval = 4 * kMaxPollInterval;

}  // namespace

Result<std::vector<BlockTransferRecord>> find_block_transfers(Context& context,
                                                              const Inode& inode) {
  std::vector<BlockTransferRecord> transfers =
      TRY(load_block_transfer_records(context.worker.connection));
  std::erase_if(transfers, [&](const BlockTransferRecord& transfer) {
    return transfer.inode != inode.record.number;
  });
  // Validates `inode` after the records were read: a transfer may have ended in between.
  if (transfers.empty()) TRY(context.txn.execute_loads({}));
  return transfers;
}

Result<bool> BlockTransferWaiter::wait_for_retry() {
  Progress progress =
      TRY(file_.volume.run(caller_, Access::kRead, [&](Context& context) -> Result<Progress> {
        const Inode inode = TRY(load_inode(context, file_.get_inode_number()));
        return Progress{TRY(load_times(context, inode))[kChangeTimeWord],
                        TRY(find_block_transfers(context, inode))};
      }));
  Environment& environment = file_.volume.get_environment();
  const auto previous_poll_time = std::exchange(poll_time_, environment.get_monotonic_time());
  // Transfers alone can be those of writes that all fail, and the change time alone that of a
  // touch.
  if (!progress_ ||
      (progress.change_time != progress_->change_time &&
       (progress.transfers.empty() ||
        !std::ranges::equal(progress.transfers, progress_->transfers, {},
                            &BlockTransferRecord::checksum, &BlockTransferRecord::checksum)))) {
    progress_ = std::move(progress);
    stall_duration_ = {};
  } else {
    stall_duration_ += std::min(poll_time_ - previous_poll_time, kMaxCountedInterval);
  }
  if (stall_duration_ > kBlockTransferTimeout) return false;
  if (caller_.stop_token.stop_requested()) return make_error(EINTR);
  environment.sleep_for(
      std::chrono::microseconds(environment.generate_random() % kMaxPollInterval.count()));
  return true;
}

}  // namespace poolfs
