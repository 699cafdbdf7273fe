#include "frontend/http/tls_acceptor.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

namespace poolfs::http {
namespace {

using Input = std::unique_ptr<BIO, decltype(&BIO_free)>;

Input open_input(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// CertificateSource has checked the syntax of both texts.
bool try_use_certificate(SSL_CTX* context, const Certificate& certificate) {
  const Input chain = open_input(certificate.chain);
  for (bool is_leaf = true;; is_leaf = false) {
    const std::unique_ptr<X509, decltype(&X509_free)> link(
        PEM_read_bio_X509(chain.get(), nullptr, nullptr, nullptr), X509_free);
    if (!link) break;
    if ((is_leaf ? SSL_CTX_use_certificate(context, link.get())
                 : SSL_CTX_add1_chain_cert(context, link.get())) != 1)
      return false;
  }
  ERR_clear_error();
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(open_input(certificate.private_key).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  return SSL_CTX_use_PrivateKey(context, key.get()) == 1 && SSL_CTX_check_private_key(context) == 1;
}

}  // namespace

Result<std::unique_ptr<TlsAcceptor>> TlsAcceptor::create(CertificateSource& source) {
  std::unique_ptr<TlsAcceptor> acceptor(new TlsAcceptor(source));
  TRY(acceptor->update_context());
  return acceptor;
}

Result<void> TlsAcceptor::update_context() {
  const std::shared_ptr<const Certificate> certificate = source_.get_certificate();
  if (std::exchange(certificate_, certificate) == certificate) return {};
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context || !try_use_certificate(context.get(), *certificate)) {
    const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    return make_error(EINVAL, "OpenSSL refuses --tls-cert: {}",
                      reason != nullptr ? reason : "unknown error");
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  // An idle connection keeps no buffer. Tickets resume sessions without state in the server.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  context_ = std::move(context);
  return {};
}

TlsSession TlsAcceptor::create_session() {
  const std::lock_guard lock(mutex_);
  if (const Result<void> result = update_context(); !result)
    spdlog::warn("keeping the previous certificate: {}", result.error().message);
  TlsSession session(SSL_new(context_.get()));
  if (session) SSL_set_accept_state(session.get());
  return session;
}

}  // namespace poolfs::http
