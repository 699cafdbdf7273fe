// Checks the hosts' calls for linearizability, from their arguments and results alone.
//
// A write replaces a head that a completed call has returned by a unique head with the next
// version. The only possible order of a register's calls is therefore that of the versions, and no
// search is needed. A history is linearizable if that of each register is. A call without a result
// may take effect at any later time, or never.
#pragma once

#include <map>
#include <set>

#include "pool/pool.h"

namespace poolfs::replication_simulation {

struct Call {
  size_t register_index = 0;
  Word expected{};
  Word desired{};  // Zero for a read.
  // These describe what had completed when the call began.
  uint64_t min_version = 0;
  uint64_t previous_position = 0;
  bool is_revoked = false;
};

// The sessions of one host that a revocation or a new run ends together.
using SessionGroup = std::pair<uint64_t, uint64_t>;  // The incarnation and the epoch.

class HistoryChecker {
 public:
  explicit HistoryChecker(size_t register_count) : writer_ids_(register_count, {0}) {}

  // The head with the highest version that any completed call has returned or written.
  Word get_latest_head(size_t register_index) const;
  // A write if `expected` has a value.
  Call begin_call(const SessionGroup& group, size_t register_index, std::optional<Word> expected);
  // `observed` is the head before the call, and `position` that of its reply in the batch history.
  Result<void> complete_call(const Call& call, const Word& observed, uint64_t position);
  // The call has had no effect.
  void refuse_call(const Call& call) {
    writes_[call.desired.tag].has_failed = call.desired.value != 0;
  }
  void complete_revocation(const SessionGroup& group) { revoked_groups_.insert(group); }

 private:
  struct Write {
    Call call;
    bool has_failed = false;
    bool is_observed = false;
    uint64_t position = 0;  // Known once it has completed.
  };

  Result<void> record_head(size_t register_index, const Word& head);

  std::vector<std::vector<uint64_t>> writer_ids_;  // By register and version.
  std::vector<Write> writes_{1};                   // By ID. Write 0 is the initial content.
  uint64_t latest_position_ = 0;
  std::set<SessionGroup> revoked_groups_;
};

}  // namespace poolfs::replication_simulation
