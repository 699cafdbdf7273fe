// The paths at which Nx and Turborepo need more than plain GET and PUT.
#pragma once

#include "fs/cache_store/object_path.h"

namespace poolfs::http {

// The signature of a Turborepo artifact, which a GET must return as the PUT has sent it.
inline constexpr const char* kArtifactTagHeader = "x-artifact-tag";

// Nx stores its entries at v1/cache/HASH, and fails the build for any successful status but 200.
bool is_nx_entry(const ObjectPath& path);
// Turborepo warns that the cache is unavailable unless v8/artifacts/status says otherwise.
bool is_turborepo_status(const ObjectPath& path);
// Turborepo asks for v8/artifacts/HASH, and names its team in the query. Returns
// v8/artifacts/TEAM/HASH for such a request, and `path` for any other.
Result<ObjectPath> add_turborepo_team(std::string_view query, ObjectPath path);

}  // namespace poolfs::http
