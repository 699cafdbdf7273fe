// The identities that requests run as. A socket shows its user, but no groups, so those come from
// the user database, as for a new login.
#pragma once

#include "common/result.h"
#include "frontend/http/options.h"
#include "poolfs/types.h"

namespace poolfs::http {

Result<Caller> find_remote_caller(const Options& options);
// Fails with EACCES unless a process of `uid` could enter the mount.
Result<Caller> find_local_caller(const Options& options, uid_t uid);

}  // namespace poolfs::http
