// The two layouts of a Bazel cache. Over HTTP an entry is ROOT/KIND/DIGEST. With --disk_cache it is
// ROOT/KIND/XX/DIGEST, where XX is the start of the digest.
#pragma once

#include <optional>

#include "frontend/cache/cache_request.h"

namespace poolfs {

inline constexpr std::string_view kActionDirectory = "ac";
inline constexpr std::string_view kBlobDirectory = "cas";

struct BazelCache {
  std::string format_path(std::string_view kind, std::string_view digest) const;

  std::string root;
  bool has_disk_layout = false;
};

// Returns the cache in whose directory `kind` the `path` names an entry.
std::optional<BazelCache> find_bazel_cache(const ObjectPath& path, std::string_view kind);
// Returns the cache of which the request names an action result. If ROOT is itself named like a
// KIND and DIGEST starts with "ac", the path fits both layouts. The directory ROOT/cas then
// decides.
Result<std::optional<BazelCache>> find_action_cache(const CacheRequest& request);

}  // namespace poolfs
