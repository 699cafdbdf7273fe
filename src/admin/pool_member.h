// One member of a striped pool, without the others.
#pragma once

#include "txn/connection/reconnecting_connection.h"

namespace poolfs {

// Returns nothing unless `pool` is a single member with a valid superblock.
std::optional<MemberLabel> read_member_label(Pool& pool);

// Like attach_pool(). The layout is valid only for member 0, and there only outside the data heap.
Result<std::unique_ptr<PoolContext>> attach_member(std::shared_ptr<Pool> member,
                                                   Environment& environment);

class MappedPool;
// Fails with EPROTONOSUPPORT if `member` has the pool's level word, and this program lacks the
// active level. Ignores every other defect of the file.
Result<void> check_stored_level(const MappedPool& member);
// Changes the bit and the checksum in one system call, which a kill cannot divide. A present or
// former replica also gets kCheckedReplicaFeature.
Result<void> set_replication_feature(const MappedPool& member, bool is_replicated);

}  // namespace poolfs
