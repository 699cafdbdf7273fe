// The file of a replica, before its server has it.
#pragma once

#include "format/superblock.h"
#include "pool/mapped/mapped_pool.h"
#include "server/replication/replica_file.h"

namespace poolfs {

struct StoredReplica {
  std::shared_ptr<MappedPool> pool{};  // Null if the file is absent or damaged.
  ReplicaFile file{};
  bool has_had_sums_file = false;
};

MemberIdentity make_member_identity(const Superblock& superblock, uint64_t file_size);

// For ServerOptions. Empty unless the file is on a disk, and has a valid superblock.
Result<std::optional<std::vector<Region>>> list_paged_regions(MappedPool& pool);

// The bytes for which hosts have checksums. Empty unless the file has a valid superblock.
Result<std::vector<Region>> list_host_verified_regions(MappedPool& pool);

// For a server without a peer. Fails if `pool` is a member that lacks blocks which a growth added.
Result<void> check_grown_size(MappedPool& pool);

// Only replays the log of a durable server. A file that has no bytes, or starts with zeros, counts
// as absent.
Result<StoredReplica> open_replica_file(const std::filesystem::path& path);

// Replaces an absent or damaged file by an incomplete replica of the member that has `superblock`
// and `file_size`. Fails with EEXIST, and changes nothing, if the file may hold anything else.
Result<void> prepare_replica_file(const std::filesystem::path& path, const Superblock& superblock,
                                  uint64_t file_size);

}  // namespace poolfs
