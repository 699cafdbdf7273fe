#include "common/net/http_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace poolfs::http {
namespace {

Result<size_t> convert_result(ssize_t size) {
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  return make_error(errno);
}

int convert_to_bio_result(BIO* bio, int direction, const Result<size_t>& result, size_t* size) {
  BIO_clear_retry_flags(bio);
  if (result == size_t{0}) BIO_set_flags(bio, direction | BIO_FLAGS_SHOULD_RETRY);
  *size = result.value_or(0);
  return *size > 0 ? 1 : 0;
}

}  // namespace

void TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

Result<TlsSession> create_client_session(const std::string& host) {
  // Loading the trust store takes tens of milliseconds.
  static SSL_CTX* const kContext = [] {
    SSL_CTX* const context = SSL_CTX_new(TLS_client_method());
    if (context != nullptr) SSL_CTX_set_default_verify_paths(context);
    return context;
  }();
  TlsSession session(SSL_new(kContext));
  // SSL_set1_host() also accepts an IP address, for which no server name is sent.
  if (!session || SSL_set1_host(session.get(), host.c_str()) != 1)
    return make_error(EINVAL, "cannot start TLS for {}", host);
  if (X509_VERIFY_PARAM_get0_host(SSL_get0_param(session.get()), 0) != nullptr)
    SSL_set_tlsext_host_name(session.get(), host.c_str());
  SSL_set_min_proto_version(session.get(), TLS1_2_VERSION);
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(session.get());
  return session;
}

Stream::Stream(FileDescriptor socket, TlsSession session)
    : socket_(std::move(socket)), session_(std::move(session)) {
  if (!session_) return;
  BIO* const bio = BIO_new(get_bio_method());
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_mode(session_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_read_ahead(session_.get(), 1);
}

const BIO_METHOD* Stream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "poolfs");
    if (method == nullptr) throw std::bad_alloc();
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* size) {
      const auto result =
          static_cast<Stream*>(BIO_get_data(bio))->receive_from_socket({data, capacity});
      return convert_to_bio_result(bio, BIO_FLAGS_READ, result, size);
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t data_size, size_t* size) {
      const auto result =
          static_cast<Stream*>(BIO_get_data(bio))->send_to_socket({data, data_size}, {});
      return convert_to_bio_result(bio, BIO_FLAGS_WRITE, result, size);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

Result<size_t> Stream::convert_tls_result(int result, size_t size) {
  const int code = SSL_get_error(session_.get(), result);
  if (code == SSL_ERROR_NONE) return size;
  if (code == SSL_ERROR_WANT_READ || code == SSL_ERROR_WANT_WRITE) return 0;
  const unsigned long cause = ERR_peek_error();
  ERR_clear_error();
  if (code != SSL_ERROR_SSL) return make_error(ECONNRESET);
  if (ERR_GET_REASON(cause) == SSL_R_HTTP_REQUEST) {
    std::ignore = send_to_socket(
        std::string_view(
            "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 24\r\n\r\n"
            "this port needs https://"),
        {});
  }
  if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK)
    return make_error(EPROTO, "TLS: {}; SSL_CERT_FILE selects the trusted certificates",
                      X509_verify_cert_error_string(verdict));
  const char* const reason = ERR_reason_error_string(cause);
  return make_error(EPROTO, "TLS: {}", reason != nullptr ? reason : "unknown error");
}

Result<size_t> Stream::receive_bytes(std::span<char> buffer) {
  if (!session_) return receive_from_socket(buffer);
  size_t size = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size);
  return convert_tls_result(result, size);
}

Result<size_t> Stream::send_bytes(std::span<const char> first, std::span<const char> second) {
  if (!session_) return send_to_socket(first, second);
  // A head shares its record and its system call with the start of the body.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH>
      record;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  if (first.empty()) {
    first = second;
  } else if (first.size() < record.size()) {
    second = second.first(std::min(second.size(), record.size() - first.size()));
    first = {record.data(), std::copy(second.begin(), second.end(),
                                      std::copy(first.begin(), first.end(), record.data()))};
  }
  size_t size = 0;
  ERR_clear_error();
  const int result = SSL_write_ex(session_.get(), first.data(), first.size(), &size);
  return convert_tls_result(result, size);
}

void Stream::record_events(uint32_t events) {
  has_events_ = true;
  may_have_input_ |= (events & EPOLLIN) != 0;
  has_hangup_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
}

Result<size_t> Stream::receive_from_socket(std::span<char> buffer) {
  is_output_blocked_ = false;
  if (has_events_ && !may_have_input_ && !has_hangup_) return 0;
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), 0));
  if (size == 0) return make_error(ECONNRESET, "the peer closed the connection");
  may_have_input_ = size == std::ssize(buffer);
  return convert_result(size);
}

Result<size_t> Stream::send_to_socket(std::span<const char> first, std::span<const char> second) {
  std::array parts = {iovec{const_cast<char*>(first.data()), first.size()},
                      iovec{const_cast<char*>(second.data()), second.size()}};
  msghdr message{};
  message.msg_iov = parts.data();
  message.msg_iovlen = parts.size();
  const ssize_t size = TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &message, MSG_NOSIGNAL));
  is_output_blocked_ = size < 0;
  return convert_result(size);
}

void Stream::end_output() {
  if (session_ && SSL_shutdown(session_.get()) < 0) ERR_clear_error();
  shutdown(socket_.get(), SHUT_WR);
}

}  // namespace poolfs::http
