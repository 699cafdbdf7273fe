// Workers and hazard slots that a mapped host has lent to other processes of its machine.
// See journal/in-process-calls.md.
//
// Invariants (R10):
// 1. The host neither uses nor recovers a loan while its borrower can store to the pool. The
//    evidence is a lock of the open file description behind the borrower's mapping, which the
//    kernel releases only with that mapping.
// 2. The borrower shares the host's liveness lock, and the host does not leave during a loan. So no
//    other host takes the record over either.
#pragma once

#include <list>

#include "host/hazards.h"
#include "host/worker_pool.h"

namespace poolfs {

class Volume;

struct LoanTerms {
  uint32_t worker_index = 0;
  std::array<uint32_t, 15> hazard_indexes{};
};

// Thread-safe.
class WorkerLoans {
 public:
  explicit WorkerLoans(Volume& volume) : volume_(volume) {}

  // The loan ends when `is_borrower_gone` returns true. `share_liveness_lock` gets a descriptor for
  // the borrower. Fails with EUSERS if no worker is available.
  Result<LoanTerms> add_loan(std::function<bool()> is_borrower_gone,
                             const std::function<bool(int)>& share_liveness_lock);
  // Settles the workers of the loans that have ended, and returns their space.
  Result<void> recover_loans();
  bool has_loans() const { return has_loans_; }
  // Returns the inodes in the lent hazard slots.
  Result<std::vector<InodeNumber>> load_open_inodes();

 private:
  struct Loan {
    WorkerLease lease;
    std::function<bool()> is_borrower_gone;
    std::vector<HazardSlot*> hazard_slots{};
  };

  Result<void> recover_loan(Loan& loan);

  Volume& volume_;
  std::atomic<bool> has_loans_ = false;
  std::mutex mutex_;
  std::list<Loan> loans_;
};

}  // namespace poolfs
