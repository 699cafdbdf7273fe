#include "session/pool_identity.h"

#include <spdlog/spdlog.h>

namespace poolfs {

static_assert(to_integer(PoolIdentity::kHashSeedOffset) % sizeof(Word) == 0);

Result<void> PoolIdentity::acquire_dirty_flag() {
  if (!hash_seed_) return {};
  dirty_flag_ = TRY(pool_->acquire_dirty_flag());
  return {};
}

void PoolIdentity::record_loss(const std::string& cause) {
  std::call_once(first_loss_, [&] {
    error_ =
        make_error(ErrorKind::kPoolReplaced,
                   cause + "; every call fails from now on; unmount the pool and mount it again")
            .value();
    is_lost_.store(true, std::memory_order_release);
    spdlog::error("{}", error_.message);
  });
}

void PoolIdentity::record_replacement() {
  record_loss(pool_->get_location() + ": mkfs or a copy has replaced the pool by another pool");
}

}  // namespace poolfs
