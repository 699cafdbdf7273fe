#pragma once

#include "common/result.h"
#include "direct/client/protocol.h"
#include "poolfs/file_system.h"

namespace poolfs::direct {

inline tl::unexpected<Error> decline_call() { return make_error(-kDeclined); }

struct PathWalk {
  InodeNumber directory{};
  std::string path;
  bool follows_last_link = false;
  bool declines_links = false;
  PathPurpose purpose = PathPurpose::kLookUp;
  int access_mask = 0;
};

// The last name of a path.
struct PathTarget {
  Result<Attributes> get_attributes() const {
    if (!attributes) return make_error(ENOENT);
    return *attributes;
  }

  InodeNumber parent{};
  std::string_view name;                 // Part of PathWalk::path.
  std::optional<Attributes> attributes;  // Nothing if only the last name is missing.
  bool is_protected = false;             // fs.protected_* may apply to the file.
  bool has_access = false;
  std::optional<File> file;
};

// Adds relative symbolic links to FileSystem::resolve_paths(), by replacing them in `walk.path`.
// Declines a path that leaves `walk.directory`, where the caller's mount or root may end.
Result<PathTarget> walk_path(FileSystem& file_system, const Caller& caller, PathWalk& walk);

}  // namespace poolfs::direct
