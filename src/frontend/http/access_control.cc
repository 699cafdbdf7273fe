#include "frontend/http/access_control.h"

#include <arpa/inet.h>
#include <strings.h>

#include "frontend/http/users.h"

namespace poolfs::http {

Result<AccessControl> AccessControl::create(const Options& options, const SocketAddress& address,
                                            AccessServices& services) {
  AccessControl control;
  control.options_ = options;
  control.remote_caller_ = TRY(find_remote_caller(options));
  control.authorizer_ = TRY(services.create_authorizer({.address = options.listen_address,
                                                        .is_loopback = address.is_loopback(),
                                                        .is_read_only = options.is_read_only,
                                                        .token_file = options.token_file,
                                                        .token_option = options.token_option}));
  return control;
}

AccessDecision AccessControl::authorize_request(const RequestHead& head, Method method,
                                                const ObjectPath* path,
                                                const std::stop_token& stop_token,
                                                bool may_wait) const {
  // A web page must not act as the user of the browser, or with the password that it has cached.
  if (head.find_header("Origin") || head.find_header("Sec-Fetch-Site"))
    return {.result = make_error(EACCES, "requests of web browsers are refused")};
  const std::string credential =
      parse_authorization(head.find_header("Authorization").value_or(""));
  AccessRequest request{.credential = credential,
                        .mode = is_change(method) ? AccessMode::kWrite : AccessMode::kRead,
                        .may_wait = may_wait,
                        .stop_token = stop_token,
                        .allows_ancestor = method == Method::kPropfind || method == Method::kMkcol};
  if (path != nullptr) request.path = path->get_components();
  AccessDecision decision = authorizer_.authorize_request(request);
  if (decision.result && decision.is_anonymous) decision.result = check_host(head);
  return decision;
}

// A page whose own domain resolves to loopback (DNS rebinding) sends neither of the browser's
// headers, but it sends that domain.
Result<void> AccessControl::check_host(const RequestHead& head) const {
  const std::string host = remove_port(head.find_header("Host").value_or("localhost"));
  in_addr address{};
  if (strcasecmp(host.c_str(), "localhost") == 0 || host == "[::1]" ||
      host == remove_port(options_.listen_address) ||
      (host.starts_with("127.") && inet_pton(AF_INET, host.c_str(), &address) == 1)) {
    return {};
  }
  return make_error(EACCES, "without a token, the Host must be localhost or a loopback address");
}

Result<Caller> AccessControl::identify_peer(int socket) const {
  return http::identify_peer(options_, remote_caller_, socket);
}

}  // namespace poolfs::http
