#pragma once

#include "common/result.h"
#include "frontend/run/client/protocol.h"
#include "poolfs/file_system.h"

namespace poolfs::run {

inline tl::unexpected<Error> request_fallback() { return make_error(-kFallback); }

// The file at the last name of a path.
struct PathTarget {
  InodeNumber parent{};
  Attributes attributes;
  bool has_access = false;
};

// Adds relative symbolic links to FileSystem::resolve_paths(). Falls back if `call.path` leaves
// `directory`, where the caller's mount or root may end, or if it leaves the directory of a link.
Result<PathTarget> walk_path(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                             const RpcCall& call, PathPurpose purpose);

}  // namespace poolfs::run
