// One member of a partitioned pool, without the others.
#pragma once

#include "admin/mkfs/new_pool_file.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

// Returns nothing unless `pool` is a single member with a valid superblock.
std::optional<MemberLabel> read_member_label(Pool& pool);

// Like attach_pool(). The context can access the member only at its own offsets.
Result<std::unique_ptr<PoolContext>> attach_member(std::shared_ptr<Pool> member,
                                                   Environment& environment);

// Returns where a member has the byte at `offset` of the pool.
PoolOffset get_member_offset(const Layout& layout, PoolOffset offset);

// Of the files that mkfs creates for a partitioned pool: `path`, and then `path` plus the index.
std::filesystem::path get_member_path(const std::filesystem::path& path, uint32_t member_index);

// Allocates `file` as member `member_index` of the pool of `superblock`, with nothing but its
// header and its trailer.
Result<std::shared_ptr<MappedPool>> initialize_member(const NewPoolFile& file,
                                                      Superblock superblock, uint32_t member_index);
// Calls initialize_member() for a new file at `path`.
Result<void> make_empty_member(const std::filesystem::path& path, const Superblock& superblock,
                               uint32_t member_index, bool should_overwrite);

// For a pool that no host can reach any more. A later host recovers the records.
Result<void> declare_all_hosts_dead(ReconnectingConnection& connection);

// Fails with EPROTONOSUPPORT if `member` has the pool's level word, and this program lacks the
// active level. Ignores every other defect of the file.
Result<void> check_stored_level(const MappedPool& member);
// Changes the bit and the checksum in one system call, which a kill cannot divide. A present or
// former replica also gets kCheckedReplicaFeature.
Result<void> set_replication_feature(const MappedPool& member, bool is_replicated);

}  // namespace poolfs
