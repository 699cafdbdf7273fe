// What a machine of `serve --machines` does with its files. These functions use no socket, file or
// clock, and tests/replication_simulation calls them too.
//
// Invariant: the machine table hides no file. Each replica of the pool is served until
// can_remove_replica() has found it outdated.
#pragma once

#include <map>
#include <set>

#include "pool/protocol/machine_protocol.h"
#include "server/replication/replica_environment.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {

// A host that cannot reach the replica that stays learns the new address from the leaving one.
inline constexpr std::chrono::milliseconds kRemovalDelay{500};
// Listed machines may have been removed from a pool, of which another listed machine has just lost
// its files. A creation leaves that pool's other machines the time to send that one their table.
inline constexpr std::chrono::milliseconds kCreationDelay{1000};
inline constexpr std::chrono::milliseconds kPartnerPollPeriod = kCreationDelay / 5;

// The partition of each existing file of a machine, by the file's index. It is empty unless the
// file's superblock is intact, and is that of a replica of the table's pool.
using StoredPartitions = std::map<uint32_t, std::optional<uint32_t>>;

// Returns the site at which `machine` starts a replica of the partition. A machine never runs two
// replicas of one partition, since replicas tell each other apart by their processes.
std::optional<ReplicaSite> select_local_site(const MachineTable& table, uint32_t partition_index,
                                             const std::string& machine,
                                             const StoredPartitions& files);

// If `table` does not assign the partition to `site`, the replica is leaving.
ReplicaAssignment plan_replica_assignment(const MachineTable& table, uint32_t partition_index,
                                          const ReplicaSite& site);

// Returns the machines without a site of `assignment`. If a move has a site on every machine, it
// returns all, and the primary selects the one that is outside its current pair.
std::vector<std::string> list_arbiter_machines(const MachineTable& table,
                                               const PartitionAssignment& assignment);

// For a replica with `assignment` whose file is absent or damaged.
bool can_create_file_from(const ReplicaStatusFields& peer, const ReplicaAssignment& assignment);

// Rule 24, for a replica on `machine`. Fetch `member` after `status`, and remove the file only if
// its state ID is unchanged afterwards, which proves that the copies are other replicas.
bool can_remove_replica(const ReplicaStatusFields& status, const std::string& machine,
                        const PartitionAssignment& assignment, const MemberReport& member);

// Returns the other machines of the partition if `status` is that of a primary without a target.
// They may have lost their tables.
std::vector<std::string> list_missing_partners(const ReplicaStatusFields& status,
                                               const std::string& machine,
                                               const MachineTable& table);

// Fails with EAGAIN, and names the obstacle, unless each replica of `members` reports that it has
// no file, and each of `machines` has replied that it has no pool. Returns the IDs of the
// processes.
Result<std::set<uint64_t>> check_absence_of_pool(std::span<const std::string> machines,
                                                 std::span<const MemberReport> members,
                                                 std::span<const Result<MachineMessage>> replies);

}  // namespace poolfs
