#pragma once

#include <openssl/bio.h>

#include <memory>
#include <span>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs::http {

struct TlsSessionDeleter {
  void operator()(SSL* session) const;
};
using TlsSession = std::unique_ptr<SSL, TlsSessionDeleter>;

// Verifies the server's certificate for `host` with OpenSSL's default trust store.
Result<TlsSession> create_client_session(const std::string& host);

// The bytes of a socket. A transfer returns 0 if it would block, or has reached the socket's
// timeout. Used by one thread at a time.
class Stream {
 public:
  // With a `session`, the first transfers also do its handshake.
  explicit Stream(FileDescriptor socket, TlsSession session = nullptr);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  int get_socket() const { return socket_.get(); }
  // `events` are edge-triggered ones of epoll. After the first call, input is read only after its
  // event.
  void record_events(uint32_t events);
  // After a call has returned 0, tells whether the socket must become writable or readable. With
  // TLS, each kind of call can need either.
  bool is_output_blocked() const { return is_output_blocked_; }
  // Fails with ECONNRESET at the end of the input.
  Result<size_t> receive_bytes(std::span<char> buffer);
  // After a result of 0, the next call must have the same bytes.
  Result<size_t> send_bytes(std::span<const char> first, std::span<const char> second = {});
  void end_output();

 private:
  // OpenSSL's own socket BIO would raise SIGPIPE.
  static const BIO_METHOD* get_bio_method();
  Result<size_t> receive_from_socket(std::span<char> buffer);
  Result<size_t> send_to_socket(std::span<const char> first, std::span<const char> second);
  Result<size_t> convert_tls_result(int result, size_t size);

  FileDescriptor socket_;
  TlsSession session_;
  // A short read has emptied the socket, which saves the call that would give EAGAIN.
  bool may_have_input_ = true;
  bool has_events_ = false;
  // The end of the input has no event of its own if it arrives together with data.
  bool has_hangup_ = false;
  bool is_output_blocked_ = false;
};

}  // namespace poolfs::http
