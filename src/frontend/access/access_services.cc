#include "frontend/access/access_services.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"

namespace poolfs {

Result<std::unique_ptr<AccessServices>> AccessServices::open(const AccessOptions& options) {
  std::unique_ptr<AccessServices> services(new AccessServices);
  services->options_ = options;
  if (!options.tls_certificate_file.empty() || !options.tls_key_file.empty()) {
    services->certificates_ =
        TRY(CertificateSource::open(options.tls_certificate_file, options.tls_key_file));
  }
  if (!options.access_log_file.empty())
    services->access_log_ = TRY(AccessLog::open(options.access_log_file));
  return services;
}

Result<Authorizer> AccessServices::create_authorizer(ListenerPolicy policy) {
  policies_.push_back(policy);
  return Authorizer::create(std::move(policy), tokens_, options_.should_allow_anonymous);
}

Result<std::jthread> AccessServices::start_polling(FileSystem& file_system) {
  if (policies_.empty()) return std::jthread();
  // An invalid table refuses the pool's tokens, and must not keep a mount from starting.
  const Result<void> result = tokens_->refresh_table(file_system);
  if (!is_corruption(result) || !tokens_->has_seen_table()) TRY(result);
  for (const ListenerPolicy& policy : policies_) {
    if (policy.is_loopback) continue;
    if (policy.token_file.empty() && !tokens_->has_seen_table()) {
      return make_error(EACCES,
                        "{} is not a loopback address; set {}, or run `poolfs token create` first",
                        policy.address, policy.token_option);
    }
    if (!certificates_)
      spdlog::info("clients of {} send their tokens unencrypted; see --tls-cert", policy.address);
  }
  return std::jthread([tokens = tokens_, &file_system](const std::stop_token& stop_token) {
    // The request is in one partition, whose outage must not delay the polls of the table.
    const std::jthread revocation_thread([&](const std::stop_token& own_stop_token) {
      while (sleep_unless_stopped(TokenCache::kMaxAge, own_stop_token)) {
        if (tokens->has_seen_table())
          std::ignore = serve_revocation_request(file_system, own_stop_token);
      }
    });
    tokens->poll_table(file_system, stop_token);
  });
}

}  // namespace poolfs
