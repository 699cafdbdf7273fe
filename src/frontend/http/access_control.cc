#include "frontend/http/access_control.h"

#include <arpa/inet.h>
#include <sodium.h>
#include <strings.h>

#include "common/net/local_peer.h"
#include "common/text.h"
#include "frontend/http/users.h"

namespace poolfs::http {
namespace {

// Returns the Bearer token, or the password of Basic authentication.
std::string get_offered_token(const RequestHead& head) {
  std::string_view value = head.find_header("Authorization").value_or("");
  const bool is_bearer = consume_prefix_ignoring_case(value, "Bearer ");
  if (!is_bearer && !consume_prefix_ignoring_case(value, "Basic ")) return {};
  value.remove_prefix(std::min(value.find_first_not_of(' '), value.size()));
  if (is_bearer) return std::string(value);
  std::string credentials(value.size(), '\0');
  size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<uint8_t*>(credentials.data()), credentials.size(),
                        value.data(), value.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    return {};
  }
  std::string_view password(credentials.data(), size);
  take_field(password, ':');
  return std::string(password);
}

}  // namespace

Result<AccessControl> AccessControl::create(const Options& options, const SocketAddress& address) {
  AccessControl control;
  control.options_ = options;
  control.remote_caller_ = TRY(find_remote_caller(options));
  if (!options.token_file.empty()) {
    control.token_key_ = derive_token_key(TRY(read_http_token(options.token_file)));
  } else if (!address.is_loopback()) {
    return make_error(EACCES, "{} is not a loopback address; set {}", options.listen_address,
                      options.token_option);
  }
  return control;
}

Result<void> AccessControl::check_request(const RequestHead& head, Method method) const {
  // A web page must not act as the user of the browser, or with the password that it has cached.
  if (head.find_header("Origin") || head.find_header("Sec-Fetch-Site")) {
    return make_error(EACCES, "requests of web browsers are refused");
  }
  TRY(token_key_ ? check_token(head) : check_host(head));
  if (options_.is_read_only && is_change(method)) {
    return make_error(EROFS, "this HTTP listener is read-only");
  }
  return {};
}

Result<void> AccessControl::check_token(const RequestHead& head) const {
  const TokenKey key = derive_token_key(get_offered_token(head));
  if (sodium_memcmp(key.data(), token_key_->data(), key.size()) == 0) return {};
  return make_error(ENOKEY, "send the content of {} as Bearer token or as password",
                    options_.token_option);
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
  auto [peer, local, is_peer_local] = TRY(get_connection_addresses(socket));
  // The address decides first, since a local client can close its socket before the query.
  if (!is_peer_local) return remote_caller_;
  const uid_t owner = TRY(find_socket_owner(peer, local));
  // After a reset, the two addresses may belong to a new connection of another user.
  if (getpeername(socket, peer.get_pointer(), &peer.size) != 0) {
    return make_system_error("cannot identify the peer");
  }
  return find_local_caller(options_, owner, [peer = peer, local = local, owner](uint32_t gid) {
    const Result<uint64_t> inode = search_socket_inode(peer, local);
    return inode && is_socket_open_without_group(*inode, owner, gid);
  });
}

}  // namespace poolfs::http
