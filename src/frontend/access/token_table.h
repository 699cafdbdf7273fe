// The access tokens of a pool, as a log of text lines. See journal/cache/access-tokens.md.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/result.h"
#include "poolfs/types.h"

namespace poolfs {

enum class AccessMode : uint8_t { kRead, kWrite };  // A token with kWrite may also read.

// The SHA-256 of a secret.
using TokenHash = std::array<uint8_t, 32>;

// The start of every secret that generate_token_secret() returns.
inline constexpr std::string_view kTokenSecretPrefix = "pfs_";

struct AccessToken {
  std::string name;
  TokenHash hash{};
  AccessMode mode = AccessMode::kRead;
  std::vector<std::string> trees{};  // Results of normalize_tree_path().
  Timestamp creation_time = 0;
  Timestamp expiry_time = 0;  // 0 means never.
  bool is_revoked = false;

  bool is_expired(Timestamp time) const { return expiry_time != 0 && time >= expiry_time; }
  // True if the path with `components` is one of `trees`, or is below one.
  // With `includes_ancestors`, also if it is above one.
  bool covers_path(std::span<const std::string> components, bool includes_ancestors = false) const;
  bool operator==(const AccessToken&) const = default;
};

// What TokenTable::format_merge() changes. The lists have the names of tokens.
struct TokenMerge {
  std::string text;  // To append to the table.
  std::vector<std::string> added_names;
  std::vector<std::string> revoked_names;
  std::vector<std::string> conflicting_names;  // Another token has the name, or its ID.
};

class TokenTable {
 public:
  // Fails with EIO unless `text` is a sequence of results of the two format functions.
  static Result<TokenTable> parse(std::string_view text);

  // Each returns the text to append to this table. A name can be reused after its revocation.
  Result<std::string> format_creation(const AccessToken& token) const;
  Result<std::string> format_revocation(std::string_view name) const;
  // Adds the tokens and the revocations of `other`. No revoked secret becomes valid again.
  Result<TokenMerge> format_merge(const TokenTable& other) const;
  // The result of format_revocation(), without its check.
  static std::string format_revocation_line(std::string_view name);

  // The latest token of each name, by compute_token_id().
  const std::map<uint32_t, AccessToken>& get_tokens() const { return tokens_; }
  // Returns null for an unknown or revoked secret.
  const AccessToken* find_token(const TokenHash& hash) const;

 private:
  Result<void> apply_line(std::string_view line);
  Result<void> check_creation(const AccessToken& token) const;
  Result<void> check_revocation(std::string_view name) const;

  std::map<uint32_t, AccessToken> tokens_;
  std::map<TokenHash, uint32_t> token_ids_;  // Without the revoked tokens.
  std::set<TokenHash> revoked_hashes_;
};

std::string generate_token_secret();
TokenHash compute_token_hash(std::string_view secret);
// Returns the value for Caller::token_id.
uint32_t compute_token_id(std::string_view name);
// Returns the 56 bits that name a token in a RevocationRequest.
uint64_t hash_token_name(std::string_view name);
Result<void> check_token_name(std::string_view name);
// Returns `path` with one slash before each component, or "/" for the root of the pool.
Result<std::string> normalize_tree_path(std::string_view path);
const char* get_access_mode_name(AccessMode mode);

}  // namespace poolfs
