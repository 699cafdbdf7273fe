#pragma once

#include "pool/remote/remote_pool.h"

namespace poolfs {

// open_pool() for a tcp:// `location`, with the `key` of options.token_file. That may be a pipe,
// which can be read only once.
Result<std::shared_ptr<Pool>> open_remote_pool(const std::string& location, const TokenKey& key,
                                               const RemotePoolOptions& options);

}  // namespace poolfs
