#pragma once

#include "frontend/bypass_service.h"
#include "frontend/fuse/pool_handler.h"

namespace poolfs::fuse {

// Answers the requests that belong to `service`, and passes all others to `handler`.
class BypassHandler final : public RequestHandler {
 public:
  BypassHandler(PoolHandler& handler, BypassService& service)
      : handler_(handler), service_(service) {}

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override { return handler_.can_block(opcode); }

 private:
  // These return nothing for a request that belongs to `handler_`.
  std::optional<Reply> intercept_request(Request& request);
  std::optional<Reply> intercept_lookup(Request& request);
  std::optional<Reply> intercept_open(Request& request);

  PoolHandler& handler_;
  BypassService& service_;
};

}  // namespace poolfs::fuse
