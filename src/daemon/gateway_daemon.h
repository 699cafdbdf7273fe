// The process behind `poolfs gateway`: a host that serves cache trees to build tools, without a
// mount.
#pragma once

#include "frontend/access/options.h"
#include "frontend/grpc/options.h"
#include "frontend/http/options.h"
#include "poolfs/open_pool.h"

namespace poolfs {

struct GatewayOptions {
  AccessOptions access_options;
  http::Options http_options;
  http::Options read_only_http_options;
  rpc::Options grpc_options;
  uint64_t content_cache_size = uint64_t{512} << 20;
  std::string metrics_address;  // Empty serves no metrics.
  // Bounds the wait for the requests in progress after a termination signal.
  std::chrono::milliseconds shutdown_timeout = std::chrono::seconds(25);
};

// Returns after a termination signal, once it has left the pool. Call before starting any thread.
Result<void> run_gateway(const std::string& pool_location, const PoolOptions& pool_options,
                         const GatewayOptions& options);

}  // namespace poolfs
