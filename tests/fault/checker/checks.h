#pragma once

#include "checker/checker.h"
#include "checker/fault_index.h"
#include "checker/registers.h"
#include "checker/write_index.h"

namespace poolfs::fault {

// The indexed history that the checks read, and the violations that they find.
struct CheckContext {
  explicit CheckContext(const History& source)
      : history(source),
        writes(index_writes(source)),
        registers(build_registers(source, writes)),
        faults(source) {}

  // Null pointers in `excerpt` are skipped.
  void report(Promise promise, std::string description, const std::vector<const Event*>& excerpt);

  const History& history;
  const WriteIndex writes;
  const Registers registers;
  const FaultIndex faults;
  std::vector<Violation> violations;
};

// P1: no call observes a state older than a write that returned before it.
void check_durability(CheckContext& context);
// P2: each key, token and block has a linearization.
void check_linearizability(CheckContext& context);
// P2: each listing shows the directory at one instant.
void check_listings(CheckContext& context);
// P3: no call waits for another host's fault to end.
void check_progress(CheckContext& context);
// P3: another host's fault delays a lock only until the end of the lease.
void check_lock_progress(CheckContext& context);
// P1, P3, P5: each error is one that the call's own host or a full pool justifies.
void check_errors(CheckContext& context);
// P5: a call gets ENOSPC only while the files that may exist fill the pool.
void check_refusals(CheckContext& context);
// P4: each read returns exactly the bytes of one write to that file. P3, P5: and that write was not
// aborted.
void check_reads(CheckContext& context);
// P1, P5: a temporary file exists with the acknowledged bytes, or does not, as its calls reported.
void check_temporary_files(CheckContext& context);

}  // namespace poolfs::fault
