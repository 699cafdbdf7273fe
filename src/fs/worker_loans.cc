#include "fs/worker_loans.h"

#include "fs/inode.h"

namespace poolfs {
namespace {

// Their hazard slots are less than a quarter of those of the smallest pool's host.
constexpr size_t kMaxLoanCount = 64;

}  // namespace

Result<LoanTerms> WorkerLoans::add_loan(std::function<bool()> is_borrower_gone,
                                        const std::function<bool(int)>& share_liveness_lock) {
  const std::scoped_lock lock(mutex_);
  if (loans_.size() == kMaxLoanCount) return make_error(EUSERS);
  std::optional<WorkerLease> lease = volume_.get_workers().try_add_writer({});
  if (!lease) return make_error(EUSERS);
  // After a failure below, the borrower never learns of the loan.
  Loan& loan = loans_.emplace_back(Loan{std::move(*lease), [] { return true; }});
  has_loans_ = true;
  LoanTerms terms{static_cast<uint32_t>(*loan.lease.worker.txn.get_worker())};
  for (uint32_t& index : terms.hazard_indexes) {
    index = loan.hazard_slots.emplace_back(TRY(volume_.get_hazards().acquire_slot()))->index;
  }
  if (!share_liveness_lock(loan.lease.host.get_liveness_descriptor())) return make_error(EPIPE);
  loan.is_borrower_gone = std::move(is_borrower_gone);
  return terms;
}

Result<void> WorkerLoans::recover_loans() {
  if (!has_loans_) return {};
  const std::scoped_lock lock(mutex_);
  Result<void> result;
  loans_.remove_if([&](Loan& loan) {
    if (!result || !loan.is_borrower_gone()) return false;
    result = recover_loan(loan);
    return true;
  });
  has_loans_ = !loans_.empty();
  return result;
}

Result<void> WorkerLoans::recover_loan(Loan& loan) {
  Host& host = loan.lease.host;
  TRY(host.get_workers().recover_writer(loan.lease.worker));
  Channel channel(host.get_attachment());
  for (HazardSlot* slot : loan.hazard_slots) volume_.get_hazards().release_uncleared_slot(*slot);
  return volume_.get_hazards().clear_slots(channel);
}

Result<std::vector<InodeNumber>> WorkerLoans::load_open_inodes() {
  std::vector<InodeNumber> inodes;
  const std::scoped_lock lock(mutex_);
  for (const Loan& loan : loans_) {
    for (const HazardSlot* slot : loan.hazard_slots) {
      TRY(loan.lease.worker.channel.read_bytes(
          volume_.get_layout().get_hazard_slot(loan.lease.host.get_index(), slot->index),
          get_writable_bytes(inodes.emplace_back())));
    }
  }
  return inodes;
}

}  // namespace poolfs
