// The log of a pool file NAME on a real disk: `.NAME.log` in the same directory.
#pragma once

#include <functional>

#include "pool/durable/log_format.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// Gives the log a ring of `capacity` allocated bytes. The pool's flag must not name a log.
Result<DurableFiles> create_durable_files(const MappedPool& pool, uint64_t capacity,
                                          bool has_page_sums);

// The result fails with ENOENT once the pool's current log has been removed, replaced or resized.
Result<std::function<Result<void>()>> make_log_check(const MappedPool& pool);

// Does nothing unless the pool's flag names a log. If that log is missing or unusable, this logs
// the cause and succeeds, and check_dirty_flag() refuses the pool.
Result<void> recover_pool_file(const MappedPool& pool);

}  // namespace poolfs
