#include "frontend/access/authorizer.h"

#include <fmt/format.h>
#include <sodium.h>
#include <strings.h>

#include "common/text.h"
#include "common/token_file_attributes.h"
#include "pool/protocol/handshake.h"

namespace poolfs {

Result<Authorizer> Authorizer::create(ListenerPolicy policy, std::shared_ptr<TokenCache> tokens,
                                      bool should_allow_anonymous) {
  Authorizer authorizer;
  if (!policy.token_file.empty())
    authorizer.file_token_hash_ = compute_token_hash(TRY(read_http_token(policy.token_file)));
  authorizer.policy_ = std::move(policy);
  authorizer.tokens_ = std::move(tokens);
  authorizer.should_allow_anonymous_ = should_allow_anonymous;
  return authorizer;
}

AccessDecision Authorizer::authorize_request(const AccessRequest& request) const {
  AccessDecision decision;
  decision.result = check_credential(request, decision);
  if (!decision.result) return decision;
  if (policy_.is_read_only && request.mode == AccessMode::kWrite) {
    decision.result = make_error(EROFS, "this listener is read-only");
  } else if (request.path && !request.path->empty() && request.path->front() == kTokenFileName) {
    // The root of the pool can be a cache tree.
    decision.result = make_error(EACCES, "no listener serves the token table");
  }
  return decision;
}

Result<void> Authorizer::check_credential(const AccessRequest& request,
                                          AccessDecision& decision) const {
  const bool is_pool_token = request.credential.starts_with(kTokenSecretPrefix);
  if (file_token_hash_ || is_pool_token) {
    const TokenHash hash = compute_token_hash(request.credential);
    if (file_token_hash_ && sodium_memcmp(hash.data(), file_token_hash_->data(), hash.size()) == 0)
      return {};
    if (is_pool_token) return check_pool_token(request, hash, decision);
    return make_error(ENOKEY,
                      "send the content of {}, or a token of `poolfs token create`, as Bearer "
                      "token or as password",
                      policy_.token_option);
  }
  // Some build tools always send a token, so any other credential counts as none.
  decision.is_anonymous =
      policy_.is_loopback &&
      (should_allow_anonymous_ ||
       !(request.path && request.accesses_pool
             ? TRY(tokens_->confirm_table_existence(request.may_wait, request.stop_token))
             : tokens_->has_seen_table()));
  if (decision.is_anonymous) return {};
  return make_error(ENOKEY, "send a token of `poolfs token create` as Bearer token or as password");
}

Result<void> Authorizer::check_pool_token(const AccessRequest& request, const TokenHash& hash,
                                          AccessDecision& decision) const {
  const auto [table, pool_time] =
      TRY(tokens_->get_current_table(request.may_wait, request.stop_token));
  const AccessToken* token = table->find_token(hash);
  if (token == nullptr) return make_error(ENOKEY, "the token is unknown or revoked");
  decision.token_name = token->name;
  decision.token_id = compute_token_id(token->name);
  if (token->is_expired(pool_time))
    return make_error(ENOKEY, "the token {:?} has expired", token->name);
  if (request.path && !token->covers_path(*request.path, request.allows_ancestor)) {
    return make_error(EACCES, "the token {:?} is limited to {}", token->name,
                      fmt::join(token->trees, ", "));
  }
  if (request.mode == AccessMode::kWrite && token->mode != AccessMode::kWrite)
    return make_error(EACCES, "the token {:?} may only read", token->name);
  return {};
}

std::string parse_authorization(std::string_view value) {
  const std::string_view scheme = take_field(value, ' ');
  const auto has_scheme = [scheme](std::string_view name) {
    return scheme.size() == name.size() &&
           strncasecmp(scheme.data(), name.data(), name.size()) == 0;
  };
  value.remove_prefix(std::min(value.find_first_not_of(' '), value.size()));
  if (has_scheme("Bearer")) return std::string(value);
  std::string credentials(value.size(), '\0');
  size_t size = 0;
  if (!has_scheme("Basic") ||
      sodium_base642bin(reinterpret_cast<uint8_t*>(credentials.data()), credentials.size(),
                        value.data(), value.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    return {};
  }
  std::string_view password(credentials.data(), size);
  take_field(password, ':');
  return std::string(password);
}

}  // namespace poolfs
