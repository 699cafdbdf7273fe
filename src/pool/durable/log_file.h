// The log of a pool file NAME on a real disk: `.NAME.log` in the same directory.
#pragma once

#include <functional>

#include "pool/durable/log_format.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs {

inline constexpr uint64_t kMinLogCapacity = uint64_t{32} << 20;

// Gives the log a ring of `capacity` allocated bytes, and returns that capacity. If the disk has no
// space for it, an existing smaller ring stays. The pool's flag must not name a log.
Result<uint64_t> allocate_log(const MappedPool& pool, uint64_t capacity);
Result<DurableFiles> open_durable_files(const MappedPool& pool, bool has_page_sums);

// The result fails with ENOENT once the pool's image or its current log has been removed or
// replaced, or that log has been resized.
Result<std::function<Result<void>()>> make_log_check(const MappedPool& pool);

// The error of read_stored_word() for EIO. Unlike a failed write, it is damage to the file.
inline constexpr int kUnreadableHeader = EBADMSG;

// Returns zeros beyond the end of the file. A load would raise SIGBUS in place of EIO, and would
// allocate a page of a sparse file.
Result<Word> read_stored_word(const MappedPool& pool, PoolOffset address);

// For a server that has stopped. Fails if the file at `path` still needs its log.
Result<void> check_log_is_detached(const std::filesystem::path& path);

// Does nothing unless the pool's flag names a log. If that log is missing or unusable, this logs
// the cause and succeeds, and check_dirty_flag() refuses the pool. Fails like read_stored_word()
// for the flag and the trailer, and like check_side_file_versions().
Result<void> recover_pool_file(const MappedPool& pool);

}  // namespace poolfs
