#include "poolfs/open_pool.h"

#include "pool/mapped_pool.h"
#include "pool/remote_pool.h"
#include "pool/socket_address.h"

namespace poolfs {

Result<std::shared_ptr<Pool>> open_pool(const std::string& location, const PoolOptions& options) {
  if (!location.starts_with(kTcpScheme)) return TRY(MappedPool::open_path(location));
  return TRY(RemotePool::open_url(location, {.token_file = options.token_file,
                                             .reconnect_timeout = options.reconnect_timeout}));
}

}  // namespace poolfs
