#pragma once

#include "common/net/socket_address.h"
#include "frontend/http/methods/request.h"
#include "frontend/http/options.h"
#include "pool/protocol/handshake.h"

namespace poolfs::http {

// Decides who may send which requests, and as which user. Thread-safe.
class AccessControl {
 public:
  // Fails if `options` give no safe way to serve `address`.
  static Result<AccessControl> create(const Options& options, const SocketAddress& address);

  bool is_read_only() const { return options_.is_read_only; }
  // True if what `other` requires of a client also lets it make changes here.
  bool admits_changes_from(const AccessControl& other) const {
    return !is_read_only() && (!token_key_ || token_key_ == other.token_key_);
  }
  Result<void> check_request(const RequestHead& head, Method method) const;
  // A client on this machine acts as the user of its socket, even if it has the token.
  Result<Caller> identify_peer(int socket) const;

 private:
  Result<void> check_token(const RequestHead& head) const;
  Result<void> check_host(const RequestHead& head) const;

  Options options_;
  std::optional<TokenKey> token_key_;
  Caller remote_caller_;
};

}  // namespace poolfs::http
