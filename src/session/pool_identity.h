// Records whether a process still has the pool that it attached to, with everything that it wrote
// or read. Once it has not, its layout, cached words, inode numbers and handles mean nothing, so
// every later access fails with EIO, and the process never joins again.
#pragma once

#include <mutex>
#include <optional>

#include "format/superblock.h"
#include "pool/integrity/dirty_flag.h"

namespace poolfs {

// Shared by all incarnations of a process. Thread-safe.
class PoolIdentity {
 public:
  // The hash seed identifies a pool: mkfs draws it at random, and clears the old one before it
  // changes any other byte. So a host that still reads its seed has not seen a reformatted pool.
  static constexpr PoolOffset kHashSeedOffset{offsetof(Superblock, geometry) +
                                              offsetof(Geometry, hash_seed)};

  // `hash_seed` is empty for a pool that has no valid superblock yet.
  PoolIdentity(std::shared_ptr<Pool> pool, std::optional<uint64_t> hash_seed)
      : pool_(std::move(pool)), hash_seed_(hash_seed) {}

  const std::optional<uint64_t>& get_hash_seed() const { return hash_seed_; }
  // Marks a mapped pool as in use until destruction. Must precede every concurrent call.
  Result<void> acquire_dirty_flag();

  // `memory` is null unless the pool is mapped.
  bool is_valid(const PoolMemory* memory) {
    if (is_lost_.load(std::memory_order_acquire)) [[unlikely]] {
      return false;
    }
    Word word;
    if (memory == nullptr || !hash_seed_ || !memory->try_load(kHashSeedOffset, word)) return true;
    if (word.value != *hash_seed_) [[unlikely]] {
      record_replacement();
    } else if (dirty_flag_ && !dirty_flag_->is_intact()) [[unlikely]] {
      record_loss(pool_->get_location() + ": the pool was overwritten with an older copy");
    } else {
      return true;
    }
    return false;
  }

  // Logs the first `cause`, which starts with the pool's location.
  void record_loss(const std::string& cause);
  void record_replacement();
  // Requires a recorded loss.
  tl::unexpected<Error> get_error() const { return tl::make_unexpected(error_); }

 private:
  const std::shared_ptr<Pool> pool_;
  const std::optional<uint64_t> hash_seed_;
  std::shared_ptr<DirtyFlag> dirty_flag_;
  std::once_flag first_loss_;
  Error error_;  // Written once, before `is_lost_`.
  std::atomic<bool> is_lost_ = false;
};

}  // namespace poolfs
