// The life cycle of a host record. specs/recovery.pml models it.
//
//   free -> live <-> expired;  live or expired -> (fenced, if remote) -> dead -> live;  live ->
//   free
//
// R10: only `dead` means that no store of the previous owner can still arrive, and only a free or
// dead record gets a new owner.
//
// In a partitioned pool, that life cycle takes place in the host's home partition. Every other
// partition has a copy of the record, which decides about the hazard slots and locks there. A copy
// may lag behind, but never returns to an earlier state. It is live before the host uses its
// partition, and is no longer joined before the host's connections are revoked.
#pragma once

#include "txn/protocol.h"

namespace poolfs {

// The state of a record that no life cycle produces. Its owner may be running, so only the operator
// can free it.
inline constexpr HostState kInvalidHostState{7};

// Gives a damaged `word` the state kInvalidHostState.
HostRecord decode_host_record(const Word& word);

// The two words of one host.
struct HostWords {
  Word record_word;
  Word hazard_count;

  HostRecord get_record() const { return decode_host_record(record_word); }
};
static_assert(sizeof(HostWords) == 2 * kWordSize);

// Returns the words in the home partition of each host.
Result<std::vector<HostWords>> load_host_table(ReconnectingConnection& connection);
// The same for the hosts whose home is in `partitions`. The words of the others are 0.
Result<std::vector<HostWords>> load_home_hosts(ReconnectingConnection& connection,
                                               PartitionSet partitions);
// Returns the words that all hosts have in `partition`.
Result<std::vector<HostWords>> load_partition_hosts(ReconnectingConnection& connection,
                                                    PartitionIndex partition);
// Gives each copy of the record a state that the record had during this call, and makes every
// earlier call that is still in progress fail.
Result<void> copy_host_record(ReconnectingConnection& connection, HostIndex host);
// Returns an encoded Heartbeat for each host.
Result<std::vector<Word>> load_heartbeats(ReconnectingConnection& connection);

// Returns a word with `value` for a CAS without a descriptor, as swap_word() makes it.
inline Word make_single_word(Environment& environment, uint64_t value) {
  return make_word(value, make_transaction_id(kNoWorker, environment.generate_random()),
                   WordState::kClean);
}

inline std::chrono::nanoseconds get_lease(const Layout& layout) {
  return std::chrono::milliseconds(layout.get_geometry().lease_milliseconds);
}

// Returns false if the record no longer held `expected`, or if the outcome is unknown.
Result<bool> change_host_state(ReconnectingConnection& connection, HostIndex host,
                               const Word& expected, HostState state);

// Moves the record to `dead` without any evidence or revocation, and forgets its incarnation.
Result<bool> reset_host_record(ReconnectingConnection& connection, HostIndex host,
                               const Word& expected);

// Moves the record of `incarnation` to `dead`, given evidence that its process is gone. A remote
// host's record stays `fenced` unless `connection` reaches the memory server. Returns true if the
// incarnation is dead or has been recovered.
// Without `can_wait`, a revocation fails at once if a member is unreachable.
Result<bool> declare_dead(ReconnectingConnection& connection, HostIndex host, uint64_t incarnation,
                          bool can_wait = true);

}  // namespace poolfs
