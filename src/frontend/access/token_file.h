// The file that holds a pool's TokenTable. It only grows, by one atomic append for each change.
#pragma once

#include "frontend/access/token_table.h"
#include "poolfs/file_system.h"

namespace poolfs {

// A listener uses a copy of the table for less than this long after its confirmation has begun.
inline constexpr std::chrono::milliseconds kMaxTokenTableAge{1000};

// Identifies the content of the file. `inode` is 0 if the pool has no token table.
struct TokenFileVersion {
  InodeNumber inode{};
  uint64_t content_version = 0;

  bool operator==(const TokenFileVersion&) const = default;
};

// One lookup.
Result<TokenFileVersion> load_token_file_version(FileSystem& file_system,
                                                 const std::stop_token& stop_token = {});
// The result is empty if the pool has no token table.
Result<TokenTable> load_token_table(FileSystem& file_system,
                                    const std::stop_token& stop_token = {});

// Returns the name for an Origin::uid that has_token(), or "" if the table lacks it.
Result<std::string> find_token_name(FileSystem& file_system, uint32_t token_id,
                                    const std::stop_token& stop_token = {});

// Returns the secret of the new token. Ignores `token.hash` and `token.creation_time`.
Result<std::string> create_token(FileSystem& file_system, AccessToken token);
// Appends TokenTable::format_merge() of `other`.
Result<TokenMerge> merge_tokens(FileSystem& file_system, const TokenTable& other);
// For a table that was copied. create_token() reserves this space itself.
Result<void> reserve_revocation_space(FileSystem& file_system);
// Succeeds on a full pool, and for a token that is revoked already.
Result<void> revoke_token(FileSystem& file_system, std::string_view name);
// Afterwards, no listener admits a request or commits a change by a table from before this call.
Result<void> wait_for_listeners(FileSystem& file_system, const std::stop_token& stop_token = {});
// Does both for a `poolfs token revoke` that has found no free host record. Usually one load.
Result<void> serve_revocation_request(FileSystem& file_system, const std::stop_token& stop_token);

}  // namespace poolfs
