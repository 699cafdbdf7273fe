#include "common/net/http_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

namespace poolfs::http {
namespace {

namespace beast_http = boost::beast::http;

constexpr std::string_view kScheme = "http://";
constexpr std::string_view kTlsScheme = "https://";
// `buffer_` has one half for received bytes, and one for the decoded body.
constexpr size_t kReceiveSize = size_t{128} << 10;
constexpr size_t kMaxErrorTextSize = 200;

// Stream reports a socket's timeout as 0 bytes.
Result<size_t> check_transfer(std::string_view call_name, const Result<size_t>& size) {
  if (size.value_or(0) > 0) return size;
  const Error error = size ? Error{ETIMEDOUT, {}} : size.error();
  return make_error(error.code, "{}: {}", call_name, describe_error(error));
}

int convert_status(unsigned status, bool has_retry_after) {
  if (status == 401 || status == 403) return EACCES;
  if (status == 413 || status == 507) return ENOSPC;
  if (status / 100 == 4 && status != 408 && status != 429) return EINVAL;
  return has_retry_after || status == 429 ? EBUSY : EIO;
}

}  // namespace

bool Url::is_url(std::string_view text) {
  const size_t position = text.find("://");
  return position != std::string_view::npos && position < text.find('/');
}

Result<Url> Url::parse(std::string_view text) {
  const bool uses_tls = text.starts_with(kTlsScheme);
  const std::string_view scheme = uses_tls ? kTlsScheme : kScheme;
  std::string_view rest = text.substr(std::min(scheme.size(), text.size()));
  while (rest.ends_with('/')) rest.remove_suffix(1);
  const size_t path_offset = std::min(rest.find('/'), rest.size());
  if (!text.starts_with(scheme) || path_offset == 0 ||
      rest.find_first_of(" \t\r\n?#@") != std::string_view::npos) {
    return make_error(EINVAL,
                      "'{}' is not a URL of the form http://HOST[:PORT][/PATH], or https://", text);
  }
  return Url{add_default_port(rest.substr(0, path_offset), uses_tls ? 443 : 80),
             std::string(rest.substr(path_offset)), uses_tls};
}

ClientConnection::ClientConnection(Url url, ClientOptions options)
    : url_(std::move(url)), options_(std::move(options)), buffer_(2 * kReceiveSize) {}

Result<void> ClientConnection::send_request(std::string_view method, std::string_view path,
                                            std::initializer_list<Bytes> body_parts,
                                            const BodyHandler& on_body) {
  std::string head =
      fmt::format("{} {}/{} HTTP/1.1\r\nHost: {}\r\n", method, url_.path, path, url_.authority);
  if (!options_.token.empty()) head += fmt::format("Authorization: Bearer {}\r\n", options_.token);
  if (body_parts.size() > 0) {
    size_t body_size = 0;
    for (const Bytes part : body_parts) body_size += part.size();
    head += fmt::format("Content-Length: {}\r\n", body_size);
  }
  head += "\r\n";

  Response response;
  const auto exchange_messages = [&]() -> Result<void> {
    if (!stream_) TRY(connect_socket());
    Result<void> result = send_message(head, body_parts);
    // A server that refuses a body responds, and closes the connection without reading the rest.
    if (result || (result.error().code != ETIMEDOUT && result.error().code != EPROTO)) {
      size_t input_size = 0;
      do {
        result = receive_response(method != "HEAD", on_body, response, input_size);
      } while (result && response.status / 100 == 1);
    }
    if (!result) stream_.reset();
    return result;
  };
  const bool is_reused = stream_ != nullptr;
  Result<void> result = exchange_messages();
  // The server may have closed the idle connection.
  if (!result && is_reused && !response.has_begun && result.error().code != ETIMEDOUT) {
    result = exchange_messages();
  }

  if (result && response.status / 100 == 2) return {};
  if (result && response.status == 404) return make_error(ENOENT);
  const std::string target = fmt::format("{}{}{}/{}", url_.uses_tls ? kTlsScheme : kScheme,
                                         url_.authority, url_.path, path);
  if (!result) {
    return make_error(result.error().code == EPROTO ? EPROTO : ENOTCONN, "{} {}: {}", method,
                      target, describe_error(result.error()));
  }
  return make_error(convert_status(response.status, response.has_retry_after),
                    "{} {}: status {}: {}", method, target, response.status,
                    response.error_text.substr(0, response.error_text.find_first_of("\r\n")));
}

Result<void> ClientConnection::connect_socket() {
  const timeval timeout{options_.timeout.count() / 1000, options_.timeout.count() % 1000 * 1000};
  const std::vector<SocketAddress> addresses = TRY(resolve_address(url_.authority));
  Result<void> result;
  for (const SocketAddress& address : addresses) {
    FileDescriptor candidate(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!candidate.is_valid()) return make_system_error("socket");
    TRY(set_socket_option(candidate.get(), IPPROTO_TCP, TCP_NODELAY, 1));
    TRY(set_socket_option(candidate.get(), SOL_SOCKET, SO_SNDTIMEO, timeout));
    TRY(set_socket_option(candidate.get(), SOL_SOCKET, SO_RCVTIMEO, timeout));
    if (connect(candidate.get(), address.get_pointer(), address.size) == 0) {
      TlsSession session;
      if (url_.uses_tls)
        session = TRY(create_client_session(TRY(split_address(url_.authority)).host));
      stream_ = std::make_unique<Stream>(std::move(candidate), std::move(session));
      return {};
    }
    if (errno == EINPROGRESS) errno = ETIMEDOUT;
    result = make_system_error("connect");
  }
  return result;
}

Result<void> ClientConnection::send_message(std::string_view head,
                                            std::initializer_list<Bytes> body_parts) {
  std::vector<std::span<const char>> parts = {head};
  for (const Bytes part : body_parts) {
    if (!part.empty()) parts.emplace_back(reinterpret_cast<const char*>(part.data()), part.size());
  }
  parts.emplace_back();
  for (size_t index = 0; !parts[index].empty();) {
    size_t size = TRY(check_transfer("send", stream_->send_bytes(parts[index], parts[index + 1])));
    while (size > 0 && size >= parts[index].size()) size -= parts[index++].size();
    parts[index] = parts[index].subspan(size);
  }
  return {};
}

Result<void> ClientConnection::receive_response(bool has_body, const BodyHandler& on_body,
                                                Response& response, size_t& input_size) {
  beast_http::response_parser<beast_http::buffer_body> parser;
  parser.eager(true);
  parser.skip(!has_body);
  parser.body_limit(UINT64_MAX);
  char* const input = buffer_.data();
  char* const body = input + kReceiveSize;
  // An interim response may have left the start of this one.
  for (bool needs_input = input_size == 0; !parser.is_done(); needs_input = true) {
    if (needs_input) {
      // A body without a length cannot be told from a truncated one, so the end is an error too.
      input_size += TRY(check_transfer(
          "receive", stream_->receive_bytes({input + input_size, kReceiveSize - input_size})));
      response.has_begun = true;
    }

    parser.get().body().data = body;
    parser.get().body().size = kReceiveSize;
    boost::beast::error_code error;
    const size_t parsed_size = parser.put(boost::asio::const_buffer(input, input_size), error);
    if (error && error != beast_http::error::need_more) {
      return make_error(EPROTO, "the response is not HTTP: {}", error.message());
    }
    input_size -= parsed_size;
    std::memmove(input, input + parsed_size, input_size);

    const size_t body_size = kReceiveSize - parser.get().body().size;
    response.status = parser.get().result_int();
    if (response.status / 100 != 2) {
      response.has_retry_after = parser.get().count(beast_http::field::retry_after) > 0;
      response.error_text.append(
          body, std::min(body_size, kMaxErrorTextSize - response.error_text.size()));
    } else if (on_body && body_size > 0) {
      TRY(on_body(std::as_bytes(std::span(body, body_size))));
    }
  }
  if (response.status / 100 != 1 && (!parser.keep_alive() || input_size > 0)) stream_.reset();
  return {};
}

}  // namespace poolfs::http
