#pragma once

#include "common/net/http_stream.h"
#include "frontend/access/certificate_source.h"

namespace poolfs::http {

// Starts TLS sessions with the current certificate. Thread-safe.
class TlsAcceptor {
 public:
  // Fails if OpenSSL refuses the certificate, for example for a short key.
  static Result<std::unique_ptr<TlsAcceptor>> create(CertificateSource& source);

  // Returns null if memory has run out.
  TlsSession create_session();

 private:
  explicit TlsAcceptor(CertificateSource& source) : source_(source) {}
  // Keeps the previous context after a failure. Requires `mutex_`.
  Result<void> update_context();

  CertificateSource& source_;
  std::mutex mutex_;
  std::shared_ptr<const Certificate> certificate_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace poolfs::http
