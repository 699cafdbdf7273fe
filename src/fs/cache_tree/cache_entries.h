// The definition of a *cache entry*: a name whose file no other file depends on, so that its
// absence is only a miss. Nothing else may be evicted or become immutable. See
// journal/cache-entries.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "poolfs/types.h"

namespace poolfs {

// Each field follows from a name record and three inode records: those of the file, of its
// directory and of that directory's parent.
struct FileLocation {
  // The result is the same for all directory names of more than kMaxShortNameLength bytes.
  std::string_view parent_name{};
  std::string_view directory_name{};
  std::string_view file_name{};
  uint32_t file_mode = 0;
  bool is_directory_independent = false;  // Attributes::is_independent.
  bool is_published = false;              // Attributes::publish_directory is this directory.
};

enum class CacheEntryKind : uint8_t {
  kNone,
  kRewritable,  // Its tool writes to it in place.
  kWriteOnce,
};

CacheEntryKind classify_cache_entry(const FileLocation& location);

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
