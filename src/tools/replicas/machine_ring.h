// `poolfs serve --machines`: every machine runs the same command. Each has the replicas that
// pool/ring_placement.h assigns to it, and is an arbiter for the other members.
#pragma once

#include "tools/replicas/replica_service.h"

namespace poolfs {

struct RingOptions {
  std::vector<std::string> machines;  // HOST or HOST:PORT.
  std::string own_machine;            // By default, the one whose address this machine has.
  uint32_t partition_count = 0;       // See choose_partition_count().
  // Formats member 0 at a path. If set, the ring creates a pool when no machine has any file.
  std::function<Result<void>(const std::filesystem::path&)> make_first_member;
};

std::filesystem::path get_replica_path(const std::filesystem::path& path, uint32_t file_index);

// For a `ring` without a `partition_count`. Returns that of the pool which a file of this machine
// at `path` or another machine has, and otherwise the default for a new pool. A pool without
// partitions is served as the only member of a default ring.
Result<uint32_t> choose_partition_count(const RingOptions& ring, const std::filesystem::path& path,
                                        const TokenKey& key);

// Returns this machine's replicas, with the path and the other settings of `common_options`.
Result<std::vector<ReplicaServiceOptions>> plan_ring_replicas(
    const RingOptions& ring, const ReplicaServiceOptions& common_options, const TokenKey& key);

}  // namespace poolfs
