// Creates a partitioned pool whose members are on different machines. Only the first machine has
// the base image, so each machine creates empty members, and the first formats them through their
// servers. Until it has finished, the level word makes every host refuse the pool.
//
// A paused formatter can have a successor, since an operator can replace its machine. Invariants:
// 1. A formatter writes only after it has stored its *claim* in the level word. The claim's
//    transaction ID is the incarnation of all its connections.
// 2. It connects to every member before that, and never to a later epoch.
// 3. It replaces a claim only after it has revoked that incarnation on every member.
// So only the owner of the current claim can write.
#pragma once

#include <functional>

#include "pool/pool.h"
#include "poolfs/make_pool.h"

namespace poolfs {

// Creates member 0. make_empty_member() creates the others from its superblock.
Result<void> make_unformatted_member(const std::filesystem::path& path,
                                     const MakePoolOptions& options);
Result<bool> is_pool_unformatted(Pool& first_member);
// Opens all members with this RemotePoolOptions::fixed_incarnation.
using ServedPoolOpener = std::function<Result<std::shared_ptr<Pool>>(uint64_t incarnation)>;
// Returns false if another formatter has finished first. `is_zero_filled` is false if an earlier
// process may have been interrupted.
Result<bool> format_served_pool(const ServedPoolOpener& open_members,
                                const MakePoolOptions& options, bool is_zero_filled);

}  // namespace poolfs
