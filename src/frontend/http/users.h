// The identities that requests run as. A socket shows its user, but no groups, so those come from
// the user database, as for a new login.
#pragma once

#include "common/result.h"
#include "frontend/http/options.h"
#include "poolfs/types.h"

namespace poolfs::http {

Result<Caller> find_remote_caller(const Options& options);
// A client on this machine acts as the user of its socket, even if it has a token.
Result<Caller> identify_peer(const Options& options, const Caller& remote_caller, int socket);
// Fails with EACCES unless a process of `uid` could enter the mount.
Result<Caller> find_local_caller(const Options& options, uid_t uid,
                                 std::function<bool(uint32_t)> lacks_group);
// True if a process of `uid` that is not in group `gid` has the socket open. Searches all
// processes.
bool is_socket_open_without_group(uint64_t socket_inode, uid_t uid, gid_t gid);

}  // namespace poolfs::http
