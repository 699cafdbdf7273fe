#pragma once

#include <functional>
#include <memory>

#include "common/os/environment.h"
#include "format/superblock.h"
#include "format/words.h"

namespace poolfs {

// Writes an empty file system into `pool`. `write_image` fills the base image region, which has at
// least options.image_size bytes. The superblock is written last, so an interrupted call leaves no
// valid pool.
Result<void> format_pool(const std::shared_ptr<Pool>& pool, const FormatOptions& options,
                         const std::function<Result<void>(Region)>& write_image,
                         Environment& environment = get_system_environment());
// The same for a planned `superblock`.
Result<void> format_pool(const std::shared_ptr<Pool>& pool, const Superblock& superblock,
                         bool is_zero_filled,
                         const std::function<Result<void>(Region)>& write_image,
                         Environment& environment = get_system_environment());
// The same for a partitioned pool whose members have their headers. Returns false, and changes
// nothing, unless the level word has LevelWord::kUnformattedValue. That value changes last. See
// served_pool.h for `claim`.
Result<bool> format_members(const std::shared_ptr<Pool>& pool, const Layout& layout,
                            const Word& claim, bool is_zero_filled,
                            const std::function<Result<void>(Region)>& write_image);

// 0 for the level word of a pool that no formatter has claimed.
inline uint64_t get_formatter_incarnation(const Word& claim) {
  return static_cast<uint64_t>(get_transaction_id(claim));
}

}  // namespace poolfs
