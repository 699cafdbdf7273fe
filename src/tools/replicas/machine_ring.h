// `poolfs serve --machines`: every machine runs the same command. Each has the replicas that the
// machine table assigns to it, and is an arbiter for the other members.
#pragma once

#include "format/superblock.h"
#include "pool/machine_table.h"
#include "tools/replicas/replica_service.h"

namespace poolfs {

struct RingOptions {
  std::vector<std::string> machines;  // HOST or HOST:PORT.
  std::string own_machine;            // By default, the one whose address this machine has.
  uint32_t partition_count = 0;       // See choose_partition_count().
  // Formats member 0 at a path. If set, the ring creates a pool when no machine has any file.
  std::function<Result<void>(const std::filesystem::path&)> make_first_member;
};

// For a `ring` without a `partition_count`. Returns that of the pool which a file of this machine
// at `path` or another machine has, and otherwise the default for a new pool. A pool without
// partitions is served as the only member of a default ring.
Result<uint32_t> choose_partition_count(const RingOptions& ring, const std::filesystem::path& path,
                                        const TokenKey& key);

// Returns the table that `ring` describes.
Result<MachineTable> plan_initial_table(const RingOptions& ring);

bool is_local_address(const std::string& address);
// Returns the address on which this machine listens for `address`, in a ring of `machines`.
std::string choose_listen_address(const std::string& address,
                                  std::span<const std::string> machines);

// Returns the settings of the replica at `site`, with the others of `common_options`. If `table`
// does not assign the partition to `site`, the replica is leaving.
ReplicaServiceOptions plan_ring_replica(const RingOptions& ring, const MachineTable& table,
                                        uint32_t partition_index, const ReplicaSite& site,
                                        const ReplicaServiceOptions& common_options,
                                        const TokenKey& key);

}  // namespace poolfs
