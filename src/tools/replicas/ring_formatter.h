// The first machine's part in creating a partitioned pool. See admin/mkfs/served_pool.h.
#pragma once

#include <atomic>

#include "pool/pool_url.h"
#include "pool/protocol/handshake.h"
#include "poolfs/make_pool.h"

namespace poolfs {

// Thread-safe.
class RingFormatter {
 public:
  explicit RingFormatter(MakePoolOptions options) : options_(std::move(options)) {}

  Result<void> make_first_member(const std::filesystem::path& path);
  // Returns once the pool is formatted, or on a stop request. Formats it when each of `members`
  // has a primary, also if an earlier process was interrupted in that.
  Result<void> ensure_formatted(const std::vector<MemberAddresses>& members, const TokenKey& key,
                                const std::stop_token& stop_token);

 private:
  // Returns false while a member has no primary.
  Result<bool> try_formatting(const std::vector<MemberAddresses>& members, const TokenKey& key);

  const MakePoolOptions options_;
  std::atomic<bool> is_zero_filled_ = false;
};

}  // namespace poolfs
