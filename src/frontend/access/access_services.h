// What all listeners of a daemon share: the token table, the certificate and the access log.
#pragma once

#include "frontend/access/access_log.h"
#include "frontend/access/authorizer.h"
#include "frontend/access/certificate_source.h"
#include "frontend/access/options.h"

namespace poolfs {

// A daemon calls open(), then create_authorizer() for each listener, then start_polling(), and only
// then serves requests. It must outlive the listeners.
class AccessServices {
 public:
  // Needs no pool. Default `options` never fail.
  static Result<std::unique_ptr<AccessServices>> open(const AccessOptions& options = {});

  Result<Authorizer> create_authorizer(ListenerPolicy policy);
  // Loads the token table, and returns the thread that follows it, which must end after the
  // listeners and before `file_system`. Fails if some listener could admit no client. Starts no
  // thread if there is no listener.
  Result<std::jthread> start_polling(FileSystem& file_system);

  CertificateSource* get_certificate_source() const { return certificates_.get(); }  // Or null.
  AccessLog* get_access_log() const { return access_log_.get(); }                    // Or null.

 private:
  AccessServices() = default;

  AccessOptions options_;
  std::shared_ptr<TokenCache> tokens_ = std::make_shared<TokenCache>();
  std::vector<ListenerPolicy> policies_;
  std::unique_ptr<CertificateSource> certificates_;
  std::unique_ptr<AccessLog> access_log_;
};

}  // namespace poolfs
