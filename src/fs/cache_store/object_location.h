// Where an object is stored.
#pragma once

#include "fs/cache_store/object_path.h"
#include "poolfs/file_system.h"

namespace poolfs {

// A client may store a *signature* with an object, which the store does not interpret.
inline constexpr const char* kSignatureAttribute = "user.poolfs.signature";
inline constexpr size_t kMaxSignatureSize = 1024;

// True if an operation of FileSystem on a whole path has found no regular file in a cache tree.
bool is_missing_object(const Error& error);

// How much of a path exists.
struct ObjectLocation {
  Attributes directory;  // Of the first `depth` components.
  size_t depth = 0;
  std::optional<Attributes> child{};  // Of the next component.
};

// A path, and the user who accesses it.
struct ObjectAccess {
  // Descends through at most `max_depth` directories, in one transaction. Fails with EPERM if the
  // last of them is in no cache tree.
  Result<ObjectLocation> find_location(size_t max_depth) const;
  // Returns the attributes of what has the whole path, if it exists. Fails like find_location().
  Result<std::optional<Attributes>> find_object() const;
  // Creates the missing directories among the first `max_depth` components, each with its parent's
  // mode, since a client sends no umask. Needs retry_directory_races().
  Result<void> try_make_directories(size_t max_depth, PublishCondition condition = {}) const;

  FileSystem& file_system;
  Caller caller;
  ObjectPath path;
};

// Repeats `step` if another client has created a directory since its lookup (EEXIST), or `prune`
// has removed one (ENOENT, or ESTALE once it is freed).
template <typename Step>
auto retry_directory_races(const Step& step) {
  constexpr int kMaxAttemptCount = 16;
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = step();
    const int code = result ? 0 : result.error().code;
    if ((code != EEXIST && code != ENOENT && code != ESTALE) || attempt_count == kMaxAttemptCount) {
      return result;
    }
  }
}

}  // namespace poolfs
