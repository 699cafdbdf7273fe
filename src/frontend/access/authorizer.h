// Decides whether a request's credential permits it, for any protocol. See docs/guide/access.md.
#pragma once

#include <filesystem>

#include "frontend/access/token_cache.h"

namespace poolfs {

struct ListenerPolicy {
  std::string address{};  // For messages.
  bool is_loopback = false;
  bool is_read_only = false;
  // A further secret, which is valid for all trees. Empty for none.
  std::filesystem::path token_file{};
  const char* token_option = "--http-token-file";  // For messages.
};

struct AccessRequest {
  std::string_view credential;  // The result of parse_authorization(), or empty.
  // The components of the object's path from the root of the pool, after every rewriting. None is
  // "." or "..". Without a path, only the credential and the mode are checked.
  std::optional<std::span<const std::string>> path{};
  AccessMode mode = AccessMode::kRead;
  // A request waits only if the pool has not answered for a second.
  bool may_wait = true;
  std::stop_token stop_token{};
  // The request only checks or creates a directory, so `path` may be above the token's trees.
  bool allows_ancestor = false;
  bool accesses_pool = true;
};

struct AccessDecision {
  // ENOKEY: the credential is missing, unknown, revoked or expired (401, UNAUTHENTICATED).
  // EACCES or EROFS: it does not permit the request (403, PERMISSION_DENIED).
  // EIO or EINTR: the host cannot confirm its token table (503, UNAVAILABLE).
  // EWOULDBLOCK: repeat the call with `may_wait`.
  Result<void> result{};
  // For the access log, also after a refusal. Empty unless the credential is a token of the pool.
  std::string token_name{};
  uint32_t token_id = 0;      // For Caller::token_id.
  bool is_anonymous = false;  // The request was admitted without a credential.
};

// The rules of one listener. Thread-safe and copyable. It sends no request to the pool.
class Authorizer {
 public:
  static Result<Authorizer> create(ListenerPolicy policy, std::shared_ptr<TokenCache> tokens,
                                   bool should_allow_anonymous = false);

  // Call it for each request, and from Caller::check_admission.
  AccessDecision authorize_request(const AccessRequest& request) const;

  const ListenerPolicy& get_policy() const { return policy_; }
  // True if a client that `other` admits without a token of the pool could make changes here.
  bool admits_changes_from(const Authorizer& other) const {
    return !policy_.is_read_only &&
           (file_token_hash_ ? file_token_hash_ == other.file_token_hash_ : policy_.is_loopback);
  }

 private:
  Result<void> check_credential(const AccessRequest& request, AccessDecision& decision) const;
  Result<void> check_pool_token(const AccessRequest& request, const TokenHash& hash,
                                AccessDecision& decision) const;

  ListenerPolicy policy_;
  std::shared_ptr<TokenCache> tokens_;
  std::optional<TokenHash> file_token_hash_;
  bool should_allow_anonymous_ = false;
};

// Returns the Bearer token or the Basic password in the value of an Authorization header, or "".
std::string parse_authorization(std::string_view value);

}  // namespace poolfs
