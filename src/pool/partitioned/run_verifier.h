// Keeps hosts from using a member of a partitioned pool that is an older copy. The high-water marks
// of pool/partitioned/member_connection.h show that.
//
// Each run of a member's server is verified once, by any process, against the marks that all other
// members hold for it. The member's *verified run word* then has that run's ID, so a restart costs
// every other process one load. Only the users of the restarted member wait for the verification.
#pragma once

#include <deque>

#include "pool/partitioned/member_connection.h"
#include "pool/partitioned/partition_map.h"
#include "pool/remote/single_flight.h"

namespace poolfs {

// Thread-safe. Its connections belong to no host, so it changes no host's epoch (R10).
class RunVerifier {
 public:
  RunVerifier(const PartitionMap& map, std::span<const std::shared_ptr<Pool>> members,
              Environment& environment);

  // Also true for run 0, since a member without a history has no marks.
  bool is_verified(PartitionIndex partition, uint64_t run_id) const {
    return states_[to_integer(partition)].verified_run_id == run_id;
  }
  // Verifies the latest run that this process has seen of each of `partitions`. These two fail like
  // PoolConnection::reconnect().
  Result<void> verify_runs(PartitionSet partitions, const std::stop_token& stop_token);
  // For a mark that `holder` has refused to raise. Gives it the current run of `subject`.
  Result<void> renew_mark(PartitionIndex holder, PartitionIndex subject,
                          const std::stop_token& stop_token);

 private:
  struct MemberState {
    explicit MemberState(Environment& environment) : verification(environment) {}

    std::atomic<uint64_t> verified_run_id = 0;
    SingleFlight verification;
  };
  enum class RunState : uint8_t { kVerified, kClaimedHere, kClaimedElsewhere, kRefused };

  PartitionSet select_unverified(PartitionSet partitions) const;
  std::vector<MemberConnection> create_connections() const;
  Result<RunState> claim_run(MemberConnection& member, const std::stop_token& stop_token) const;
  Result<void> try_verification(std::span<MemberConnection> members, PartitionSet partitions,
                                const std::stop_token& stop_token);

  const PartitionMap& map_;
  const std::span<const std::shared_ptr<Pool>> members_;
  Environment& environment_;
  std::deque<MemberState> states_;
};

}  // namespace poolfs
