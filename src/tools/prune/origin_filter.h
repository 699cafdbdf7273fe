// Selects files by their Origin, whose fields people type and read as text.
#pragma once

#include "common/result.h"
#include "poolfs/types.h"

namespace poolfs::prune {

struct OriginFilter {
  std::optional<uint32_t> host_id{};
  std::optional<uint32_t> uid{};
  std::optional<Timestamp> start_time{};
  std::optional<Timestamp> end_time{};  // Exclusive.

  bool is_empty() const { return !host_id && !uid && !start_time && !end_time; }
  // Selects no bucket.
  InodeQuery make_query() const;
  // An unknown origin matches only the empty filter.
  bool matches_origin(const Origin& origin) const;
};

// Accepts a host name, or a result of format_host_id().
Result<uint32_t> parse_host_id(const std::string& text);
// Accepts a user name or a number.
Result<uint32_t> parse_user_id(const std::string& text);
// Accepts "2027-01-08T21:30:00Z" and "2027-01-08T22:30:00+01:00".
Result<Timestamp> parse_birth_time(const std::string& text);

std::string format_host_id(uint32_t host_id);
// Rounds down to a second.
std::string format_birth_time(Timestamp time);

}  // namespace poolfs::prune
