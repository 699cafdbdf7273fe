#pragma once

#include <atomic>
#include <cstddef>

namespace poolfs::run {

// Thread-safe.
struct Quota {
  const size_t limit;
  std::atomic<size_t> used = 0;
};

// What all sessions of one user may hold in the daemon. Calls beyond that use the mount.
struct UserQuotas {
  Quota sessions{1024};
};

// A part of a Quota, which is returned on destruction.
class QuotaCharge {
 public:
  explicit QuotaCharge(Quota& quota) : quota_(quota) {}
  QuotaCharge(const QuotaCharge&) = delete;
  QuotaCharge& operator=(const QuotaCharge&) = delete;
  ~QuotaCharge() { quota_.used -= amount_; }

  [[nodiscard]] bool raise_to(size_t amount) {
    if (amount <= amount_) return true;
    const size_t increase = amount - amount_;
    if (quota_.used.fetch_add(increase) + increase > quota_.limit) {
      quota_.used -= increase;
      return false;
    }
    amount_ = amount;
    return true;
  }

 private:
  Quota& quota_;
  size_t amount_ = 0;
};

}  // namespace poolfs::run
