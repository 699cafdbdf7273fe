#pragma once

#include "common/net/socket_address.h"
#include "frontend/access/access_services.h"
#include "frontend/http/methods/request.h"
#include "frontend/http/options.h"

namespace poolfs::http {

// Decides who may send which requests, and as which user. Thread-safe.
class AccessControl {
 public:
  static Result<AccessControl> create(const Options& options, const SocketAddress& address,
                                      AccessServices& services);

  bool is_read_only() const { return options_.is_read_only; }
  // True if what `other` requires of a client also lets it make changes here.
  bool admits_changes_from(const AccessControl& other) const {
    return authorizer_.admits_changes_from(other.authorizer_);
  }
  // `path` is null if the request has no valid one.
  AccessDecision authorize_request(const RequestHead& head, Method method, const ObjectPath* path,
                                   const std::stop_token& stop_token, bool may_wait = true) const;
  // A client on this machine acts as the user of its socket, even if it has the token.
  Result<Caller> identify_peer(int socket) const;

 private:
  Result<void> check_host(const RequestHead& head) const;

  Options options_;
  Authorizer authorizer_;
  Caller remote_caller_;
};

}  // namespace poolfs::http
