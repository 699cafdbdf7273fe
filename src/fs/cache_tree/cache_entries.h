// The definition of a *cache entry*: a name whose file no other file depends on, so that its
// absence is only a miss. Nothing else may be evicted or become immutable. See
// journal/cache/cache-entries.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "poolfs/types.h"

namespace poolfs {

// A layout is recognized only if its top directory is at most this far below the root of its tree,
// as in ROOT/team/bazel. Package caches extract their archives further down.
inline constexpr uint32_t kMaxLayoutDepth = 2;
// No layout has a file in a directory of this depth, or of a greater one.
inline constexpr uint32_t kUnrecognizedDepth = kMaxLayoutDepth + 5;

// Each field but `directory_depth` follows from a name record and three inode records: those of the
// file, of its directory and of that directory's parent.
struct FileLocation {
  // The first two are from make_short_name().
  std::string_view parent_name{};
  std::string_view directory_name{};
  std::string_view file_name{};
  uint32_t file_mode = 0;
  bool is_directory_independent = false;  // Attributes::is_independent.
  bool is_published = false;              // Attributes::publish_directory is this directory.
  // Below the root of its cache tree, or outside a tree, below the directory that is pruned.
  uint32_t directory_depth = 0;
};

enum class CacheEntryKind : uint8_t {
  kNone,
  kRewritable,  // Its tool writes to it in place.
  kWriteOnce,
};

CacheEntryKind classify_cache_entry(const FileLocation& location);

// Returns what a directory with `name` adds to FileLocation::directory_depth.
uint32_t count_layout_levels(std::string_view name);

ShortName make_short_name(std::string_view name);
// False if none was stored, or "/", which earlier versions stored for every long name.
bool is_short_name_known(const ShortName& name);
std::string_view view_short_name(const ShortName& name);

struct UseTimes {
  Timestamp access_time = 0;
  Timestamp modify_time = 0;
  Timestamp change_time = 0;
  Timestamp last_use_time = 0;
};

// Returns 0, the oldest time, if `time` is far ahead of `now`. It was stored before the pool time
// stepped back, and would otherwise keep its entry from being evicted.
Timestamp discard_future_time(Timestamp time, Timestamp now);
// Returns the time by which entries are evicted.
Timestamp estimate_last_use(const UseTimes& times, Timestamp now);

}  // namespace poolfs
