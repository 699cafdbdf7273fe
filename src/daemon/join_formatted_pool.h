#pragma once

#include "poolfs/file_system.h"
#include "poolfs/open_pool.h"

namespace poolfs {

// Like FileSystem::join(), and waits for up to pool_options.reconnect_timeout until the first
// machine of a new ring has formatted `pool`.
Result<std::unique_ptr<FileSystem>> join_formatted_pool(const std::shared_ptr<Pool>& pool,
                                                        const PoolOptions& pool_options,
                                                        const FileSystemOptions& options);

}  // namespace poolfs
